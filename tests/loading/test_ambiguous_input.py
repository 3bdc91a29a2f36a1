"""An uncertain flag, file end or chunk shares, deletes and reverts nothing."""

import json

import pytest

from tests.loading.memory_site import MemorySite, create_chunks, create_text
from tests.loading.support import write_file

HEADER = "id,case_id,text,private\n"


def write_exports(directory, *contents, header=HEADER):
    return [write_file(directory / f"{index}.csv", header + each) for index, each in enumerate(contents)]


@pytest.mark.parametrize("trigger", ["load", "delete", "case"])
def test_edited_chunk_that_may_be_a_row_is_reported(trigger):
    site, row = MemorySite(), {"id": "7", "text": create_text("old", 3)}
    site.load_rows({**row, "case_id": "7" if trigger == "case" else None})
    site.store_document("7#2", "edited", {"case_id": "7"})
    if trigger == "load":
        site.load_rows({"id": "7#2", "case_id": "7", "text": "edited"})
    if trigger == "delete":
        site.delete_documents(["7"])
    (rejection,) = site.load_rows({**row, "private": True}, replace_cases=True)
    assert rejection.id == "7#2" and site.documents["7#2"].text == "edited"


@pytest.mark.parametrize("batch_size", [1, 10])
def test_flag_conflict_saves_the_last_text_and_replaces_cases(tmp_path, batch_size):
    write_exports(tmp_path, "a,A,old,true\n", "a,A,new,false\nb,B,kept,false\n")
    site = MemorySite()
    site.store_document("c", "withdrawn", {"case_id": "B"})
    (rejection,) = site.load_paths(tmp_path, replace_cases=True, batch_size=batch_size)
    assert "this row does not share id='a'" in rejection.detail
    assert site.list_contents() == [("kept", False), ("new", True)] and site.shared_texts == {"kept"}


@pytest.mark.parametrize("dry_run", [False, True])
@pytest.mark.parametrize("flags", [(True, False), (False, True), (False, False)])
def test_order_conflict_with_a_private_row_hides_the_stored_copy(tmp_path, flags, dry_run):
    for name, flag in zip(("v1.5", "v1.25"), flags, strict=True):
        write_file(tmp_path / f"{name}.csv", f"{HEADER}a,A,{name},{flag}\n")
    site = MemorySite()
    site.load_rows({"id": "a", "text": create_text("stored", 2)})
    assert len(site.load_paths(tmp_path, dry_run=dry_run)) == 2
    assert site.list_contents() == [(each, any(flags) and not dry_run) for each in create_chunks("stored", 2)]


@pytest.mark.parametrize("header", [HEADER, "id,case_id,text,private,amount\n"])
def test_file_that_may_be_truncated_replaces_no_case(tmp_path, header):
    end = "\n" if header == HEADER else ",100\n"
    content = "".join(f"{start},text,false{end}" for start in ("a,A", "b,B", "c,A", "d,B"))
    site = MemorySite()
    site.load_paths(*write_exports(tmp_path, content, header=header))
    expected = site.get_unversioned_documents()
    write_exports(tmp_path, f"a,A,text,false{end}b,B,text,", header=header)
    (rejection,) = site.load_paths(tmp_path, replace_cases=True)
    assert "may be truncated" in rejection.detail and site.get_unversioned_documents() == expected


@pytest.mark.parametrize("first", ["same,", "old,", "old,false\n"])
@pytest.mark.parametrize("last", ["same,", "same,\n", "new,false\n"])
def test_assumed_flag_hides_no_unchanged_or_explicitly_shared_row(tmp_path, first, last):
    site = MemorySite()
    site.store_document("a", "same", {"case_id": "A"})
    write_exports(tmp_path, f"a,A,{first}", f"a,A,{last}")
    assert site.load_paths(tmp_path) == [] and site.list_contents() == [(last.partition(",")[0], False)]


@pytest.mark.parametrize("batch_size", [1, 10])
@pytest.mark.parametrize("is_stored_private", [False, True])
def test_truncated_last_version_keeps_a_row_private(tmp_path, is_stored_private, batch_size):
    site = MemorySite()
    site.store_document("a", "same", {"case_id": "A"}, is_stored_private)
    write_exports(tmp_path, f"a,A,same,{not is_stored_private}\n", "a,A,same,")
    site.load_paths(tmp_path, batch_size=batch_size)
    assert site.list_contents() == [("same", True)] and not site.shared_texts


@pytest.mark.parametrize("flag", [False, True])
@pytest.mark.parametrize("template", ["{id},{text},{private}\n", "{private},{text},{id}\n"])
def test_true_flag_of_a_long_row_hides_its_earlier_version(tmp_path, template, flag):
    header, first, last = (
        template.format(id=row_id, text=text, private=private)
        for row_id, text, private in [
            ("id", "text", "private"),
            ("a", "old", False),
            ("a", "new, late", flag),
        ]
    )
    write_exports(tmp_path, first, last, header=header)
    site = MemorySite()
    assert len(site.load_paths(tmp_path)) == 1 and site.list_contents() == [("old", flag)]


def test_withdrawn_row_of_a_replaced_case_is_not_reported_as_kept():
    site = MemorySite()
    rows = [{"id": "INV", "text": "summary"}, {"id": "INV#1", "case_id": "INV", "text": "first"}]
    site.load_rows(*rows, {"id": "INV#2", "case_id": "INV", "text": "second"})
    assert site.load_rows(*rows, replace_cases=True) == [] and site.documents.keys() == {"INV", "INV#1"}


def test_report_of_a_kept_row_advises_no_partial_replacement_of_its_case():
    site = MemorySite()
    site.load_rows(*({"id": each, "case_id": "INV", "text": "note"} for each in ("INV#2", "note")))
    (rejection,) = site.load_rows({"id": "INV", "text": "summary"}, replace_cases=True)
    assert rejection.detail.endswith("; delete it if it is a chunk; a row needs no action")


@pytest.mark.parametrize(
    ("header", "first", "last"),
    [
        ("text,case_id,id,private\n", "valid,40,7,\n", "paid, late,7,9,true\n"),
        ("id,private,priority,text\n", "p,,1,valid\n", "p,,1,valid, late\n"),
        ("id,text,private,amount\n", "p,valid,,5\n", "p,valid,,2,200\n"),
    ],
)
def test_shifted_cell_of_a_long_row_hides_no_valid_row(tmp_path, header, first, last):
    write_exports(tmp_path, first, last, header=header)
    site = MemorySite()
    assert len(site.load_paths(tmp_path)) == 1 and site.list_contents() == [("valid", False)]


@pytest.mark.parametrize(
    ("header", "first", "last"),
    [
        ("amount,id,text,private\n", "5,200,valid,\n", "1,200,9,other,true\n"),
        ("id,text,private,amount\n", "p,valid,,5\n", "p,valid,,1,200\n"),
    ],
)
def test_row_that_a_long_row_may_hide_is_rejected_until_that_is_quoted(tmp_path, header, first, last):
    paths, site = write_exports(tmp_path, first, last, header=header), MemorySite()
    rejection, _ = site.load_paths(tmp_path)
    assert f"{paths[1]}:2" in rejection.detail and not site.documents
    write_exports(tmp_path, first, last.replace("1,200", '"1,200"'), header=header)
    assert site.load_paths(tmp_path) == [] and site.shared_texts == {"valid"}


@pytest.mark.parametrize(("row_id", "other_id"), [("a  ", "a"), ("a", "a  "), ("7.0", "7")])
def test_order_conflict_hides_only_the_id_as_it_is_written(tmp_path, row_id, other_id):
    site = MemorySite()
    for each in (row_id, other_id):
        site.store_document(each, "stored")
    for name, flag in (("v1.5", False), ("v1.25", True)):
        write_file(tmp_path / f"{name}.jsonl", json.dumps({"id": row_id, "text": name, "private": flag}))
    assert len(site.load_paths(tmp_path)) == 2
    assert site.documents[row_id].private and not site.documents[other_id].private


@pytest.mark.parametrize("stored_id", ["a", "a  "])
def test_order_conflict_hides_the_stored_spelling_of_a_padded_csv_id(tmp_path, stored_id):
    site = MemorySite()
    site.store_document(stored_id, "stored")
    for name, flag in (("v1.5", False), ("v1.25", True)):
        write_file(tmp_path / f"{name}.csv", f"{HEADER}a  ,A,{name},{flag}\n")
    assert len(site.load_paths(tmp_path)) == 2 and site.list_contents() == [("stored", True)]


@pytest.mark.parametrize("batch_size", [1, 10])
@pytest.mark.parametrize(("column", "cell"), [("", ""), (",amount", ",5")])
def test_earlier_version_does_not_share_a_new_truncated_row(tmp_path, column, cell, batch_size):
    write_exports(tmp_path, f"a,secret,false{cell}\n", "a,secret,", header=f"id,text,private{column}\n")
    site = MemorySite()
    site.load_paths(tmp_path, batch_size=batch_size)
    assert site.list_contents() == [("secret", True)] and not site.shared_texts


def test_assumed_flag_of_an_unchanged_row_hides_no_update_in_a_later_batch(tmp_path):
    site = MemorySite()
    site.store_document("a", "old", {"case_id": "A"})
    write_exports(tmp_path, "a,A,old,", "a,A,new,\n")
    assert site.load_paths(tmp_path, batch_size=1) == [] and site.list_contents() == [("new", False)]
