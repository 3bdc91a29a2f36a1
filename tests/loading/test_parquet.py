"""Parquet types and partitioned datasets."""

from datetime import UTC, datetime
from decimal import Decimal
from uuid import UUID

import pyarrow
import pyarrow.parquet
import pytest

from tenbridge.errors import InvalidRequestError
from tests.loading.support import get_structural_error, map_input, write_file

NANOSECONDS = 1711881000123456789
ROW_UUID = UUID("0b9c7a52-3c1e-4d6f-9a40-5e2f8d17c6b3")


def write_table(directory, columns, **write_options):
    table = pyarrow.table({"id": ["1"], "text": ["a"]} | columns)
    pyarrow.parquet.write_table(table, directory / "a.parquet", **write_options)
    return directory / "a.parquet"


@pytest.mark.parametrize(
    ("value", "data_type", "expected"),
    [
        (Decimal("6222020000123456789"), pyarrow.decimal128(38, 2), 6222020000123456789),
        (NANOSECONDS, pyarrow.timestamp("ns"), "2024-03-31T10:30:00.123456"),
        (3_600_000_000_001, pyarrow.time64("ns"), "01:00:00"),
        (
            datetime(9999, 12, 31, 23, 59, tzinfo=UTC),
            pyarrow.timestamp("us", "Europe/Berlin"),
            "9999-12-31T23:59:00Z",
        ),
        (0.7, pyarrow.float32(), 0.7),
        (float("inf"), pyarrow.float32(), "inf"),
        ("café".encode(), pyarrow.binary(), "café"),
        (b"\xff", pyarrow.binary(), "/w=="),
        ([0.7, None], pyarrow.list_(pyarrow.float32()), [0.7, None]),
        ([0.7], pyarrow.list_(pyarrow.float32(), 1), [0.7]),
        ([(b"risk", 0.7)], pyarrow.map_(pyarrow.binary(), pyarrow.float32()), {"risk": 0.7}),
        (
            {"at": NANOSECONDS},
            pyarrow.struct({"at": pyarrow.timestamp("ns")}),
            {"at": "2024-03-31T10:30:00.123456"},
        ),
    ],
    ids=str,
)
def test_value_is_stored_as_written(tmp_path, value, data_type, expected):
    (document,), _ = map_input(write_table(tmp_path, {"value": pyarrow.array([value], data_type)}))
    assert document["metadata"] == {"value": expected}


def test_int96_timestamp_does_not_overflow(tmp_path):
    columns = {"until": [datetime(9999, 12, 31)]}
    path = write_table(tmp_path, columns, use_deprecated_int96_timestamps=True, store_schema=False)
    assert map_input(path)[0][0]["metadata"] == {"until": "9999-12-31T00:00:00"}


def test_timestamp_after_the_year_9999_rejects_its_row(tmp_path):
    times = pyarrow.array([10**15, 0], pyarrow.timestamp("ms"))
    path = write_table(tmp_path, {"id": ["1", "2"], "text": ["a", "b"], "until": times})
    (document,), (rejection,) = map_input(path)
    assert (document["id"], rejection.id, rejection.line) == ("2", "1", 1)
    assert "column='until'" in rejection.detail


@pytest.mark.parametrize(
    ("value", "data_type", "expected"),
    [
        (Decimal(81), pyarrow.decimal128(38, 10), "81"),
        (Decimal(0), pyarrow.decimal128(38, 10), "0"),
        (Decimal("81.5"), pyarrow.decimal128(38, 10), "81.5"),
        (81.0, pyarrow.float64(), "81"),
        (b"n1", pyarrow.binary(), "n1"),
        (ROW_UUID.bytes, pyarrow.uuid(), str(ROW_UUID)),
    ],
    ids=str,
)
def test_id_has_its_usual_spelling(tmp_path, value, data_type, expected):
    ids = pyarrow.array([value], data_type)
    (document,), _ = map_input(write_table(tmp_path, {"id": ids, "case_id": ids}, store_schema=False))
    assert (document["id"], document["metadata"]) == (expected, {"case_id": expected})


def test_decimal_that_a_double_would_round_rejects_its_row(tmp_path):
    documents, (rejection,) = map_input(write_table(tmp_path, {"amount": [Decimal("99999999999999.99")]}))
    assert documents == [] and rejection.detail.startswith("amount='99999999999999.99' has more digits")


def test_damaged_page_is_refused(tmp_path):
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    path = write_table(tmp_path, {"text": ["paid 1000"]}, **options)
    path.write_bytes(path.read_bytes().replace(b"paid 1000", b"paid 9000"))
    with pytest.raises(InvalidRequestError, match="checksum"):
        map_input(path)


@pytest.mark.parametrize("subpath", ["", "private=true", "private=true/case_id=A%2F1/part-0.parquet"])
def test_partition_directories_are_columns(tmp_path, subpath):
    table = pyarrow.table({"id": ["1"], "text": ["a"], "private": [True], "case_id": ["A/1"]})
    pyarrow.parquet.write_to_dataset(
        table, tmp_path, ["private", "case_id"], basename_template="part-{i}.parquet"
    )
    expected = [{"id": "1", "text": "a", "metadata": {"case_id": "A/1"}, "private": True}]
    assert map_input(tmp_path / subpath) == (expected, [])


@pytest.mark.parametrize(
    ("name", "content"), [("a.csv", "id,text\n1,a\n"), ("a.jsonl", '{"id":1,"text":"a"}'), ("a.txt", "a")]
)
def test_partition_applies_to_every_format(tmp_path, name, content):
    write_file(tmp_path / "SAR=yes/year=__HIVE_DEFAULT_PARTITION__" / name, content)
    (document,), _ = map_input(tmp_path, private_column="sar")
    assert document["private"] is True
    assert document.get("metadata", {}).get("year") is None


def test_link_to_a_partition_keeps_its_columns(tmp_path):
    write_file(tmp_path / "private=true/a.csv", "id,text\n1,a\n")
    (tmp_path / "latest").symlink_to("private=true")
    assert map_input(tmp_path / "latest") == ([{"id": "1", "text": "a", "private": True}], [])


@pytest.mark.parametrize(
    ("directory", "content"),
    [
        ("private=true", "id,text,private\n1,a,no\n"),
        ("is_private=true", "id,text\n1,a\n"),
        ("private=x", "id,text\n1,a\n"),
    ],
)
def test_uncertain_private_partition_is_refused(tmp_path, directory, content):
    write_file(tmp_path / directory / "a.csv", content)
    assert "private" in get_structural_error(tmp_path).cause


def test_auxiliary_files_of_batch_jobs_are_skipped(tmp_path):
    for name in ("_temporary/0/a.csv", "_old/a.parquet", "_common_metadata", "_archive/a.csv"):
        write_file(tmp_path / name, f"id,text\n{name},a\n")
    assert map_input(tmp_path) == ([{"id": "_archive/a.csv", "text": "a"}], [])


def test_table_with_a_transaction_log_is_refused(tmp_path):
    write_table(tmp_path, {})
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(InvalidRequestError, match="deleted rows"):
        map_input(tmp_path)


@pytest.mark.parametrize("subpath", ["day=1", "day=1/a.csv"])
def test_part_of_a_table_with_a_transaction_log_is_refused(tmp_path, subpath):
    write_file(tmp_path / "day=1/a.csv", "id,text\n1,a\n")
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(InvalidRequestError, match="deleted rows"):
        map_input(tmp_path / subpath)


def test_numbers_in_names_are_ordered_by_value(tmp_path):
    for day in ("10", "9", "08"):
        write_file(tmp_path / f"day={day}/a.csv", f"id,text\n1,{day}\n")
    assert [document["text"] for document in map_input(tmp_path)[0]] == ["08", "9", "10"]
