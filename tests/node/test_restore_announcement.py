import asyncio
from unittest.mock import Mock

import pytest

from tenbridge.node.state.generation import SiteGeneration
from tenbridge.protocol.generations import GENERATION_DURATION_MS
from tenbridge.storage.generation import write_generation


@pytest.mark.parametrize(("log_generation", "is_announced"), [(0, False), (50, True), (51, False)])
def test_only_the_generation_of_a_restore_announces_it(tmp_path, log_generation, is_announced):
    """Announcing a restore by an earlier release would suspend the intact nodes of generation 0."""
    write_generation(tmp_path, 50 * GENERATION_DURATION_MS)
    network, peer = Mock(), Mock()
    network.get_site.return_value.peers = [peer]
    host = Mock(replicas={0: Mock(is_caught_up=True, generation=log_generation)})
    asyncio.run(SiteGeneration(tmp_path, network, host).announce_restore())
    assert peer.notify.called == is_announced
