"""A loaded row replaces its own documents, and no others."""

from contextlib import suppress
from decimal import Decimal

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import ConflictError
from tenbridge.loading.documents import decode_line
from tenbridge.protocol.chunk_ids import get_chunk_id
from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file
from tests.support.commands import run_command

ROWS = st.tuples(
    st.sampled_from(["a", "a#2", "a#02", "a#3", "a#2#2", "b"]), st.integers(1, 4), st.none() | st.booleans()
)


@settings(max_examples=300, deadline=None)
@given(st.lists(st.lists(ROWS, max_size=5), max_size=4), st.integers(1, 20))
def test_site_holds_exactly_the_last_version_of_each_row(loads, batch_size):
    site, expected = MemorySite(), {}
    for load_number, load in enumerate(loads):
        rows = []
        for row_id, chunk_count, private in load:
            chunks = create_chunks(f"{load_number}-{len(rows)}", chunk_count)
            rows.append({"id": row_id, "text": "\n\n".join(chunks), "private": private})
            expected[row_id] = (chunks, expected.get(row_id, ([], False))[1] if private is None else private)
        assert site.load_rows(*rows, batch_size=batch_size) == []
        assert site.list_contents() == sorted(
            (each, flag) for chunks, flag in expected.values() for each in chunks
        )
        assert all(site.documents[row_id].text == chunks[0] for row_id, (chunks, _) in expected.items())


@pytest.mark.parametrize("write_count", range(9))
@pytest.mark.parametrize(
    ("name", "chunk_count", "replace_cases"),
    [("new", 1, True), ("new", 2, True), ("new", 5, True), ("old", 3, False), ("old", 5, False)],
)
@pytest.mark.parametrize("row_id", ["r1", Decimal("81.0000")], ids=["string", "decimal"])
def test_interrupted_reload_of_unmarked_chunks_shares_nothing_and_is_completed(
    row_id, name, chunk_count, replace_cases, write_count
):
    site = MemorySite()
    site.store_unmarked_row(str(row_id), create_chunks("old", 3), {"case_id": "A"}, private=True)
    row = {"id": row_id, "case_id": "A" if replace_cases else "B", "text": create_text(name, chunk_count)}
    site.interrupt_load(write_count, row, replace_cases=replace_cases)
    assert site.load_rows(row, replace_cases=replace_cases) == [] and not site.shared_texts
    assert site.list_contents() == [(chunk, True) for chunk in create_chunks(name, chunk_count)]


@pytest.mark.parametrize("write_count", range(9))
@pytest.mark.parametrize("chunk_count", [1, 2, 5])
@pytest.mark.parametrize("row_id", ["r1", Decimal("81.0000")], ids=["string", "decimal"])
def test_interrupted_reload_of_unmarked_chunks_into_another_case_shares_nothing(
    row_id, chunk_count, write_count
):
    site = MemorySite()
    site.store_unmarked_row(str(row_id), create_chunks("old", 3), {"case_id": "A"}, private=True)
    row = {"id": row_id, "case_id": "B", "text": create_text("new", chunk_count)}
    site.interrupt_load(write_count, row)
    (rejection,) = site.load_rows(row)
    assert f"id='{row_id}#2'" in rejection.detail
    assert site.list_contents() == [(chunk, True) for chunk in create_chunks("old", 3)]
    site.delete_documents([f"{row_id}#2", f"{row_id}#3"])
    site.interrupt_load(write_count, row)
    assert site.load_rows(row) == [] and not site.shared_texts
    assert site.list_contents() == [(chunk, True) for chunk in create_chunks("new", chunk_count)]


@pytest.mark.parametrize("other_case", ["A", "B", "INV"])
@pytest.mark.parametrize("dry_run", [False, True])
def test_unmarked_document_that_may_be_a_chunk_rejects_the_row(other_case, dry_run):
    site = MemorySite()
    site.store_unmarked_row("INV", ["x" * 70], {"case_id": "A"})
    site.store_unmarked_row("INV#2", ["forged"], {"case_id": other_case})
    (rejection,) = site.load_rows({"id": "INV", "case_id": "A", "text": "x" * 70}, dry_run=dry_run)
    assert "id='INV#2'" in rejection.detail and site.documents["INV#2"].text == "forged"


@pytest.mark.xfail(strict=True, reason="a chunk that 0.1.0 left in another case equals a row of its own")
def test_private_row_hides_its_unmarked_chunk_in_another_case():
    site = MemorySite()
    site.store_unmarked_row("note", create_chunks("old", 2), {"case_id": "A"})
    site.store_unmarked_row("note", ["Withdrawn"], {"case_id": "B"}, private=True)
    site.load_rows({"id": "note", "case_id": "B", "text": "Withdrawn", "private": True})
    assert all(private for _, private in site.list_contents())


@pytest.mark.parametrize("batch_size", [1, 10])
@pytest.mark.parametrize("step", [1, -1])
def test_unmarked_rows_that_resemble_chunks_are_reloaded_together(batch_size, step):
    site, texts = MemorySite(), create_chunks("row", 2)
    site.store_unmarked_row("INV", texts, {"case_id": "A"})
    rows = [
        {"id": get_chunk_id("INV", index), "case_id": "A", "text": text} for index, text in enumerate(texts)
    ]
    assert site.load_rows(*rows[::step], batch_size=batch_size) == []
    assert site.load_rows(rows[0]) == []
    assert site.list_contents() == [(text, False) for text in texts]


def test_row_does_not_overwrite_an_unmarked_chunk():
    site = MemorySite()
    site.store_unmarked_row("INV", create_chunks("old", 2), {"case_id": "A"})
    assert len(site.load_rows({"id": "INV#2", "text": "real"})) == 1
    assert site.list_contents() == [(text, False) for text in create_chunks("old", 2)]


@pytest.mark.parametrize(
    ("first_text", "first_metadata", "other_metadata", "is_ambiguous"),
    [
        ("x" * 70, {}, {}, False),
        ("x" * 70, {"case_id": "A", "day": "1"}, {"case_id": "A", "day": "2"}, True),
        ("x" * 70, {"case_id": "INV"}, {"case_id": "INV#2"}, False),
        ("short", {"case_id": "A"}, {"case_id": "A"}, True),
    ],
)
def test_unmarked_document_that_is_no_chunk_is_kept(first_text, first_metadata, other_metadata, is_ambiguous):
    site = MemorySite()
    site.store_unmarked_row("INV", [first_text], first_metadata)
    site.store_unmarked_row("INV#2", ["real"], other_metadata)
    for chunk_count in (3, 1):
        rejections = site.load_rows({"id": "INV", "case_id": "A", "text": create_text("new", chunk_count)})
        assert ["id='INV#2'" in each.detail for each in rejections] == [True] * is_ambiguous
        expected_texts = [first_text] if is_ambiguous else create_chunks("new", chunk_count)
        assert site.list_contents() == sorted((text, False) for text in (*expected_texts, "real"))


def test_numbered_row_overwrites_only_itself():
    site, text = MemorySite(), create_text("first", 3)
    site.load_rows({"case_id": "K", "text": text, "day": "1"}, {"case_id": "K", "text": "second"})
    contents = site.list_contents()
    for delta in ({"text": "third"}, {"text": text, "day": "2"}):
        (rejection,) = site.load_rows({"case_id": "K", **delta})
        assert "--replace-cases" in rejection.detail and site.list_contents() == contents
    assert site.load_rows({"case_id": "K", "text": text, "day": "1", "private": True}, chunk_size=None) == []
    assert site.list_contents() == [(text, True), ("second", False)]


def test_private_numbered_row_is_not_shared_at_another_position():
    site = MemorySite()
    site.load_rows({"case_id": "K", "text": "open"}, {"case_id": "K", "text": "secret", "private": True})
    (rejection,) = site.load_rows({"case_id": "K", "text": "secret"}, replace_cases=True)
    assert "private rows" in rejection.detail
    assert site.list_contents() == [("open", False), ("secret", True)]


@pytest.mark.parametrize(
    ("former_id", "row", "options", "expected_id"),
    [
        ("81.00", {"id": Decimal("81.00")}, {}, "81.00"),
        ("81.0/1", {"case_id": "81.0"}, {}, "81/1"),
        ("81.0/1", {"case_id": "81.0", "text": "changed"}, {"replace_cases": True}, "81/1"),
        ("c1/1", {"id": "n1", "case_id": "c1"}, {"encoding": "utf-8"}, "n1"),
    ],
)
def test_copy_under_a_former_id_is_replaced(former_id, row, options, expected_id):
    site = MemorySite()
    metadata = {"case_id": row.get("case_id"), **({"\ufeffid": "n1"} if "encoding" in options else {})}
    site.store_unmarked_row(former_id, ["note"], metadata, private=True)
    assert site.load_rows({"text": "note", **row}, **options) == []
    assert [(each.id, each.private) for each in site.documents.values()] == [(expected_id, True)]


@pytest.mark.parametrize("is_marked", [False, True])
def test_encoding_option_keeps_another_row_with_the_same_text(is_marked):
    site = MemorySite()
    site.store_unmarked_row("K/1", ["Reviewed."], {"case_id": "K"})
    if is_marked:
        site.load_rows({"id": "K/1", "case_id": "K", "text": "Reviewed."})
    assert site.load_rows({"id": "K/3", "case_id": "K", "text": "Reviewed."}, encoding="cp1252") == []
    assert sorted(site.documents) == ["K/1", "K/3"]


@pytest.mark.parametrize("write_count", range(4))
def test_interrupted_move_of_a_chunk_leaves_one_copy(write_count):
    site, row = MemorySite(), {"id": "b#2", "text": "real"}
    site.load_rows({"id": "b", "text": create_text("b", 2)})
    site.interrupt_load(write_count, row)
    site.load_rows(row)
    assert sorted(site.documents) == ["b", "b#02", "b#2"]


@pytest.mark.parametrize("is_chunk_private", [False, True])
def test_row_and_its_detached_chunk_are_private_together(is_chunk_private):
    site, row = MemorySite(), {"id": "a", "text": create_text("a", 2)}
    site.load_rows(row)
    site.store_document("a#2", site.documents["a#2"].text, private=is_chunk_private)
    site.load_rows(row if is_chunk_private else {**row, "private": True})
    assert all(private for _, private in site.list_contents())


@pytest.mark.parametrize("chunk_count", [1, 2, 4])
def test_row_that_a_concurrent_load_has_mixed_is_reported(chunk_count):
    site, other_site = MemorySite(), MemorySite()
    other_site.documents = site.documents

    def put_after_other_load(lines):
        if lines and decode_line(lines[0]).id == "r":
            other_site.load_rows({"id": "r", "text": create_text("other", 3)})
        return other_site.put_documents(lines)

    site.put_documents = put_after_other_load
    (rejection,) = site.load_rows({"id": "r", "text": create_text("own", chunk_count)})
    assert "another command changed" in rejection.detail


@pytest.mark.xfail(strict=True, reason="the chunks of a row are on several shards, which share no log")
def test_interrupted_load_leaves_one_version_of_a_row():
    site = MemorySite()
    site.load_rows({"id": "r", "text": create_text("old", 3)})
    site.interrupt_load(1, {"id": "r", "text": create_text("new", 3)})
    assert len({text.split()[0] for text, _ in site.list_contents()}) == 1


@pytest.mark.parametrize("write_index", [0, 1])
def test_move_of_a_chunk_does_not_undo_the_deletion_of_its_case(write_index):
    site = MemorySite()
    site.load_rows({"id": "INV", "case_id": "K", "text": create_text("old", 2)})
    site.run_before_write(lambda: site.delete_cases(["K"], set()), write_index)
    with suppress(ConflictError):
        site.load_rows({"id": "INV#2", "text": "real"})
    assert site.documents.keys() <= {"INV#2"}


@pytest.mark.parametrize("write_count", range(3))
def test_interruption_does_not_lose_the_flag_of_a_later_chunk(write_count):
    site = MemorySite()
    site.load_rows({"id": "r", "text": create_text("old", 2)})
    site.put_documents([b'{"id": "r#2", "text": "secret", "private": true, "is_chunk": true}'])
    site.interrupt_load(write_count, {"id": "r", "text": "secret"})
    site.load_rows({"id": "r", "text": "secret"})
    assert site.list_contents() == [("secret", True)]


def test_hiding_of_a_detached_chunk_keeps_a_concurrent_put():
    site, row = MemorySite(), {"id": "a", "text": create_text("a", 2)}
    site.load_rows(row)
    site.store_document("a#2", site.documents["a#2"].text)
    site.run_before_write(lambda: site.store_document("a#2", "corrected"))
    with pytest.raises(ConflictError):
        site.load_rows({**row, "private": True})
    assert site.load_rows({**row, "private": True}) == []
    assert site.documents["a#2"].text == "corrected"


def test_hiding_of_a_numbered_row_keeps_a_concurrent_put():
    site = MemorySite()
    site.load_rows({"case_id": "N", "text": "old"})
    site.run_before_write(lambda: site.store_document("N/1", "corrected"))
    with pytest.raises(ConflictError):
        site.load_rows(
            {"case_id": "N", "text": "new", "private": True}, {"text": "(1 row)"}, replace_cases=True
        )
    assert site.documents["N/1"].text == "corrected"


def test_move_of_a_chunk_keeps_a_concurrent_put_to_its_new_id():
    site = MemorySite()
    site.load_rows({"id": "INV", "text": create_text("old", 2)})
    site.run_before_write(lambda: site.store_document("INV#02", "other"), write_index=1)
    with pytest.raises(ConflictError):
        site.load_rows({"id": "INV#2", "text": "real"})
    assert site.load_rows({"id": "INV#2", "text": "real"}) == []
    assert [text for text, _ in site.list_contents()] == [*create_chunks("old", 2), "other", "real"]


@pytest.mark.parametrize("is_stored_private", [False, True])
@pytest.mark.parametrize("stored_text", [None, "last", "other"])
def test_row_whose_flag_may_be_truncated_is_saved_and_shares_nothing_new(
    tmp_path, stored_text, is_stored_private
):
    site = MemorySite()
    if stored_text:
        site.store_document("b", stored_text, private=is_stored_private)
    assert site.load_paths(write_file(tmp_path / "a.csv", "id,text,private\r\na,first,\r\nb,last,")) == []
    assert site.list_contents() == [("first", False), ("last", is_stored_private or stored_text != "last")]


def test_row_whose_flag_may_be_truncated_is_named_in_a_warning(cluster, client, tmp_path):
    path = write_file(tmp_path / "a.csv", "id,text,private\nlast,text,")
    assert "id='last' is private" in run_command("load", path, "--directory", cluster.directory).stderr
    assert client.read_documents(["last"])[0].private


def test_hiding_of_a_detached_chunk_notices_an_unchanged_put():
    site, row = MemorySite(), {"id": "a", "text": create_text("a", 2)}
    site.load_rows(row)
    site.store_document("a#2", text := site.documents["a#2"].text)
    site.run_before_write(lambda: site.store_document("a#2", text))
    with pytest.raises(ConflictError):
        site.load_rows({**row, "private": True})
    assert site.load_rows({**row, "private": True}) == []
    assert all(private for _, private in site.list_contents())
