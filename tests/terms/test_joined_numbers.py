"""Numbers that a document joins to a bank code, a calling code, an extension or another number."""

import pytest

from tests.terms.support import TermShard
from tests.terms.test_matcher import search_selection
from tests.terms.test_readings import HIT, MISS, POSSIBLE, check_identifier, classify_term

IPV6_ADDRESS = "2001:db8::8a2e:370:7334"


@pytest.mark.parametrize(
    ("identifier", "spelling", "expected"),
    [
        ("31926819", "60161331926819", POSSIBLE),
        ("31926819", "ACC60161331926819", POSSIBLE),
        ("0532013000", "370400440532013000", POSSIBLE),
        ("532013000", "370400440532013000", POSSIBLE),
        ("123456789012", "021000021123456789012", POSSIBLE),
        ("31926819", "60161331926810", MISS),
        ("1926819", "60161331926819", MISS),
        ("12345678", "9912345678", MISS),
        ("123456789", "062000123456789", POSSIBLE),
        ("56789113", "4417123456789113", MISS),
        ("456789113", "4417123456789113", MISS),
        ("8123 4567", "6581234567", POSSIBLE),
        ("20 12 34 56", "4520123456", POSSIBLE),
        ("611 1234", "+3546111234", POSSIBLE),
        ("611 1234", "003546111234", POSSIBLE),
        ("611 1234", "3546111234", POSSIBLE),
        ("611 1235", "+3546111234", MISS),
        ("+44 7700 900123", "+44 7700 900123x12", HIT),
        ("+44 7700 900123", "07700900123ext4", HIT),
        ("07700 900123", "+44 7700 900123X12", HIT),
        ("07700 900123", "+447700900123x12", HIT),
        ("202-555-0179", "(202) 555-0179x4711", HIT),
        ("+44 7700 900124", "+44 7700 900123x12", MISS),
        ("+44 7700 900123x12", "+44 7700 900123", POSSIBLE),
    ],
)
def test_joined_number_is_a_hit_or_a_possible_match(identifier, spelling, expected):
    check_identifier(identifier, spelling, expected)


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("$500", "a transfer of 9 500", POSSIBLE),
        ("$500", "a transfer of 9 500,00 EUR", POSSIBLE),
        ("500 EUR", "invoice 9 500 EUR", POSSIBLE),
        ("$500.25", "a transfer of 19 500,25", POSSIBLE),
        ("750.25", "03/15 CHECK 101 750.25", HIT),
        ("$500", "CHECK 101 500.00", HIT),
        ("account 31926819 101 750.25", "account 31926819 101 750.25", HIT),
        ("2024 15 750,25", "2024 15 750,25", HIT),
        ("4417 123 500.00 EUR", "4417 123 500.00 EUR", HIT),
        ("4417 123 500 EUR", "4417 123 500 EUR", HIT),
        ("$500", "Mar 15 500", HIT),
        ("$500", "Mar 15 500.00", HIT),
        ("$500", "15.03.2024 500.00", HIT),
        ("$500", "item 9\t500.00", HIT),
        ("$500", "item 9 $500", HIT),
    ],
)
def test_last_group_of_a_spaced_amount_is_only_a_possible_match(term, text, expected):
    assert classify_term(term, text) == expected


@pytest.mark.parametrize(
    ("term", "value", "is_match"),
    [
        (IPV6_ADDRESS, IPV6_ADDRESS, True),
        (IPV6_ADDRESS, "2001:0DB8:0000:0000:0000:8A2E:0370:7334", True),
        ("2001:db8:0:0:0:8a2e:370:7334", f"login from [{IPV6_ADDRESS}]:443", True),
        (IPV6_ADDRESS, f"ip:{IPV6_ADDRESS}: denied", True),
        ("fe80::1", "fe80::1%eth0", True),
        ("::ffff:abcd", "::FFFF:ABCD", True),
        (IPV6_ADDRESS, "2001:db8::8a2e:370:7335", False),
        (IPV6_ADDRESS, "2001:db8::8a2e:370:7334z", False),
        ("db8::8a2e:370:7334", IPV6_ADDRESS, False),
        ("2001:db8::8a2e:370", IPV6_ADDRESS, False),
    ],
)
def test_ipv6_address_is_found_in_metadata_in_any_spelling(tmp_path, term, value, is_match):
    shard = TermShard(tmp_path)
    shard.put_text("a note", {"address": value})
    assert search_selection(shard, terms=[term]) == (is_match, set())
    if is_match:
        assert classify_term(term, value) == HIT


@pytest.mark.parametrize(
    ("value", "identifier", "is_match"),
    [
        ("0.123456", "123456", False),
        ("0,87341298", "87341298", False),
        ("2024/03/15", "20240315", False),
        ("15.03.2024 10:30:00", "15032024", False),
        ("20240315", "20240315", True),
        ("2024/03/15/0001", "202403150001", True),
        ("20.03.15", "200315", True),
        ("12.345678", "12345678", True),
    ],
)
def test_date_or_fraction_in_metadata_holds_no_identifier(tmp_path, value, identifier, is_match):
    shard = TermShard(tmp_path)
    shard.put_text("a note", {"value": value})
    assert search_selection(shard, terms=[identifier])[0] == is_match
