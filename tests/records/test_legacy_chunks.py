"""Rows whose chunks are separate documents `ID#N`. tests/formats has those that earlier releases stored."""

import pytest

from tenbridge.errors import ConflictError
from tests.process.support import Gateway
from tests.records.support import create_caseless_lines, create_legacy_lines, find_hit_ids
from tests.support.commands import run_command


@pytest.mark.parametrize("order", [1, -1])
def test_request_keeps_the_chunks_that_it_saves(loader, foreign_analyst, order):
    for chunk_count in (6, 3):
        loader.put_documents(create_legacy_lines("split", "splitword", chunk_count)[::order])
    assert find_hit_ids(foreign_analyst, "splitword") == ["split", "split#2", "split#3"]


def test_chunk_count_keeps_the_chunks_of_an_earlier_request(loader, foreign_analyst):
    first, *chunks = create_legacy_lines("counted", "countedword")
    loader.put_documents(chunks)
    loader.put_documents([first | {"chunk_count": 3}])
    assert find_hit_ids(foreign_analyst, "countedword") == ["counted", "counted#2", "counted#3"]
    loader.delete_document("counted")
    assert find_hit_ids(foreign_analyst, "countedword") == []


def test_failed_condition_keeps_the_chunks(loader, foreign_analyst):
    loader.put_documents(create_legacy_lines("kept", "keptword"))
    with pytest.raises(ConflictError):
        loader.put_documents([{"id": "kept", "text": "new", "if_exists": False}])
    assert len(find_hit_ids(foreign_analyst, "keptword")) == 5


def test_late_retry_deletes_no_later_chunk(cluster, loader, foreign_analyst):
    # The first deletion has no chunks to look for, and the second has.
    for key in ("first", "second"):
        assert Gateway(cluster).send("DELETE", "/v1/documents/late", "loader", key=key).is_success
        assert find_hit_ids(foreign_analyst, "lateword") == []
        loader.put_documents(create_legacy_lines("late", "lateword"))
        assert Gateway(cluster).send("DELETE", "/v1/documents/late", "loader", key=key).is_success
        assert len(find_hit_ids(foreign_analyst, "lateword")) == 5


@pytest.mark.parametrize("own_case_id", ["7", "row:7"])
def test_own_case_of_a_row_is_no_case(cluster, loader, foreign_analyst, own_case_id):
    loader.put_documents(create_caseless_lines("7", "ownword", own_case_id))
    loader.put_document("note-7", "ownword", {"case_id": 7})
    assert [each.id for each in loader.list_case_documents(["7", "row:7"])] == ["note-7"]
    arguments = ("delete", "--case", 7, "--directory", cluster.directory)
    assert "id='7' is stored without a case" in run_command(*arguments).stderr
    assert "id='7' is stored without a case" in run_command(*arguments, expected_exit_code=1).stderr
    assert find_hit_ids(foreign_analyst, "ownword") == ["7", "7#2", "7#3", "7#4", "7#5"]
    run_command(*arguments, 7)
    assert find_hit_ids(foreign_analyst, "ownword") == []


def test_case_deletion_spares_every_chunk_of_an_excepted_row(loader, foreign_analyst):
    metadata = {"case_id": "excepted"}
    for row_id in ("spared", "absent"):
        loader.put_documents(create_legacy_lines(row_id, "exceptword", metadata=metadata))
    loader.put_document("spared#9", "exceptword", metadata)
    assert loader.delete_cases(["excepted"], ["spared"], dry_run=True).document_count == 6
    loader.delete_cases(["excepted"], ["spared"])
    assert find_hit_ids(foreign_analyst, "exceptword") == ["spared", *(f"spared#{n}" for n in range(2, 6))]


def test_put_deletes_the_chunks_after_a_gap(loader, foreign_analyst):
    loader.put_documents(create_legacy_lines("gap", "gapword")[2:])
    loader.put_document("gap", "withdrawn")
    assert find_hit_ids(foreign_analyst, "gapword") == []


def test_delete_command_names_the_edited_chunk_of_a_caseless_row(cluster, loader, foreign_analyst):
    loader.put_documents(create_caseless_lines("6", "editedword", "6"))
    loader.put_document("6#2", "editedword", {"case_id": "6"})
    loader.put_document("6#9", "editedword", {"case_id": "other"})
    arguments = ("delete", "--directory", cluster.directory, 6)
    error = run_command(*arguments, expected_exit_code=1).stderr
    assert "id='6#2' is stored" in error and "Not deleted: 1;" in error
    assert find_hit_ids(foreign_analyst, "editedword") == ["6#2", "6#9"]
    run_command(*arguments, "6#2")
    assert find_hit_ids(foreign_analyst, "editedword") == ["6#9"]
