"""A private text stays private when its id changes, or its row is rejected."""

import pytest

from tenbridge.loading import spellings
from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file

TEXT = "The informant is a teller at the northern branch.\nShe asked for anonymity."


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("files/new.txt", "secret"),
        ("files/new.txt", "an edited version"),
        ("files/archive/old.txt", "an edited version"),
        ("elsewhere/new.md", "secret"),
    ],
)
def test_renamed_private_file_without_a_case_is_not_shared(tmp_path, name, text):
    site, path = MemorySite(), write_file(tmp_path / "files/old.txt", "secret")
    site.load_paths(path.parent, default_flag=True)
    path.unlink()
    new_path = write_file(tmp_path / name, text)
    (rejection,) = site.load_paths(tmp_path / name.partition("/")[0])
    assert "--default-flag" in rejection.detail and not site.shared_texts
    assert site.load_paths(new_path.parent, default_flag=False, replace_cases=True) == []


def test_new_file_beside_an_unloaded_private_one_is_shared(tmp_path):
    site = MemorySite()
    site.load_paths(write_file(tmp_path / "old.txt", "secret"), default_flag=True)
    assert site.load_paths(write_file(tmp_path / "new.txt", "other")) == []
    assert site.shared_texts == {"other"}


@pytest.mark.parametrize("chunk_size", [100, None])
@pytest.mark.parametrize("text", [TEXT, f" {TEXT}".replace("\n", "\r\n"), f"{TEXT} Closed in May."])
def test_private_row_with_a_new_id_is_not_shared(text, chunk_size):
    site, suffix = MemorySite(), create_text(" further", 3)
    site.load_rows({"id": "old", "case_id": "A", "text": TEXT + suffix, "private": True})
    site.load_rows({"id": "short", "case_id": "A", "text": TEXT, "private": True})
    rows = [{"id": "new", "case_id": "B", "text": text}, {"id": "other", "text": "unrelated"}]
    (rejection,) = site.load_rows(*rows, chunk_size=chunk_size)
    assert rejection.id == "new" and site.shared_texts == {"unrelated"}


def test_equal_text_is_shared_if_the_rows_are_known_to_differ():
    site, private_row = MemorySite(), {"id": "a", "text": TEXT, "private": True}
    site.load_rows(private_row, {"id": "b", "case_id": "A", "text": "Closed", "private": True})
    assert site.load_rows(private_row, {"id": "c", "text": TEXT}) == []
    assert site.load_rows({"id": "c", "text": TEXT}, {"id": "d", "case_id": "B", "text": "Closed"}) == []
    assert site.shared_texts == {TEXT, "Closed"}


@pytest.mark.parametrize(
    "rows",
    [
        [{"text": "", "private": True}],
        [{"text": "new", "amount": "x", "private": True}],
        [{"text": "new", "case_id": "1E+15", "private": True}],
        [{"text": "new", "private": True}, {"text": ""}],
    ],
)
@pytest.mark.parametrize("legacy_case", [None, "K", "7"])
def test_rejected_private_row_hides_its_stored_copy(rows, legacy_case):
    site, chunks = MemorySite(), create_chunks("old", 2)
    if legacy_case:
        site.store_legacy_row(
            "7", chunks, {"case_id": legacy_case}, source="row" if legacy_case == "7" else None
        )
    else:
        site.load_rows({"id": "7", "case_id": "K", "text": create_text("old", 2)})
    rows = [{"id": "7"} | each for each in rows]
    for dry_run in (True, False):
        assert len(site.load_rows(*rows, number_columns=("amount",), dry_run=dry_run)) == len(rows)
        assert site.list_contents() == [(each, not dry_run) for each in chunks]
        assert site.summary.hidden_count == 1


@pytest.mark.parametrize(("text", "expected"), [("first", True), ("another row", False)])
def test_rejected_numbered_row_hides_only_its_own_text(text, expected):
    site = MemorySite()
    site.load_rows({"case_id": "K", "text": "first"})
    row = {"case_id": "K", "text": text, "amount": "x", "private": True}
    assert len(site.load_rows(row, number_columns=("amount",))) == 1
    assert site.list_contents() == [("first", expected)]


def test_unreadable_file_that_moves_to_the_private_partition_hides_its_document(tmp_path):
    site, path = MemorySite(), write_file(tmp_path / "private=false/report.txt", "old")
    site.load_paths(tmp_path)
    path.unlink()
    write_file(tmp_path / "private=true/report.txt", b"\xff")
    assert len(site.load_paths(tmp_path)) == 1 and site.list_contents() == [("old", True)]


UUID = "3f2a9c10-77b4-4e0d-9a51-0c6b2d8e41f7"


@pytest.mark.parametrize("private", [True, None])
@pytest.mark.parametrize(
    ("stored_id", "row_id"),
    [
        ("000902", "902"),
        ("000902", "902.0"),
        ("902", "0902"),
        (UUID, UUID.upper()),
        (UUID, f"{{{UUID}}}"),
        ("2024-09", "'2024-09"),
        ("1234567", "1,234,567"),
        ("901", "901.0"),
        ("A ", "A"),
    ],
)
@pytest.mark.parametrize("text", ["old", "new"])
def test_row_is_not_stored_beside_an_equivalent_id(stored_id, row_id, private, text):
    site = MemorySite()
    site.load_rows({"id": stored_id, "case_id": "007", "text": "old"})
    (rejection,) = site.load_rows({"id": row_id, "case_id": "7", "text": text, "private": private})
    assert repr(stored_id) in rejection.detail and site.list_contents() == [
        ("old", bool(private) and text == "old")
    ]


@pytest.mark.parametrize("is_stored_private", [False, True])
def test_flag_is_kept_for_an_id_whose_width_is_not_sampled(monkeypatch, is_stored_private):
    monkeypatch.setattr(spellings, "_MIN_LISTED_IDS", 0)
    site = MemorySite()
    site.load_rows({"id": "000902", "text": "old", "private": is_stored_private})
    assert (
        len(site.load_rows({"id": "902", "text": "new", "private": None if is_stored_private else True})) == 1
    )


def test_numbers_that_differ_in_their_zeros_can_be_separate_rows():
    site, row = MemorySite(), {"id": "007", "case_id": "A", "text": "first"}
    site.load_rows(row)
    assert site.load_rows(row, row | {"id": "07"}) == site.load_rows(row | {"id": "7", "case_id": "B"}) == []


@pytest.mark.parametrize("listed_count", [0, 10])
def test_row_without_its_zeros_gets_no_second_copy_at_a_site_of_any_size(monkeypatch, listed_count):
    monkeypatch.setattr(spellings, "_MIN_LISTED_IDS", listed_count)
    site = MemorySite()
    for row_id in ("007", "a", "b", "000902"):
        site.load_rows({"id": row_id, "text": "text"})
    for row_id in ("7", "902"):
        (rejection,) = site.load_rows({"id": row_id, "text": "text"})
        assert "may be one row" in rejection.detail
    assert len(site.documents) == 4
