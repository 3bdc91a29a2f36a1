"""Dates, numbers, ids and flags as exports spell them."""

import pytest

from tests.loading.support import map_input, write_file


def map_value(directory, text, **settings):
    return map_input(write_file(directory / "a.csv", f'id,text,value\n1,a,"{text}"\n'), **settings)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("3/15/2024 14:30", "2024-03-15T14:30:00"),
        ("3/15/24 2:30 PM", "2024-03-15T14:30:00"),
        ("3/15/2024 12:05:09 AM", "2024-03-15T00:05:09"),
        ("15.03.2024 14:30:00", "2024-03-15T14:30:00"),
        ("15.03.2024, 14.30", "2024-03-15T14:30:00"),
        ("2024/3/15 9:30", "2024-03-15T09:30:00"),
        ("2024-03-15 14:30:00 UTC", "2024-03-15T14:30:00Z"),
        ("2024-03-15 14:30:00.1234567 +01:00", "2024-03-15T14:30:00.123456+01:00"),
        ("2024-03-15 02:30:00.000000 PM +01:00", "2024-03-15T14:30:00+01:00"),
        ("2024-03-15-14.30.00.000000", "2024-03-15T14:30:00"),
        ("2024-03-15 14.30", "2024-03-15T14:30:00"),
        ("20240315T143000Z", "2024-03-15T14:30:00Z"),
        ("Fri, 15 Mar 2024 14:30:00 -0500", "2024-03-15T14:30:00-05:00"),
        ("15-MAR-24 02.30.00.000000 PM", "2024-03-15T14:30:00"),
        ("15MAR2024:14:30:00", "2024-03-15T14:30:00"),
        ("15MAR2024", "2024-03-15"),
        ("15-Mar-24", "2024-03-15"),
        ("15-Mar-55", "1955-03-15"),
        ("Friday, March 15th, 2024", "2024-03-15"),
    ],
)
def test_date_spelling(tmp_path, text, expected):
    (document,), _ = map_value(tmp_path, text, date_columns=("value",))
    assert document["metadata"] == {"value": expected}


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("01/02/2024 14:30", "--date-order"),
        ("24-03-15", "--date-order"),
        ("3/15/2024 14:30 CST", "not a date"),
        ("3/15/2024 25:00", "invalid time"),
        ("3/15/2024 14:30 AM", "hour=14"),
        ("30.02.2024", "not a date"),
        ("45366", "not a date"),
    ],
)
def test_uncertain_date_is_rejected(tmp_path, text, expected_message):
    documents, (rejection,) = map_value(tmp_path, text, date_columns=("value",))
    assert documents == [] and expected_message in rejection.detail


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("EUR 12.50", 12.5),
        ("-1.234,50 CHF", -1234.5),
        ("(R$ 12,50)", -12.5),
        ("₹1,23,456.50", 123456.5),
        ("$ -", 0),
        ("-0.50", -0.5),
        ("-007.00", -7),
        ("6222020000123456789.00", 6222020000123456789),
    ],
)
def test_number_spelling(tmp_path, text, expected):
    (document,), _ = map_value(tmp_path, text, number_columns=("value",))
    assert document["metadata"] == {"value": expected}


@pytest.mark.parametrize("text", ["12 MIO", "12.50 DR", "12€50", "$12 $50", "EUR", "12 50", "9500\n12"])
def test_uncertain_number_is_rejected(tmp_path, text):
    documents, (rejection,) = map_value(tmp_path, text, number_columns=("value",))
    assert documents == [] and "not a number" in rejection.detail


@pytest.mark.parametrize(
    ("text", "expected"),
    [("NULL", None), ("\\N", None), ("#N/A", None), ("81.0", "81"), ("81.10", "81.10"), ("007", "007")],
)
def test_case_id_spelling(tmp_path, text, expected):
    (document,), _ = map_value(tmp_path, text, case_column="value")
    assert document.get("metadata", {}).get("case_id") == expected


@pytest.mark.parametrize("text", ["1E+15", "1,5E+15", "6.2e+18", "NULL"])
def test_rounded_or_null_id_is_rejected(tmp_path, text):
    documents, (rejection,) = map_value(tmp_path, text, id_column="value")
    assert documents == [] and rejection.detail.startswith("value")


def test_json_null_is_stored_as_metadata(tmp_path):
    path = write_file(
        tmp_path / "a.jsonl", '{"id":1,"text":"a","closed":null,"metadata":null,"case_id":null}'
    )
    assert map_input(path) == ([{"id": "1", "text": "a", "metadata": {"closed": None}}], [])


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ("", None),
        (',"private":null', None),
        (',"private":""', None),
        (',"private":false', False),
        (',"private":true,"kind":"private"', True),
    ],
)
def test_private_flag_is_true_false_or_absent(tmp_path, fields, expected):
    (document,), _ = map_input(write_file(tmp_path / "a.jsonl", f'{{"id":1,"text":"a"{fields}}}'))
    assert document.get("private") is expected


@pytest.mark.parametrize(
    ("value", "settings"),
    [("99999999999999.99", {}), ('[{"a": 1e999}]', {}), ('"99999999999999.99"', {"number_columns": ("a",)})],
)
def test_number_that_a_double_would_round_rejects_its_row_if_it_is_stored(tmp_path, value, settings):
    path = write_file(tmp_path / "a.jsonl", f'{{"id": 1, "text": "a", "a": {value}, "b": 0.1}}')
    documents, (rejection,) = map_input(path, **settings)
    assert documents == [] and "more digits than a double" in rejection.detail
    assert map_input(path, metadata_columns=("b",))[0][0]["metadata"] == {"b": 0.1}


def test_date_option_converts_integers_lists_and_nested_fields(tmp_path):
    line = '{"id":1,"text":"a","a":20240315,"b":["15.03.2024"],"metadata":{"C":"15MAR2024"}}'
    (document,), _ = map_input(write_file(tmp_path / "a.jsonl", line), date_columns=("a", "b", "c"))
    assert document["metadata"] == {"a": "2024-03-15", "b": ["2024-03-15"], "C": "2024-03-15"}
