"""`--reconcile` deletes only the listed rows that a complete input lacks."""

import pytest

from tenbridge.loading.documents import hash_path
from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file


def reconcile_rows(site, *rows, **options):
    listed_ids = [each.id for each in site.iterate_documents()]
    return site.load_rows(
        *rows, listed_ids=listed_ids, reconcile=True, expected_row_count=len(rows), **options
    )


def test_numbered_rows_are_compared_by_their_derived_ids():
    site, rows = MemorySite(), [{"case_id": "K", "text": text} for text in ("first", "second")]
    site.load_rows(*rows)
    assert reconcile_rows(site, rows[0]) == [] and list(site.documents) == ["K/1"]


def test_rejection_prevents_every_deletion():
    site = MemorySite()
    site.load_rows({"id": "1000000000000001", "text": "first"})
    assert len(reconcile_rows(site, {"id": "1E+15", "text": "first"})) == 1
    assert len(site.documents) == 1


@pytest.mark.parametrize("case_id", ["jan/notes", "K"])
def test_text_files_of_every_release_stay(tmp_path, case_id):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "new.txt", "new"))
    site.store_legacy_row("jan/notes", ["old"], {"case_id": case_id}, source=hash_path("jan/notes.txt"))
    site.store_unmarked_row("first", create_chunks("first", 2), {"case_id": "first"})
    site.store_unmarked_row("case_id=K/first", ["first"], {"case_id": "K"})
    site.store_unmarked_row("orphan", ["row"], {"case_id": "K"})
    kept_ids = site.documents.keys() - {"orphan"}
    rejections = reconcile_rows(site)
    assert sorted(each.id for each in rejections) == ["case_id=K/first", "first", "first#2"]
    assert site.documents.keys() == kept_ids and site.summary.kept_file_count == 2


def test_unmarked_chunk_of_an_unchanged_row_stays():
    site = MemorySite()
    site.store_unmarked_row("note", create_chunks("a", 2), {"case_id": "K"})
    assert reconcile_rows(site, {"id": "note", "case_id": "K", "text": create_text("a", 2)}) == []
    assert sorted(site.documents) == ["note", "note#2"]
