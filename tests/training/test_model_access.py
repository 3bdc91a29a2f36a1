"""Which weights a node serves to the nodes of other members."""

import pytest

from tenbridge.errors import NotFoundError
from tenbridge.protocol.versions import READ_MEMBER_MODEL, ReadModelRequest
from tests.training.consortium import start_consortium
from tests.training.test_round_driver import run_in_event_loop


@run_in_event_loop
async def test_member_reads_only_the_models_of_the_rollout_record(tmp_path):
    async with start_consortium(tmp_path, 2) as consortium:
        owner, reader = consortium.list_nodes()
        active, candidate, retired = map(owner.models.store.add, (b"active", b"candidate", b"retired"))
        owner.models.record_digests = frozenset([active])
        owner.models.round_digests = frozenset([retired])
        peer = reader.network.get_peer(owner.config.name)
        assert (await peer.call(READ_MEMBER_MODEL, ReadModelRequest(active, 0), 60)).content == b"active"
        for sha256 in (candidate, retired):
            with pytest.raises(NotFoundError, match="neither the active nor the building model"):
                await peer.call(READ_MEMBER_MODEL, ReadModelRequest(sha256, 0), 60)
