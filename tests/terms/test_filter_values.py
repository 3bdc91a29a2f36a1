"""Numbers of any precision, date spellings, and filters that nothing can match."""

import operator
import random
import tracemalloc
from decimal import Decimal

import pytest

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.protocol.api import SearchRequest
from tenbridge.terms.filters import create_selection
from tenbridge.terms.release import restrict_selection

COMPARISONS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}


def compile_condition(condition):
    return create_selection(SearchRequest("query", filter={"field": condition}))


@pytest.mark.parametrize(
    ("value", "condition", "expected"),
    [
        (1768900000000000001, {"gt": 1768900000000000000}, True),
        (1768900000000000001, {"gte": 1768900000000000002}, False),
        (-(10**37) - 1, {"lt": -(10**37)}, True),
        (10**18, 1e18, True),
        (1e18, 10**18, True),
        ([10**20 + 1, 10**20 + 9], {"gt": 10**20 + 1, "lt": 10**20 + 9}, False),
        ("2024-03-31 10:30:00 UTC", "2024-03-31T10:30:00Z", True),
        ("2024-03-31 10:30:00.000 GMT", "2024-03-31T10:30:00Z", True),
        ("2024-03-31 10:30:00 +01:00", "2024-03-31T09:30:00Z", True),
        ("2024-03-31 10:30 UTC-0230", "2024-03-31T13:00:00Z", True),
        ("20240331T103000Z", "2024-03-31T10:30:00Z", True),
        ("20240331T1030+01", {"gte": "2024-03-31", "lt": "2024-03-31T10:00"}, True),
        ("20240331", "2024-03-31", False),
        ("20240331 1030", "2024-03-31", False),
        ("2024-03-31 10:30:00 CET", "2024-03-31", False),
        ("9000.00", "9000", False),
        (False, None, False),
        (False, True, False),
    ],
)
def test_condition_matches_value(shard, value, condition, expected):
    shard.put_text(metadata={"field": value})
    assert bool(shard.find_ids(*compile_condition(condition).clauses)) == expected


def test_bounds_and_equality_agree_with_decimal_arithmetic(shard):
    generator = random.Random(3)
    centers = [0, 10**14, 2**53, 2**63, 2**64, 10**20, 40702810400000012345, 10**37]
    offsets = [-1000, -999, -10, -1, 0, 1, 2, 10, 999, 1000, 1001]
    numbers = [center + offset for center in centers for offset in offsets]
    numbers += [0.3, 0.1 + 0.2, 0.05, 1.5, 5e-324, 1e20, 1.7976931348623157e308, 99999999999999.98]
    numbers = sorted([*numbers, *(-number for number in numbers)])
    for index, number in enumerate(numbers):
        shard.put_text(metadata={"field": number}, document_id=str(index))
    shard.run_jobs()
    decimals = {str(index): Decimal(repr(number)) for index, number in enumerate(numbers)}
    for index, number in enumerate(numbers):
        expected = {key for key, value in decimals.items() if value == Decimal(repr(number))}
        assert shard.find_ids(*compile_condition(number).clauses) == expected
        for _ in range(20):
            names = generator.sample(sorted(COMPARISONS), generator.randint(1, 4))
            bounds = {name: generator.choice(numbers[index : index + 15]) for name in names}
            expected = {
                key
                for key, value in decimals.items()
                if all(COMPARISONS[name](value, Decimal(repr(bound))) for name, bound in bounds.items())
            }
            try:
                assert shard.find_ids(*compile_condition(bounds).clauses) == expected, bounds
            except InvalidRequestError:
                lower_bound = max(bound for name, bound in bounds.items() if name.startswith("g"))
                upper_bound = min(bound for name, bound in bounds.items() if name.startswith("l"))
                assert not expected and lower_bound >= upper_bound, bounds


def test_bound_with_many_digits_stays_within_its_released_field():
    selection = compile_condition({"gt": 10**30 + 1, "lt": 10**31 - 1})
    assert restrict_selection(selection, frozenset({"field"})) == selection
    assert restrict_selection(selection, frozenset({"other"})) != selection


@pytest.mark.parametrize(
    "condition",
    [
        [],
        {"in": []},
        {"gt": 5, "lt": 5},
        {"gte": 10000, "lte": 9000},
        {"gte": 2**70 + 1, "lte": 2**70},
        {"gte": "2024-04-01", "lte": "2024-03-31"},
        {"gt": "2024-03-31", "lt": "2024-04-01"},
    ],
)
def test_condition_that_nothing_can_match_is_refused(condition):
    with pytest.raises(InvalidRequestError, match=r"filter\.field=.*nothing can match"):
        compile_condition(condition)


def test_integer_above_the_digit_limit_is_refused():
    assert compile_condition({"gt": 10**100 - 1}).clauses
    with pytest.raises(LimitExceededError, match="100 digits"):
        compile_condition({"gt": 10**100})


def test_list_of_values_is_encoded_without_an_object_per_key(request):
    values = [10**99 + index for index in range(500)]
    tracemalloc.start()
    request.addfinalizer(tracemalloc.stop)
    (clause,) = compile_condition(2 * values).clauses
    assert tracemalloc.get_traced_memory()[1] < 3 * len(str(2 * values))
    assert (clause,) == compile_condition(values[::-1]).clauses
