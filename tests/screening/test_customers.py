"""How `tenbridge screen` reads a row, and divides the rows into searches."""

import pytest

from tenbridge.loading.rows import Row
from tenbridge.screening.customers import Customer, create_batches, read_customers
from tenbridge.screening.report import format_row_ranges
from tenbridge.terms.names import encode_names


def read_values(*values):
    return read_customers([Row("file", 1, each) for each in values], ["first", "last"], ["iban", "card"])


def test_columns_join_to_a_name_and_placeholders_are_empty():
    assert read_values(
        {"first": " Maria", "last": "Rossi", "iban": 12345678.0, "card": ["4417 1234", "NULL"]},
        {"first": "Nan"},
        {"first": "N/A", "iban": "-"},
    ) == [
        Customer(1, ("Maria Rossi",), ("12345678", "4417 1234"), ()),
        Customer(2, ("Nan",), (), ()),
        Customer(3, (), (), ("it has no name or identifier",)),
    ]


def test_a_row_that_names_a_field_differently_is_a_problem():
    rows = [
        {"last": "Rossi", "iban": "11223344"},
        {"company": "Nordvik", "iban": "55667788"},
        {"last": "Meier", "account": "99887766"},
        {"last": "Weber", "note": "new"},
    ]
    assert [len(each.problems) for each in read_values(*rows)] == [0, 1, 1, 0]


@pytest.mark.parametrize("cell", [["Maria Rossi", "Paul Meier"], "Maria Rossi 12345", "12345 Maria Rossi"])
def test_a_name_is_also_searched_without_what_shares_its_cell(cell):
    assert "Maria Rossi" in read_values({"last": cell})[0].names


def test_a_value_that_cannot_be_searched_is_a_problem_of_its_row():
    (customer,) = read_values({"first": "a " * 40, "iban": {"number": 1}, "card": 4.4171234567891e18})
    assert (customer.names, customer.identifiers, len(customer.problems)) == ((), (), 3)


@pytest.mark.parametrize(
    "placeholder", ["NULL", "N/A", "\\N", "None", "nan", "(null)", "<NA>", "n.a.", "FNU"]
)
def test_a_name_is_searched_with_and_without_its_placeholders(placeholder):
    rows = {"first": placeholder, "last": "Nordvik Ltd"}, {"last": f"{placeholder} Nordvik Ltd"}
    assert [each.names for each in read_values(*rows)] == [("Nordvik Ltd", f"{placeholder} Nordvik Ltd")] * 2


@pytest.mark.parametrize(
    "name",
    [
        "Maria & Paul Rossi",
        "Li Na",
        "Nat Blank",
        "José Ñúñez",
        "Ørsted A/S",
        "L\u2019Écuyer",
        "D\u00b4Avila",
        "Studio 54",
        "Łukasz Dvořák",
    ],
)
def test_an_ordinary_name_has_one_reading(name):
    assert read_values({"last": name}) == [Customer(1, (name,), (), ())]


@pytest.mark.parametrize(
    ("column", "cell"),
    [
        *[("last", each) for each in ("#REF!", "#N/A", "#NAME?", "#BEZUG!", "#¡REF!", "Err:502", "#####")],
        *[("last", each) for each in ("M?ller", "M\ufffdller", "MÃ¼ller")],
        *[("last", "Müller Groß".encode().decode(each)) for each in ("latin-1", "mac_roman", "cp850")],
        *[
            ("last", each)
            for each in ("M&uuml;ller", "M&#252;ller", "Rossi_x000D_", "M\\u00fcller", "M%C3%BCller")
        ],
        *[("card", each) for each in ("#N/A", "#VALUE!", "4.41712E15", "4417123456789110", "12345678; 123")],
        *[("card", each) for each in ("441712******9113", "4417 12XX XXXX 9113", "441712...9113")],
    ],
)
def test_a_damaged_cell_is_a_problem_of_its_row(column, cell):
    (customer,) = read_values({"first": "Maria", column: cell})
    assert len(customer.problems) == 1


def test_a_long_number_may_end_in_zero_if_it_has_a_check_digit_or_its_column_is_text():
    customers = read_values(
        {"card": "4111111111111020", "iban": "4417123456789110"}, {"iban": "4417123456789113"}
    )
    assert [each.problems for each in customers] == [(), ()]


@pytest.mark.parametrize("cell", ["1234567\n7654321", "1234567 / 7654321", "7654321 2024", "12 7654321"])
def test_each_number_of_an_ambiguous_cell_is_searched(cell):
    (customer,) = read_values({"iban": cell})
    assert {cell, "7654321"} <= set(customer.identifiers)


@pytest.mark.parametrize("cell", ["+44 7700 900123", "GB29 NWBK 6016 1331 9268 19", "12345678; 87654321"])
def test_an_unambiguous_cell_has_one_reading(cell):
    assert read_values({"iban": cell}) == [Customer(1, (), (cell,), ())]


def test_each_distinct_value_is_in_one_search_within_the_limits():
    names = [f"محمد الرشيد {'ابتث'[index % 4] * (1 + index // 4)}" for index in range(100)]
    batches = create_batches(read_values(*[{"first": name, "iban": 10**9 + len(name)} for name in names * 2]))
    assert [name for batch in batches for name in batch.names] == names
    assert [len(batch.identifiers) for batch in batches[:2]] == [25, 0]
    assert len(batches) > 2 and all(encode_names(batch.names) for batch in batches)


def test_row_ranges():
    assert format_row_ranges([1, 2, 3, 7]) == "1-3, 7"
    assert format_row_ranges(range(1, 20, 2)) == "1, 3, 5, 7, 9, ..."
