"""A case deletion takes several log entries, and a cancellation can be committed between them."""

from tenbridge.storage.commands import DeleteCommand, DeleteRowsCommand
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents, read_all_documents


def test_no_slice_applies_after_the_cancellation(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"put", [("a", "text"), ("b", "text")])
    assert apply_command(state, DeleteRowsCommand(b"first slice", [0], [b"a"], b"request")) == []
    apply_command(state, DeleteCommand(b"request", []))
    assert apply_command(state, DeleteRowsCommand(b"second slice", [1], [b"b"], b"request")) is None
    assert read_all_documents(state) == [("b", "text")]
