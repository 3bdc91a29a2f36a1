"""The names in a directory decide between rows only where they are unambiguous."""

from itertools import permutations

import pytest

from tests.loading.memory_site import MemorySite
from tests.loading.support import map_input, write_file

HEADER = "id,text,private\n"


def write_versions(directory, names):
    """Return the older and the newer export. Only the row `a` differs."""
    return [
        write_file(directory / f"{name}.csv", f"{HEADER}a,{values}\nb,same,false\n")
        for name, values in zip(names, ("old,false", "new,true"), strict=True)
    ]


@pytest.mark.parametrize(
    "names",
    [
        ("export_2024_99", "export_2024_100"),
        ("part-9999", "part-10000"),
        ("2024/run=9/a", "2024/run=100/a"),
        ("20240314_930", "20240314_1030"),
        ("20240314183000", "20240315"),
        ("2024-03-14T1830", "2024-03-14T19"),
        ("183000.25", "183000.50"),
        ("2024-03-14T9-30", "2024-03-14T10-30"),
        ("20240314T930", "20240314T1030"),
        ("2024-9-30", "2024-10-1"),
        ("day9part10", "day10part1"),
        ("2024M9D30", "2024M10D1"),
        ("01HS39QZKMT8W4XBN7DJ2RCVFA", "01HS4AQZKMP3Y6GHE9TB5NKXDW"),
        ("15_018e4139-7c00-7abc-9def-0a1b2c3d4e5f", "15_018e414a-1d00-7bcd-8abc-5f4e3d2c1b0a"),
        ("018e4139-4139-7abc-9def-0a1b2c3d4e5f", "018e4139-414a-7bcd-8abc-5f4e3d2c1b0a"),
        ("65f4139c7c007abc9def0a1b", "65f414ac1d007bcd8abc5f4e"),
    ],
)
def test_newer_export_wins(tmp_path, names):
    write_versions(tmp_path, names)
    site = MemorySite()
    assert site.load_paths(tmp_path) == []
    assert site.list_contents() == [("new", True), ("same", False)]


@pytest.mark.parametrize(
    "names",
    [
        ("18-30-00.25", "18-30-00.5"),
        ("18-30-00", "18-30-00.5"),
        ("v1.5", "v1.25"),
        ("day_1830/a", "day_19/a"),
        ("run_19", "run_1830"),
        ("999999", "1000000"),
        ("run-4139", "run-414a"),
        ("65f41a39", "65f4a139"),
    ],
)
def test_uncertain_order_rejects_only_the_conflicting_rows(tmp_path, names):
    paths, site = write_versions(tmp_path, names), MemorySite()
    assert [each.id for each in site.load_paths(tmp_path)] == ["a", "a"]
    assert site.list_contents() == [("same", False)]
    assert site.load_paths(*paths) == []
    assert site.list_contents() == [("new", True), ("same", False)]


@pytest.mark.parametrize("names", [("15-03-2024", "01-04-2024"), ("jan", "feb"), ("a", "a (1)"), ("2", "1")])
@pytest.mark.parametrize("is_stored", [False, True])
def test_file_name_does_not_share_a_private_row(tmp_path, names, is_stored):
    paths, site = write_versions(tmp_path, names), MemorySite()
    if is_stored:
        site.store_document("a", "old")
    (rejection,) = site.load_paths(tmp_path)
    assert rejection.file == str(paths[0]) and str(paths[1]) in rejection.detail
    assert site.list_contents() == [("old", True), ("same", False)] and site.shared_texts == {"same"}
    assert site.load_paths(*paths[::-1]) == []
    assert site.list_contents() == [("old", False), ("same", False)]


@pytest.mark.parametrize("batch_size", [1, 10])
@pytest.mark.parametrize("flag", ["true", "maybe"])
def test_no_order_of_files_shares_a_row_that_one_may_make_private(tmp_path, flag, batch_size):
    for flags in permutations([flag, "false", ""]):
        for index, each in enumerate(flags):
            write_file(tmp_path / f"{index}.csv", f"{HEADER}a,text,{each}\n")
        site = MemorySite()
        site.load_paths(tmp_path, batch_size=batch_size)
        assert not site.shared_texts, flags


def test_last_flag_of_each_file_counts(tmp_path):
    write_file(tmp_path / "1.csv", f"{HEADER}a,first,true\na,second,false\n")
    write_file(tmp_path / "2.csv", f"{HEADER}a,third,false\n")
    site = MemorySite()
    assert site.load_paths(tmp_path) == [] and site.list_contents() == [("third", False)]


@pytest.mark.parametrize("contents", [["A,first\nA,second\n"], ["A,first\n", "B,second\n"]])
def test_id_directory_gives_its_id_to_one_row(tmp_path, contents):
    for index, content in enumerate(contents):
        write_file(tmp_path / f"id=7/part={index}/a.csv", "case_id,text\n" + content)
    site = MemorySite()
    (rejection,) = site.load_paths(tmp_path)
    assert "'id=7'" in rejection.detail and site.list_contents() == [("first", False)]


def test_dataset_that_is_partitioned_by_id_is_loaded(tmp_path):
    for name in ("day=1/id=7", "day=1/id=8", "day=2/id=7"):
        write_file(tmp_path / name / "a.csv", f"text\n{name}\n")
    write_file(tmp_path / "day=2/id=7/b.csv", "id,text\n1,own\n2,own\n")
    site = MemorySite()
    assert site.load_paths(tmp_path) == []
    assert sorted(site.documents) == ["1", "2", "7", "8"] and site.documents["7"].text == "day=2/id=7"


def test_training_pairs_share_the_id_of_their_directory(tmp_path):
    write_file(tmp_path / "document_id=7/a.csv", "query\nfirst\nsecond\n")
    assert len(map_input(tmp_path, training_pairs=True)[0]) == 2


def test_second_table_of_each_batch_rejects_no_updated_row(tmp_path):
    for batch in range(95, 1_021):
        update = {95: "a,old\n", 1_020: "a,new\n"}.get(batch, "")
        write_file(tmp_path / f"batch-{batch}/notes.csv", f"id,text\nn{batch},note\n{update}")
        write_file(tmp_path / f"batch-{batch}/alerts.csv", f"id,text\nalert{batch},alert\n")
    site = MemorySite()
    assert site.load_paths(tmp_path) == [] and site.documents["a"].text == "new"
