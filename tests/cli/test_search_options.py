import pytest

from tenbridge.cli.search_options import parse_filter
from tenbridge.errors import InvalidRequestError


def test_bounds_combine_and_values_are_alternatives():
    assert parse_filter(["amount>=5", "amount < 9", "kind=a=b", "kind=c"], []) == {
        "amount": {"gte": 5, "lt": 9},
        "kind": {"in": ["a=b", "c"]},
    }


@pytest.mark.parametrize("condition", ["amount==5", "amount=>5", "amount=<5", "amount<>5", "amount>="])
def test_unknown_operator_or_missing_value_is_refused(condition):
    with pytest.raises(InvalidRequestError, match="expected FIELD=VALUE"):
        parse_filter([condition], [])


def test_quoted_value_may_start_with_an_operator_character():
    assert parse_filter(['owner="<none>"'], []) == {"owner": {"in": ["<none>"]}}


def test_repeated_bound_is_refused():
    with pytest.raises(InvalidRequestError, match="already has a >= bound"):
        parse_filter(["amount>=9", "amount>=5"], [])


def test_whole_decimal_keeps_all_its_digits():
    assert parse_filter(["acct>=6222020000123456789.00"], []) == {"acct": {"gte": 6222020000123456789}}


def test_site_condition_only_narrows_the_listed_sites():
    assert parse_filter([], ["a", "b"]) == {"site": {"in": ["a", "b"]}}
    assert parse_filter(["site=b"], ["a", "b"]) == {"site": {"in": ["b"]}}
    with pytest.raises(InvalidRequestError, match="site=c is outside"):
        parse_filter(["site=a", "site=c"], ["a", "b"])
