"""A node does not upgrade a shard that holds an id with the suffix of a chunk."""

import msgspec
import pytest

from tenbridge.errors import ConfigurationError, InvalidRequestError
from tenbridge.node.state import reserved_ids
from tenbridge.node.state.reserved_ids import check_reserved_ids
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.document_limits import check_stored_id, create_record
from tenbridge.protocol.documents import Document
from tenbridge.storage.commands import DeleteCommand, PutCommand, encode_command
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents


def create_shard(data_directory, format_version, ids, deleted_ids=()):
    state = create_state(data_directory / "documents" / "shard-0")
    put_documents(state, b"put", [(each, "text") for each in ids])
    state.store.write_entry(b"mformat", msgspec.msgpack.encode(format_version))
    apply_command(state, DeleteCommand(b"delete", [each.encode() for each in deleted_ids]))
    state.flush()


def test_live_id_with_the_suffix_stops_the_upgrade(tmp_path):
    create_shard(tmp_path, 2, ["a", "a#2", "a#chunk=x", "a#chunk=2", "b#chunk=2"], ["b#chunk=2"])
    for _ in range(2):
        with pytest.raises(ConfigurationError, match=r"1 stored ids .*\['a#chunk=2'\]"):
            check_reserved_ids(tmp_path)


def test_chunks_of_the_present_format_are_accepted(tmp_path):
    create_shard(tmp_path, 3, ["a", "a#chunk=2"])
    check_reserved_ids(tmp_path)


def test_writes_that_are_only_in_the_log_count(tmp_path, monkeypatch):
    create_shard(tmp_path, 2, ["flushed#chunk=2"])
    commands = [PutCommand(b"1", [b"logged#chunk=2"], [b""], {}), DeleteCommand(b"2", [b"flushed#chunk=2"])]
    monkeypatch.setattr(reserved_ids, "scan_log_payloads", lambda _: map(encode_command, commands))
    with pytest.raises(ConfigurationError, match=r"\['logged#chunk=2'\]"):
        check_reserved_ids(tmp_path)


def test_only_a_real_chunk_may_be_restored_under_such_an_id():
    for document in create_record(DocumentLine("a", chunks=["x", "y"])):
        check_stored_id(document)
    for is_chunk in (None, False, True):
        with pytest.raises(InvalidRequestError, match="reserved for chunks"):
            check_stored_id(Document("a#chunk=2", "text", is_chunk=is_chunk))
