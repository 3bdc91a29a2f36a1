"""A certain reading gives a hit, and an uncertain one only a possible match. All values are invented."""

# ruff: noqa: RUF001

import datetime
from itertools import permutations, product

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.limits import MAX_QUERY_BYTES
from tenbridge.protocol.search import is_single_key
from tenbridge.terms.text import (
    contains_phrases,
    find_identifiers,
    hash_possible_term,
    hash_term,
    list_required_keys,
)
from tests.terms.support import has_keys, matches_query, matches_term
from tests.terms.test_text_properties import mixed_texts

HIT, POSSIBLE, MISS = "hit", "possible", "miss"


def classify_query(query, text):
    if matches_query(query, text):
        return HIT
    return POSSIBLE if has_keys(text, [find_identifiers(query).possible_hashes]) else MISS


def matches_possible_term(term, text):
    terms = [hash_possible_term(term) or hash_term(term)]
    return has_keys(text, list_required_keys(terms)) and (
        is_single_key(terms[0]) or contains_phrases(text, terms)
    )


def classify_term(term, text):
    if matches_term(term, text):
        assert matches_possible_term(term, text)
        return HIT
    return POSSIBLE if matches_possible_term(term, text) else MISS


def check_identifier(identifier, spelling, expected):
    text = f"the customer used {spelling} twice"
    assert classify_query(f"calls from {identifier} today", text) == expected, (identifier, spelling)
    assert classify_term(identifier, text) == expected, (identifier, spelling)
    assert classify_term(f"used {identifier} twice", text) == expected, (identifier, spelling)


def list_phone_spellings(prefix, code, area, subscriber):
    templates = [
        *["{0}{1}{2}{3}", "{0}{1} {2} {3}", "{0}{1}{2} {3}", "{0}{1}-{2}-{3}", "{0} {1} {2} {3}"],
        *["{0}{1} ({2}) {3}", "{0}{1}({2}){3}", "({0}{1}) {2} {3}", "({0}{1}) ({2}) {3}", "{0}{1} {2}/{3}"],
        *["{0}{1} (0){2} {3}", "{0}{1} (0) {2} {3}", "{0}{1} (0{2}) {3}", "{0}{1}0{2}{3}", "{0}{1}0{2} {3}"],
    ]
    subscribers = [subscriber, f"{subscriber[:4]} {subscriber[4:]}"]
    return [template.format(prefix, code, area, each) for template in templates for each in subscribers]


@pytest.mark.parametrize(
    ("code", "area", "subscriber"),
    [("44", "20", "79460123"), ("49", "30", "12345678"), ("39", "6", "69884857"), ("353", "1", "2345678")],
)
def test_spellings_of_a_phone_number_find_each_other_and_no_other_number(code, area, subscriber):
    plus, prefixed = (list_phone_spellings(prefix, code, area, subscriber) for prefix in ("+", "00"))
    domestic = [f"0{area}{subscriber}", f"0{area} {subscriber}", f"(0{area}) {subscriber}"]
    spellings = plus + prefixed + domestic
    for query, text in product(spellings, spellings):
        expected = {HIT} if query in plus or query == text else {HIT, POSSIBLE}
        assert classify_query(query, text) in expected, (query, text)
        assert classify_term(query, text) in expected, (query, text)
    others = [
        *list_phone_spellings("+", code, area.replace(area[0], "8", 1), subscriber),
        *list_phone_spellings("+", code, area, subscriber[:4] + "9" * (len(subscriber) - 4)),
        f"account {subscriber}",
    ]
    for query, text in product(spellings, others):
        assert not matches_query(query, text) and not matches_term(query, text), (query, text)


@pytest.mark.parametrize(
    ("identifier", "spelling", "expected"),
    [
        ("2025550179", "0012025550179", POSSIBLE),
        ("(202) 555-0179", "0012025550179", POSSIBLE),
        ("07700900123", "0044 7700 900123", POSSIBLE),
        ("8 916 555-01-78", "0079165550178", POSSIBLE),
        ("0044 7700 900123", "+447700900123", POSSIBLE),
        ("447700900123", "07700 900123", POSSIBLE),
        ("+34 612 345 678", "612345678", POSSIBLE),
        ("612 345 678", "+34612345678", POSSIBLE),
        ("07700900123", "7700900123", POSSIBLE),
        ("7700900123", "07700 900123", POSSIBLE),
        ("07700 900123", "447700900123", POSSIBLE),
        ("(202) 555-0179", "12025550179", POSSIBLE),
        ("8 916 555-01-78", "79165550178", POSSIBLE),
        ("612 345 678", "34612345678", POSSIBLE),
        ("34612345678", "612 345 678", POSSIBLE),
        ("447700900123", "497700900123", MISS),
        ("030 12345678", "040 12345678", MISS),
        ("+39 06 6988 4857", "390669884857", HIT),
        ("+36 1 234 5678", "0612345678", HIT),
        ("06 1 234 5678", "+3612345678", HIT),
        ("+31 6 12345678", "+36 1 234 5678", MISS),
        ("+44 7700 900123", "+337700900123", MISS),
        ("+49 (0)30 12345678", "+49 40 12345678", MISS),
        ("0044 (20) 7946 0123", "+44 (20) 7946 9999", MISS),
        ("+49301234 5678", "+49 30 1234 9999", MISS),
        ("07700900123", "00447700900124", MISS),
    ],
)
def test_phone_number(identifier, spelling, expected):
    check_identifier(identifier, spelling, expected)


@pytest.mark.parametrize(
    ("query", "text", "expected"),
    [
        ("+44 20 79460123 55779911", "020 7946 0123", HIT),
        ("+44 20 79460123 55779911", "55779911", HIT),
        ("+44 20 79460123 55779911", "+44 28 79460123", POSSIBLE),
        ("+447700900123/447700900124", "07700 900123", HIT),
        ("0012345678 87654321", "0012345678", HIT),
        ("0012345678 87654321", "87654321", HIT),
        ("+500 4417 1234 5678 9113", "4417123456789113", HIT),
        ("004477 55900124", "55900124", POSSIBLE),
    ],
)
def test_phone_number_beside_another_number(query, text, expected):
    assert classify_query(query, text) == expected


@pytest.mark.parametrize(
    ("iban", "accounts"),
    [
        ("GB29 NWBK 6016 1331 9268 19", ["31926819", "60-16-13 31926819", "60161331926819"]),
        ("DE89 3704 0044 0532 0130 00", ["0532013000", "532013000", "370400440532013000"]),
        ("NL91 ABNA 0417 1643 00", ["0417164300", "41.71.64.300"]),
        ("FR14 2004 1010 0505 0001 3M02 606", ["0500013M026"]),
        ("BE68 5390 0754 7034", ["539-0075470-34", "0075470"]),
        ("ES91 2100 0418 4502 0005 1332", ["0200051332", "2100 0418 45 0200051332"]),
        ("IT60 X054 2811 1010 0000 0123 456", ["000000123456", "123456"]),
        ("CH93 0076 2011 6238 5295 7", ["11623852957"]),
        ("AT61 1904 3002 3457 3201", ["234573201"]),
    ],
)
def test_account_number_finds_its_iban_and_may_be_the_account_of_an_iban(iban, accounts):
    for spelling, account in product([iban, iban.replace(" ", "")], accounts):
        check_identifier(account, spelling, HIT)
        check_identifier(spelling, account, POSSIBLE)


@pytest.mark.parametrize(
    ("identifier", "spelling", "expected"),
    [
        ("31926819", "GB29NWBK60163192681913", MISS),
        ("37040044", "DE89370400440532013000", MISS),
        ("ACC161803398874", "161803398874", POSSIBLE),
        ("ACC161803398874", "CRD161803398874", POSSIBLE),
        ("ACC161803398874", "161803398875", MISS),
        ("161803398874X", "1618 0339 8874", POSSIBLE),
        ("No1618 0339 8874", "161803398874", POSSIBLE),
        ("ACC-00481516", "00481516", POSSIBLE),
        ("NL123456789B01", "123456789", POSSIBLE),
        ("0532013000", "532013000", POSSIBLE),
        ("4f654321e89b12d3", "654321", MISS),
        ("161803398874-01", "161803398874", POSSIBLE),
        ("19-2000145399", "CZ6508000000192000145399", POSSIBLE),
        ("20240315-0001", "20240315-0002", MISS),
    ],
)
def test_number_inside_a_longer_identifier(identifier, spelling, expected):
    check_identifier(identifier, spelling, expected)


@pytest.mark.parametrize("number", ["481516", "532013000", "161803398874"])
def test_paddings_of_a_number_are_possible_matches(number):
    paddings = [number, f"0{number}", f"00{number}", f"00000{number}"]
    for query, text in permutations(paddings, 2):
        check_identifier(query, text, POSSIBLE)
        check_identifier(f"ACC{query}", f"ACC{text}", POSSIBLE)
        check_identifier(query, f"{text[:-3]} {text[-3:]}", POSSIBLE)
        check_identifier(query, text + "0", MISS)


@pytest.mark.parametrize(
    ("identifier", "spelling", "expected"),
    [
        ("00004815", "004815", POSSIBLE),
        ("00002024", "2024", MISS),
        ("1022024", "01.02.2024", MISS),
        ("5678901", "1234 0567 8901", MISS),
    ],
)
def test_only_padding_zeros_are_ignored(identifier, spelling, expected):
    check_identifier(identifier, spelling, expected)


def test_term_with_a_bank_code_may_match_its_account_number():
    assert classify_term("60-16-13 31926819", "sort code 60-16-13, account number 31926819") == POSSIBLE


@pytest.mark.parametrize(("account", "expected"), [("31926819", POSSIBLE), ("31926818", MISS)])
def test_iban_may_match_its_account_number_apart_from_the_bank_code(account, expected):
    text = f"sort code 60-16-13, account number {account}"
    assert classify_query("GB29NWBK60161331926819", text) == expected
    assert classify_term("GB29NWBK60161331926819", text) == expected


@pytest.mark.parametrize("identifier", ["161803398874EUR", "USD161803398874"])
def test_number_with_an_attached_currency_finds_the_number(identifier):
    assert classify_query(identifier, "account 161803398874") == HIT
    assert classify_term(identifier, "account 161803398874") == POSSIBLE


DATE_SPELLINGS = [
    *[
        "2026-03-04",
        "2026/3/4",
        "04.03.2026",
        "4.3.2026",
        "4 March 2026",
        "4th of March, 2026",
        "04-Mar-2026",
    ],
    *["March 4, 2026", "Mar. 4th 2026", "04MAR2026", "2026-Mar-04", "4. März 2026", "4 de marzo de 2026"],
    *["2026年3月4日", "2026년 3월 4일", "4. 3. 2026", "2026. 03. 04."],
]


@pytest.mark.parametrize("term", DATE_SPELLINGS)
def test_spellings_of_a_date_find_each_other(term):
    for spelling in DATE_SPELLINGS:
        assert classify_term(term, f"paid on {spelling} twice") == HIT, spelling
        assert classify_term(f"on {term} twice", f"paid on {spelling} twice") == HIT, spelling
    assert classify_term(term, "at 2026-03-04T09:41:07Z") == HIT
    for spelling in ["3/4/2026", "4/3/26", "4.3.26", "04-Mar-26", "4 марта 2026"]:
        assert classify_term(term, f"paid on {spelling} twice") == POSSIBLE, spelling
        assert classify_term(spelling, f"paid on {term} twice") == POSSIBLE, spelling
    for other in ["2026-04-03", "03.04.2026", "3 April 2026", "14 March 2026", "4 March 2025", "4 May 2026"]:
        assert classify_term(term, f"paid on {other} twice") == MISS, other


@given(st.dates(datetime.date(1900, 1, 1), datetime.date(2099, 12, 30)), st.data())
def test_date_finds_only_its_own_day(date, data):
    formats = st.sampled_from(["%Y-%m-%d", "%d.%m.%Y", "%d %B %Y", "%b %d, %Y", "%d%b%Y"])
    term, text_format = date.strftime(data.draw(formats)), data.draw(formats)
    assert classify_term(term, date.strftime(text_format)) == HIT
    assert classify_term(term, (date + datetime.timedelta(1)).strftime(text_format)) == MISS


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("2023-08-17", "Login at 2023-08-17T09:41:07Z from a new device", HIT),
        ("2023-08-17", "2023-08-17T094107+0200", HIT),
        ("2023-08-17 09:41:07", "2023-08-17T09:41:07Z", HIT),
        ("2023-08-17T09:41:07Z", "2023-08-17 09:41:07", HIT),
        ("09:41", "2023-08-17T09:41:07.123Z", HIT),
        ("2023-08-17T09:41:07Z", "2023-08-17T09:41:08Z", MISS),
        ("2023-08-18", "2023-08-17T09:41:07Z", MISS),
        ("2026-03-25", "03/25/2026", HIT),
        ("2026-03-25", "25/03/2026", HIT),
        ("2023-08-17", "Thu Aug 17 09:41:07 2023", POSSIBLE),
        ("Aug 17 09:41:07 2023", "Thu Aug 17 09:41:07 2023", HIT),
        ("Aug 17 09:41:07 2023", "Thu Aug 17 10:00:00 2023", POSSIBLE),
        ("4 March 2026", "20260304", POSSIBLE),
        ("2000-03-15", "on March 15 2000 EUR left", MISS),
        ("2026-03-30", "at 10:30 March 2026", POSSIBLE),
    ],
)
def test_date(term, text, expected):
    assert classify_term(term, text) == expected


def test_date_is_no_account_number():
    assert classify_query("20260304", "4 March 2026") == MISS


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("€250,000", "On March 15 250 000 EUR left the account", POSSIBLE),
        ("250000 EUR", "On March 15 250 000 EUR left the account", POSSIBLE),
        ("€250,000.50", "On March 15 250 000,50 EUR left the account", POSSIBLE),
        ("$100 000", "paid $100 000 120 days late", POSSIBLE),
        ("$50,000", "paid $50 000 120 days late", POSSIBLE),
        ("$1250", "paid $1 250 120 days late", POSSIBLE),
        ("EUR 50,000", "paid EUR50 000 120 days late", POSSIBLE),
        ("€750", "paid 750 120 EUR", POSSIBLE),
        ("$100 000", "paid $100 000 000", MISS),
        ("$500", "paid $500 000 or $9,500 or $500,120", MISS),
        ("€250,000", "1.250.000 EUR or 250,000,120 EUR", MISS),
        ("€250,000.00", "On March 15 250 000,50 EUR left the account", MISS),
        ("1250", "paid $1 250 120", MISS),
    ],
)
def test_groups_of_a_spaced_amount(term, text, expected):
    assert classify_term(term, text) == expected


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("علی کریمی", "علي كريمي"),
        ("کریمی", "ﮐﺮﯾﻤﯽ"),
        ("ガトウ", "カ゛トウ"),
        ("ﾊﾟﾝ", "ハ゜ン"),
        ("O'Dwyer", "ODWYER"),
        ("Sean O’Dwyer's", "SEAN ODWYER'S"),
        ("Sa'id", "SAID"),
        ("Nordvik SA", "Nordvik S.A."),
        ("Nordvik AS", "Nordvik A/S"),
        ("Rossi SpA paid", "Rossi S.p.A. paid"),
        ("حسن زاده", "حسن\u200cزاده"),
        ("حسنزاده", "حسن\u200cزاده"),
    ],
)
def test_spellings_of_a_name_find_each_other(first, second):
    assert classify_term(first, f"about {second} noted") == HIT
    assert classify_term(second, f"about {first} noted") == HIT


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("カトウ", "カ゛トウ", MISS),
        ("ハン", "ハ゜ン", MISS),
        ("well", "we'll", MISS),
        ("we'll", "well", MISS),
        ("dune", "d'une", MISS),
        ("SA", "U.S.A.", MISS),
        ("U.S.", "contact us", POSSIBLE),
        ("l'iban 1234 5678", "l'iban 12345678", HIT),
    ],
)
def test_name(term, text, expected):
    assert classify_term(term, text) == expected


@pytest.mark.parametrize("term", ["Maria Lopez", "ann.lee@example.com", "54321", "500"])
def test_term_without_an_uncertain_reading_has_no_possible_term(term):
    assert hash_possible_term(term) == ()


@given(mixed_texts, mixed_texts, mixed_texts)
def test_possible_term_matches_whatever_the_term_matches(prefix, term, suffix):
    text = prefix + term + suffix
    assert not (hash_term(term) and matches_term(term, text)) or matches_possible_term(term, text)


@pytest.mark.parametrize("unit", ["+4930123456,", "004930123456,", "0 49301234 567,", "a12345678b87654321,"])
def test_query_has_fewer_keys_than_bytes(unit):
    """The lists of hashes that sites accept have MAX_QUERY_BYTES entries at most."""
    units = (unit.replace("1234", f"{index:04}") for index in range(MAX_QUERY_BYTES // len(unit)))
    identifiers = find_identifiers("".join(units))
    assert len(identifiers.hashes) + len(identifiers.possible_hashes) <= MAX_QUERY_BYTES


@pytest.mark.parametrize(
    ("left", "right"),
    [
        ("Smith-Jones", "SmithJones"),
        ("Nordvik SA", "Nordvik S. A."),
        ("paid €250,000", "paid €250k"),
        ("EUR 2.000.000,00", "EUR 2m"),
    ],
)
def test_joined_or_abbreviated_term_is_a_possible_match(left, right):
    assert classify_term(left, right) == classify_term(right, left) == POSSIBLE


@pytest.mark.parametrize(
    ("identifier", "spelling"),
    [
        ("+54 9 11 2345-6789", "011 15-2345-6789"),
        ("0351 15 234-5678", "+54 9 351 234-5678"),
        ("+375 29 491-19-11", "80294911911"),
        ("8 029 491-19-11", "+375294911911"),
        ("6581234567", "8123 4567"),
        ("11773016-11111018", "HU42117730161111101800000000"),
        ("192.168.1.10", "192.168.001.010"),
        ("192.168.001.010", "192.168.1.10"),
    ],
)
def test_national_or_padded_identifier_is_a_possible_match(identifier, spelling):
    assert (
        classify_query(f"from {identifier} today", spelling)
        == classify_term(identifier, spelling)
        == POSSIBLE
    )


@pytest.mark.parametrize(
    ("term", "text"), [("1,250,000", "250k"), ("250,000,500", "250k"), ("ODWYER", "O Dwyers")]
)
def test_respelling_keeps_the_value(term, text):
    assert classify_term(term, text) == MISS


def test_acute_accent_is_an_apostrophe():
    assert classify_term("ODWYER", "O´Dwyer") == HIT
