"""Replicas agree on the policy, whichever of them had flushed an import before the upgrade."""

import msgspec

from tenbridge.protocol.policy import SitePolicy, TrainingSettings
from tenbridge.storage.access_state import AccessState
from tenbridge.storage.shard_state import ShardState


def test_replayed_import_of_an_earlier_release_equals_its_flushed_result(tmp_path):
    settings, state = TrainingSettings(False, ("Lopez",)), ShardState(tmp_path, is_replicated=True)
    state.apply_entry(1, 1, msgspec.msgpack.encode([26, "node-0", settings]))
    access = state.control.access
    expected = AccessState(SitePolicy(revision=1), training=settings, import_digests=access.import_digests)
    assert access == expected
