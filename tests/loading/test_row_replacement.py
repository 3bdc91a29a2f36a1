"""Loads into a site in memory, which can fail after any write and hold the first release's documents."""

import threading
from contextlib import suppress
from decimal import Decimal

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import UnavailableError
from tenbridge.loading.documents import decode_line
from tenbridge.loading.loader import Loader
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import Row
from tenbridge.protocol.api import BulkResponse, DeletionResponse, StoredDocument
from tenbridge.protocol.chunk_ids import get_chunk_id, get_parent_id


class MemorySite:
    def __init__(self):
        self.documents = {}
        self.remaining_write_count = float("inf")
        self._lock = threading.Lock()

    def put_documents(self, lines):
        with self._lock:
            for line in map(decode_line, reversed(lines)):
                self._count_write()
                old = self.documents.get(line.id)
                private = bool(old and old.private) if line.private is None else line.private
                self.documents[line.id] = StoredDocument(
                    line.id, line.text, line.metadata or {}, private, line.is_chunk
                )
        return BulkResponse(len(lines), [])

    def delete_documents(self, ids):
        with self._lock:
            for document_id in ids:
                self._count_write()
                self.documents.pop(document_id, None)

    def delete_cases(self, case_ids, except_ids, dry_run=False):
        ids = {each.id for each in self.documents.values() if each.metadata.get("case_id") in case_ids}
        self.delete_documents(() if dry_run else ids - except_ids)
        return DeletionResponse(len(case_ids), len(ids - except_ids))

    def read_documents(self, ids):
        with self._lock:
            return [self.documents[each] for each in ids if each in self.documents]

    def find_chunk_ids(self, ids):
        ids = set(ids)
        with self._lock:
            return [each for each in self.documents if get_parent_id(each) in ids]

    def store_unmarked_row(self, row_id, chunks, metadata, private=False):
        for index, chunk in enumerate(chunks):
            chunk_id = get_chunk_id(row_id, index)
            self.documents[chunk_id] = StoredDocument(chunk_id, chunk, metadata, private, None)

    def load_rows(self, *rows, **options):
        """Return the rejections."""
        rejections = []
        loader = Loader(self, LoadOptions(**{"chunk_size": 100, **options}), rejections.append)
        loader.load_rows(Row("a.csv", line, values) for line, values in enumerate(rows, 1))
        return rejections

    def list_contents(self):
        return sorted((document.text, document.private) for document in self.documents.values())

    def _count_write(self):
        if self.remaining_write_count == 0:
            raise UnavailableError("the site is down")
        self.remaining_write_count -= 1


def create_chunks(name, chunk_count):
    return [f"{name} {index} ".ljust(70, "x") for index in range(chunk_count)]


def create_text(name, chunk_count):
    return "\n\n".join(create_chunks(name, chunk_count))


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
@pytest.mark.parametrize("chunk_count", [1, 2, 5])
@pytest.mark.parametrize("row_id", ["r1", Decimal("81.0000")], ids=["same id", "changed id"])
def test_interrupted_reload_of_unmarked_chunks_shares_nothing_and_is_completed(
    row_id, chunk_count, write_count
):
    site = MemorySite()
    site.store_unmarked_row(str(row_id), create_chunks("old", 3), {"case_id": "A"}, private=True)
    row = {"id": row_id, "case_id": "B", "text": create_text("new", chunk_count)}
    site.remaining_write_count = write_count
    with suppress(UnavailableError):
        site.load_rows(row)
    assert all(private for _, private in site.list_contents())
    site.remaining_write_count = float("inf")
    site.load_rows(row)
    assert site.list_contents() == [(chunk, True) for chunk in create_chunks("new", chunk_count)]


@pytest.mark.parametrize(
    ("first_text", "first_metadata", "other_metadata"),
    [
        ("x" * 70, {}, {}),
        ("x" * 70, {"case_id": "A", "day": "1"}, {"case_id": "A", "day": "2"}),
        ("x" * 70, {"case_id": "INV"}, {"case_id": "INV#2"}),
        ("short", {"case_id": "A"}, {"case_id": "A"}),
    ],
)
def test_unmarked_document_that_is_no_chunk_is_kept(first_text, first_metadata, other_metadata):
    site = MemorySite()
    site.store_unmarked_row("INV", [first_text], first_metadata)
    site.store_unmarked_row("INV#2", ["real"], other_metadata)
    for chunk_count in (3, 1):
        site.load_rows({"id": "INV", "case_id": "A", "text": create_text("new", chunk_count)})
        assert site.list_contents() == [
            (text, False) for text in (*create_chunks("new", chunk_count), "real")
        ]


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
        ("81.00", {"id": Decimal("81.00")}, {}, "81"),
        ("81.0/1", {"case_id": "81.0"}, {}, "81/1"),
        ("81.0/1", {"case_id": "81.0", "text": "changed"}, {"replace_cases": True}, "81/1"),
        ("c1/1", {"id": "n1", "case_id": "c1"}, {"encoding": "utf-8"}, "n1"),
    ],
)
def test_copy_under_a_former_id_is_replaced(former_id, row, options, expected_id):
    site = MemorySite()
    site.store_unmarked_row(former_id, ["note"], {"case_id": row.get("case_id")}, private=True)
    assert site.load_rows({"text": "note", **row}, **options) == []
    assert [(each.id, each.private) for each in site.documents.values()] == [(expected_id, True)]
