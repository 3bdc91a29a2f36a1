"""The whole input is validated before any write, and only one version of each id is saved."""

import errno
import json
from itertools import permutations
from unittest.mock import Mock

import pytest

from tenbridge.errors import ConfigurationError, InvalidRequestError
from tenbridge.loading.inventory import Inventory
from tests.loading.memory_site import MemorySite, create_text
from tests.loading.support import write_file

HEADER = "id,text,private\n"


def write_exports(directory, *contents, header=HEADER):
    return [write_file(directory / f"{index}.csv", header + each) for index, each in enumerate(contents)]


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize(
    ("header", "first", "last"),
    [
        (HEADER, "a,secret,false\n", 'a,"secret,true\n'),
        (HEADER, "a,secret,false\n", "a,secret\nclosed,true\n"),
        (HEADER, "a,secret,false\n", "a,secret, closed,X\n"),
        (HEADER, "a,secret,false\n", "a,secret,maybe\n"),
        (HEADER, "a,secret,false\n", "a,secret,"),
        ("private,text,id\n", "false,secret,a\n", "true,new, late,a\n"),
        ("text,case_id,id,private\n", "secret,40,a,\n", "paid, late,a,9,true\n"),
        ("id,text,private,amount\n", "a,secret,,5\n", "a,secret,,1,200\n"),
        ("amount,id,text,private\n", "5,a,secret,\n", "1,a,9,other,true\n"),
        ("id,text,private,amount\n", "a,secret,false,5\n", "a,secret,"),
    ],
)
def test_structural_error_in_a_later_file_changes_nothing(tmp_path, header, first, last, is_stored):
    site, paths = MemorySite(), write_exports(tmp_path, first, last, header=header)
    if is_stored:
        site.store_document("a", "secret", private=True)
    documents = dict(site.documents)
    with pytest.raises(InvalidRequestError, match=r"1\.csv:\d.*Nothing was saved"):
        site.load_paths(*paths, batch_size=1)
    assert site.documents == documents and not site.shared_texts


@pytest.mark.parametrize("end", ['true, "id": "a"', 'true, "i'])
def test_malformed_json_line_saves_no_earlier_line(tmp_path, end):
    site, start = MemorySite(), '{"text": "secret", "private": '
    with pytest.raises(InvalidRequestError, match=r"a\.jsonl:2"):
        site.load_paths(write_file(tmp_path / "a.jsonl", f'{start}false, "id": "a"}}\n{start}{end}\n'))
    assert not site.documents


@pytest.mark.parametrize("batch_size", [1, 10])
@pytest.mark.parametrize(
    ("flags", "expected"),
    [((False, True), True), ((True, None, None), True), ((True, False, None), False), ((None, None), False)],
)
def test_last_version_wins_with_the_last_flag_and_no_draft_is_sent(flags, expected, batch_size):
    site = MemorySite()
    rows = [{"id": "a", "text": f"draft {index}", "private": flag} for index, flag in enumerate(flags)]
    rows[-1]["text"] = "final"
    assert site.load_rows(*rows, batch_size=batch_size) == []
    assert site.list_contents() == [("final", expected)] and site.shared_texts <= {"final"}
    assert (site.summary.acknowledged, site.summary.duplicate_count) == (1, len(flags) - 1)


def test_id_with_more_versions_than_one_page_keeps_its_first_flag():
    site, rows = MemorySite(), [{"id": "a", "text": str(index)} for index in range(2_500)]
    site.load_rows({"id": "a", "text": "first", "private": True}, *rows)
    assert site.list_contents() == [("2499", True)]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("text", ["", "x" * 300_000], ids=["empty", "too long"])
def test_rejected_version_rejects_all_versions_of_its_id(step, text):
    site = MemorySite()
    rows = [{"id": "a", "text": "secret", "private": False}, {"id": "a", "text": text, "private": True}]
    rejections = site.load_rows(*rows[::step], {"id": "b", "text": "other"}, chunk_size=None)
    assert [(each.line, each.id) for each in rejections] == [(1, "a"), (2, "a")]
    assert site.list_contents() == [("other", False)]


@pytest.mark.parametrize(
    "names", [("jan", "feb"), ("15-03-2024", "01-04-2024"), ("v1.5", "v1.25"), ("1", "2")]
)
@pytest.mark.parametrize("first", ["old,false", "new,false", "old,true"])
def test_versions_that_differ_within_a_directory_are_refused(tmp_path, names, first):
    site = MemorySite()
    paths = [
        write_file(tmp_path / f"{name}.csv", f"{HEADER}a,{values}\nb,same,false\n")
        for name, values in zip(names, (first, "new,true"), strict=True)
    ]
    with pytest.raises(InvalidRequestError, match=r"id='a' differs.*list the files"):
        site.load_paths(tmp_path)
    assert not site.documents
    assert site.load_paths(*paths) == [] and site.list_contents() == [("new", True), ("same", False)]


def test_no_order_of_equal_versions_in_a_directory_drops_a_flag(tmp_path):
    for flags in permutations(["true", "", ""]):
        site = MemorySite()
        write_exports(tmp_path, *(f"a,text,{each}\n" for each in flags))
        assert site.load_paths(tmp_path) == [] and site.list_contents() == [("text", True)]


def test_later_directory_argument_replaces_an_earlier_one(tmp_path):
    site = MemorySite()
    write_exports(tmp_path / "old", "a,first,true\na,second,true\n", "a,second,\n")
    write_exports(tmp_path / "new", "a,third,\n")
    assert site.load_paths(tmp_path / "old", tmp_path / "new") == []
    assert site.list_contents() == [("third", True)]


@pytest.mark.parametrize("expected_row_count", [0, 2, 4])
def test_input_with_another_row_count_is_refused(expected_row_count):
    site, rows = (
        MemorySite(),
        [{"id": "a", "text": "old"}, {"id": "a", "text": "new"}, {"id": "b", "text": ""}],
    )
    with pytest.raises(InvalidRequestError, match=f"3 rows, but --expect-rows is {expected_row_count}"):
        site.load_rows(*rows, expected_row_count=expected_row_count)
    assert not site.documents
    assert len(site.load_rows(*rows, expected_row_count=3)) == 1


def test_dry_run_reports_what_the_load_does():
    site = MemorySite()
    rows = [{"id": "a", "text": "draft"}, {"id": "a", "text": create_text("a", 3)}, {"id": "b", "text": ""}]
    rejections, summary = site.load_rows(*rows, dry_run=True), site.summary
    assert not site.documents and summary.acknowledged == 3
    assert (site.load_rows(*rows), site.summary) == (rejections, summary)


def test_true_default_flag_hides_every_row_without_a_flag(tmp_path):
    site = MemorySite()
    rows = [{"id": "a", "private": False}, {"id": "a"}, {"id": "b"}, {"case_id": "K"}]
    path = write_file(tmp_path / "a.jsonl", "\n".join(json.dumps(each | {"text": "text"}) for each in rows))
    assert site.load_paths(path, default_flag=True) == []
    assert {key: each.private for key, each in site.documents.items()} == {"a": False, "b": True, "K/1": True}


def test_false_default_flag_shares_no_stored_row_with_an_id():
    site = MemorySite()
    site.store_document("a", "old", private=True)
    site.load_rows({"id": "a", "text": "new"}, default_flag=False)
    assert site.list_contents() == [("new", True)]


def test_full_temporary_directory_is_named(monkeypatch):
    monkeypatch.setattr(Inventory, "finish_input", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(ConfigurationError, match="TMPDIR"):
        MemorySite().load_rows({"id": "a", "text": "text"})
