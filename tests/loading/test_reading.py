import csv
import gzip
import io
import json
from datetime import date
from decimal import Decimal

import pyarrow
import pyarrow.parquet
import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.loading import readers
from tenbridge.loading.dates import parse_date
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.report import RejectionReport
from tenbridge.loading.rows import Rejection, Row
from tenbridge.loading.values import parse_number
from tests.loading.memory_site import MemorySite
from tests.loading.support import get_structural_error, map_input, write_file

EXPECTED_DOCUMENTS = [
    {"id": "007", "text": "café, cash\nsecond line", "metadata": {"account_no": "00123"}},
    {"id": "008", "text": "wire"},
]


@pytest.mark.parametrize(
    "content",
    [
        'id,text,account_no\n007,"café, cash\nsecond line",00123\n008,wire,\n',
        '\ufeffsep=;\r\nID;Text;Account No\r\n007;"café, cash\nsecond line";00123\r\n;;\r\n008;wire;',
        'Q2, May\n\n\tid \t TEXT\taccount-no\t\n\t007\t"café, cash\nsecond line"\t00123\n\n\t008\twire\t\n',
        'id|text|account_no\n007|"café, cash\nsecond line"|="00123"\nid|text|account_no\n008|wire|\n',
    ],
    ids=["clean", "spreadsheet", "title", "concatenated"],
)
@pytest.mark.parametrize("name", ["cases.csv", "CASES.CSV.GZ"])
def test_csv_spellings_give_the_same_documents(tmp_path, content, name):
    path = write_file(tmp_path / name, gzip.compress(content.encode()) if name.endswith("GZ") else content)
    assert map_input(path) == (EXPECTED_DOCUMENTS, [])


def test_columns_are_selected_joined_and_typed(tmp_path):
    content = "Ref;Title;Body;Opened;Amount;SAR;Note\n1;Mule;Funds left;01/02/2024;1.234,50;Yes;x\n"
    documents, _ = map_input(
        write_file(tmp_path / "a.csv", content),
        id_column="ref",
        text_columns=("title", "body"),
        private_column="sar",
        metadata_columns=("opened",),
        date_columns=("opened",),
        date_order="dmy",
        number_columns=("amount",),
    )
    metadata = {"opened": "2024-02-01", "amount": 1234.5}
    assert documents == [{"id": "1", "text": "Mule\n\nFunds left", "metadata": metadata, "private": True}]


@pytest.mark.parametrize("name", ["privat", "prviate", "is_private", "isPrivate", "Private?", "Private Flag"])
def test_misspelled_private_column_is_refused(tmp_path, name):
    path = write_file(tmp_path / "a.jsonl", json.dumps({"id": "1", "text": "x", name: True}))
    column = normalize_name(name)
    assert column in get_structural_error(path).cause
    assert map_input(path, private_column=column) == ([{"id": "1", "text": "x", "private": True}], [])
    assert map_input(path, metadata_columns=(column,))[0][0]["metadata"] == {column: True}


def test_flag_within_metadata_is_loaded_beside_a_top_level_one(tmp_path):
    rows = [
        {"id": "2", "text": "x", "metadata": {"private": True}, "private": True},
        {"id": "3", "text": "x", "private_banking": True, "priority": 1, "rate": 2},
    ]
    documents, _ = map_input(write_file(tmp_path / "a.jsonl", "\n".join(map(json.dumps, rows))))
    assert [(each["id"], each.get("private")) for each in documents] == [("2", True), ("3", None)]


@pytest.mark.parametrize("settings", [{}, {"metadata_columns": ("branch",)}])
def test_converted_column_is_stored_although_it_is_text(tmp_path, settings):
    path = write_file(tmp_path / "a.csv", 'id,text,amount,opened,branch\n1,a,"1,234.50",15.03.2020,\n')
    columns = {"number_columns": ("amount",), "date_columns": ("opened",)}
    (document,), _ = map_input(path, text_columns=("text", "amount", "opened"), **columns, **settings)
    assert document["text"] == "a\n\n1,234.50\n\n15.03.2020"
    assert document["metadata"] == {"amount": 1234.5, "opened": "2020-03-15"}


@pytest.mark.parametrize(
    "settings",
    [
        *({f"{kind}_columns": ("value",)} for kind in ("metadata", "number", "date")),
        *({f"{kind}_column": "value"} for kind in ("case", "private")),
    ],
    ids=str,
)
@pytest.mark.parametrize(
    ("name", "content"),
    [("a.txt", "id,text,value\n1,a,1\n"), ("a.csv", "id,text\n1,a\n"), ("a.jsonl", '{"id":1,"text":"a"}')],
)
def test_named_column_must_be_in_the_file_or_its_path(tmp_path, name, content, settings):
    assert "'value'" in get_structural_error(write_file(tmp_path / name, content), **settings).cause
    value = "2024-03-15" if "date_columns" in settings else "1"
    assert len(map_input(write_file(tmp_path / f"value={value}" / name, content), **settings)[0]) == 1


@pytest.mark.parametrize("value", ["NaN", "Infinity", "-Infinity"])
def test_number_that_json_lacks_is_named(tmp_path, value):
    error = get_structural_error(
        write_file(tmp_path / "a.jsonl", f'\n{{"text": "é NaN", "amount": {value}}}')
    )
    assert error.line == 2 and f"the value {value} at byte 29 " in error.cause


def test_bad_rows_are_located(tmp_path):
    content = 'id,text,private\n1,"two\nlines",\n,no id,\n1.23457E+11,x,\n5,,\n'
    documents, rejections = map_input(write_file(tmp_path / "a.csv", content))
    assert [document["id"] for document in documents] == ["1"]
    expected = {4: "id is missing", 5: "spreadsheet", 6: "text is missing"}
    assert [rejection.line for rejection in rejections] == list(expected)
    assert all(expected[rejection.line] in rejection.detail for rejection in rejections)


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({"id": "7", "case_id": "K", "text": ""}, ("7", "K", False)),
        ({"id": "7", "case_id": "12.000", "text": "a"}, ("7", None, False)),
        ({"case_id": "K", "text": ""}, (None, "K", True)),
    ],
)
def test_rejected_row_keeps_its_identity_and_flag(values, expected):
    row = RowMapper(LoadOptions()).map_row(Row("a.csv", 2, {**values, "private": "yes"}))
    assert row.error and row.private and (row.id, row.case_id, row.is_positional) == expected


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("a.csv", "Title\nref;body\n1;x\n", "the columns are 'ref', 'body'"),
        ("a.csv", "id,text,Text\n", "appears twice"),
        ("a.csv", 'id,text\n1,x\n2,"open\n3,y\n', "a.csv:3: "),
        ("a.csv", "id,text,private\n1,x,maybe\n", "a.csv:2: private='maybe'"),
        ("a.json", '[\n{"id": 1}]', "JSON array"),
        ("a.csv", "id,text\n1,café\n".encode("cp1252"), "--encoding"),
        ("a.jsonl", "x" * 1_001, "limit of 1000 characters"),
        ("a.parquet", "id,text\n", "invalid Parquet"),
    ],
)
def test_unreadable_table_names_the_cause(tmp_path, monkeypatch, name, content, expected_message):
    monkeypatch.setattr(readers, "MAX_ROW_CHARACTERS", 1_000)
    with pytest.raises(InvalidRequestError, match=expected_message):
        map_input(write_file(tmp_path / name, content))


def test_parquet_keeps_its_types(tmp_path):
    columns = {
        "ID": [7, 8],
        "text": ["a", "b"],
        "account": ["00123", None],
        "opened": [date(2024, 2, 1), None],
        "amount": [Decimal("12.50"), None],
        "risk": [0.5, float("nan")],
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "a.parquet")
    metadata = {"account": "00123", "opened": "2024-02-01", "amount": 12.5, "risk": 0.5}
    expected = [{"id": "7", "text": "a", "metadata": metadata}, {"id": "8", "text": "b"}]
    assert map_input(tmp_path / "a.parquet") == (expected, [])


def test_directory_holds_one_row_per_text_file(tmp_path):
    write_file(tmp_path / "2024/note.txt.gz", gzip.compress(b"wire"))
    write_file(tmp_path / "bad.txt", b"\xff")
    write_file(tmp_path / ".hidden", "x")
    documents, (rejection,) = map_input(tmp_path)
    assert documents == [{"id": "2024/note", "text": "wire"}] and rejection.id == "bad"


def test_directory_with_a_file_of_another_type_is_refused(tmp_path):
    write_file(tmp_path / "a.csv", "id,text\n1,a\n")
    assert get_structural_error(write_file(tmp_path / "b.xlsx", "PK").parent).file == f"{tmp_path}/b.xlsx"


@pytest.mark.parametrize(
    "text", ["-1234.5", "-1,234.50", "-1.234,50", "(1 234,5)", "-1.2345E+03", "$1'234.50-"]
)
def test_number_spellings(text):
    assert parse_number(text, None) == -1234.5


@pytest.mark.parametrize(
    "text", ["2024-02-13", "13.02.2024", "2/13/2024", "13 Feb 2024", "February 13, 2024"]
)
def test_date_spellings(text):
    assert parse_date(text, None) == date(2024, 2, 13)


def test_ambiguous_values_need_an_option():
    with pytest.raises(ValueError, match="--decimal-separator"):
        parse_number("1.234", None)
    with pytest.raises(ValueError, match="--date-order"):
        parse_date("01/02/2024", None)
    assert (parse_number("1.234", "comma"), parse_date("01/02/2024", "mdy")) == (1234, date(2024, 1, 2))


@pytest.mark.parametrize("row_id", ["=1+1", "+1", "-1", "@A1", "\t=1", " =1", "00123", "a;=1+1", "a\n=1"])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_report_holds_no_formula_and_no_number(row_id, delimiter):
    file = io.StringIO(newline="")
    RejectionReport(file).add_rejection(Rejection("a.csv", 2, row_id, "invalid_request", row_id))
    _, row = csv.reader(io.StringIO(file.getvalue(), newline=""), delimiter=delimiter)
    assert not any(cell.lstrip(' "').startswith(("=", "+", "-", "@", "0")) for cell in row)


@pytest.mark.parametrize(
    "names",
    [
        ("20240314183000", "20240315"),
        ("20240229", "202403"),
        ("2024-03-14T1830", "2024-03-14T19"),
        ("2024-3-9", "2024-3-10"),
        ("part-999", "part-1000"),
    ],
)
def test_files_are_read_in_the_order_of_their_numbers(tmp_path, names):
    for name in names:
        write_file(tmp_path / name / "a.csv", f"id,text\n1,{name}\n")
    assert tuple(each["text"] for each in map_input(tmp_path)[0]) == names


def test_deeply_nested_row_of_a_pipe_is_rejected_alone():
    site, value = MemorySite(), []
    for _ in range(20_000):
        value = [value]
    rows = [{"id": "ok", "text": "a"}, {"id": "deep", "text": "a", "field": value}]
    assert len(site.load_rows(*rows)) == 1 and list(site.documents) == ["ok"]


@pytest.mark.parametrize("text", ["2024-03-15-05:00", "2024-03-15 -03:30", "2024-03-15+05:00"])
def test_utc_offset_of_a_date_is_not_read_as_a_time(text):
    with pytest.raises(ValueError, match="UTC offset"):
        parse_date(text, None)


@pytest.mark.parametrize("time", ["-05.00.00", "-05:00:00", " - 05:00", "-05:17"])
def test_time_after_a_hyphen_is_read(time):
    assert parse_date(f"2024-03-15{time}", None).hour == 5


@pytest.mark.parametrize("day", ["15.03.2020", "15-Mar-20", "3/15/2020", "2020/03/15"])
def test_only_an_iso_date_can_end_in_an_offset(day):
    assert parse_date(f"{day}-10:30", None).isoformat() == "2020-03-15T10:30:00"
