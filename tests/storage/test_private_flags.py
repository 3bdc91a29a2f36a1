import shutil

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.protocol.documents import Document
from tenbridge.storage.commands import DeleteCommand, PutKeepingFlagsCommand
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents

IDS = st.sampled_from("abc")
OPERATIONS = st.one_of(
    st.tuples(st.just("put"), st.lists(st.tuples(IDS, st.none() | st.booleans()), min_size=1, max_size=6)),
    st.tuples(st.sampled_from(["delete", "restart"]), IDS),
)


def put_flags(state, key, flags):
    command = PutKeepingFlagsCommand(
        key,
        [document_id.encode() for document_id, _ in flags],
        [msgspec.msgpack.encode(Document(each, "text", private=bool(flag))) for each, flag in flags],
        {"digest-1": b""},
        [index for index, (_, flag) in enumerate(flags) if flag],
        [index for index, (_, flag) in enumerate(flags) if flag is None],
    )
    apply_command(state, command)


def read_flags(state):
    rows = state.store.rows.find_live_rows().tolist()
    documents = state.store.open_reader().read_documents(rows)
    assert [each.private for each in documents] == [not state.store.shared_rows.is_live(row) for row in rows]
    return {document.id: document.private for document in documents}


@settings(max_examples=60, deadline=None)
@given(st.lists(OPERATIONS, max_size=10))
def test_absent_flag_keeps_that_of_the_live_document(tmp_path_factory, operations):
    directory = tmp_path_factory.mktemp("shard")
    state, expected = create_state(directory), {}
    for number, (kind, argument) in enumerate(operations):
        if kind == "put":
            put_flags(state, b"%d" % number, argument)
            for document_id, flag in argument:
                expected[document_id] = expected.get(document_id, False) if flag is None else flag
        elif kind == "delete":
            apply_command(state, DeleteCommand(b"%d" % number, [argument.encode()]))
            expected.pop(argument, None)
        else:
            state.flush()
            del state
            state = ShardState(directory, is_replicated=True)
        assert read_flags(state) == expected
    del state
    shutil.rmtree(directory, ignore_errors=True)


def test_old_put_entry_without_a_flag_still_shares_the_document(tmp_path):
    state = create_state(tmp_path)
    put_flags(state, b"1", [("a", True)])
    put_documents(state, b"2", [("a", "text")])
    assert read_flags(state) == {"a": False}
