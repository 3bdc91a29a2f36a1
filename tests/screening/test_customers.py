"""How `tenbridge screen` reads a row, and divides the rows into searches."""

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
        Customer(1, "Maria Rossi", ("12345678", "4417 1234"), ()),
        Customer(2, "Nan", (), ()),
        Customer(3, None, (), ()),
    ]


def test_a_value_that_cannot_be_searched_is_a_problem_of_its_row():
    (customer,) = read_values({"first": "a " * 40, "iban": {"number": 1}, "card": 4.4171234567891e18})
    assert (customer.name, customer.identifiers, len(customer.problems)) == (None, (), 3)


def test_each_distinct_value_is_in_one_search_within_the_limits():
    names = [f"محمد الرشيد {'ابتث'[index % 4] * (1 + index // 4)}" for index in range(100)]
    batches = create_batches(read_values(*[{"first": name, "iban": 10**9 + len(name)} for name in names * 2]))
    assert [name for batch in batches for name in batch.names] == names
    assert [len(batch.identifiers) for batch in batches[:2]] == [25, 0]
    assert len(batches) > 2 and all(encode_names(batch.names) for batch in batches)


def test_row_ranges():
    assert format_row_ranges([1, 2, 3, 7]) == "1-3, 7"
    assert format_row_ranges(range(1, 20, 2)) == "1, 3, 5, 7, 9, ..."
