"""A metadata number is stored with its exact value, or refused."""

import json
import random
from decimal import Decimal

import pytest

from tenbridge.client.batching import encode_json
from tenbridge.errors import InvalidRequestError
from tenbridge.gateway import parsing
from tenbridge.protocol.numbers import parse_exact_number

PARSERS = [
    lambda metadata: parsing.parse_document_body("a", b'{"text": "t", "metadata": %b}' % metadata),
    lambda metadata: parsing.parse_document_line(b'{"id": "a", "text": "t", "metadata": %b}' % metadata),
]


@pytest.mark.parametrize("parse", PARSERS)
@pytest.mark.parametrize("literal", ["99999999999999.99", "0.10000000000000001", "1e-400", "1.2345e-323"])
def test_number_that_would_change_is_refused_at_any_depth(parse, literal):
    with pytest.raises(InvalidRequestError, match=f"number='{literal}' would be stored as .*as a string"):
        parse(b'{"a": [{"b": %b}]}' % literal.encode())


@pytest.mark.parametrize("literal", ["1e999", "1e-99999999999999999999", "nan"])
def test_number_outside_the_range_is_refused(literal):
    with pytest.raises(ValueError, match="would be stored as"):
        parse_exact_number(literal)


@pytest.mark.parametrize(
    "literal",
    ["0.0", "0.1", "9000.000000000000000000", "1E+23", "0.30000000000000004", "6222020000123456789.00"],
)
def test_number_that_keeps_its_value_is_accepted(literal):
    assert Decimal(encode_json(parse_exact_number(literal)).decode()) == Decimal(literal)


def test_random_literals_are_kept_or_refused():
    generator = random.Random(1)
    for _ in range(5_000):
        digit_count = generator.randint(1, 20)
        literal = str(Decimal(generator.randrange(10**digit_count)).scaleb(generator.randint(-25, 10)))
        try:
            number = parse_exact_number(literal)
        except ValueError:
            assert digit_count > 15
        else:
            assert Decimal(encode_json(number).decode()) == Decimal(literal)


def test_sdk_sends_a_decimal_as_its_exact_string():
    assert json.loads(encode_json([Decimal("99999999999999.99")])) == ["99999999999999.99"]
