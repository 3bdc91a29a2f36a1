import pytest

from tenbridge.protocol.data_loss import EntryId
from tenbridge.storage.commands import StartTermCommand, encode_command
from tenbridge.storage.shard_state import ShardState


@pytest.mark.parametrize(
    ("entry", "is_excluded"),
    [
        (EntryId(1, 1), False),
        (EntryId(2, 3, 20), False),
        (EntryId(4, 5, 40), False),
        (EntryId(4, 6, 40), False),
        (EntryId(2, 3, 21), True),
        (EntryId(2, 4, 20), True),
        (EntryId(3, 4, 30), True),
        (EntryId(4, 5, 41), True),
    ],
)
def test_copy_of_a_shard_excludes_only_the_entries_of_other_histories(tmp_path, entry, is_excluded):
    state, copy = (ShardState(tmp_path / name, is_replicated=True) for name in ("state", "copy"))
    for index, (term, leader_id) in enumerate([(1, 0), (2, 20), (2, 0), (4, 40), (4, 0)], 1):
        state.apply_entry(index, term, encode_command(StartTermCommand(leader_id)) if leader_id else b"")
    state.create_snapshot(tmp_path / "snapshot")
    copy.install_snapshot(tmp_path / "snapshot")
    assert copy.term_history.excludes_entry(entry) == is_excluded
