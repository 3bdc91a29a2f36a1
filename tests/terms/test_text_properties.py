"""Properties of the normalisation that documents, queries, terms and training redaction share."""

import re
import sys
import unicodedata
from pathlib import Path

import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

import tenbridge
from tenbridge.encoder import folding
from tenbridge.encoder.folding import fold_text
from tenbridge.terms.text import contains_phrases, find_identifiers, hash_term, locate_identifiers
from tenbridge.training.identifiers import IdentifierFilter
from tests.terms.support import has_keys, matches_query, matches_term

FRAGMENTS = [
    *"0127 ,.-/()+:@'$\n\u200b\u0301\u00b9\u0663\u8d26\uc73c\u0436",
    *["00", "12", "250", "2024", "4417", "663015", "12345678", "a", "AB", "word5", "EUR", "NO93", "closed"],
]
SEPARATORS = (" ", "-", ".", "/", " - ", "\u00a0", "\u2013", "\r\n")
mixed_texts = st.lists(st.sampled_from(FRAGMENTS), max_size=30).map("".join)
account_numbers = st.text("0123456789", min_size=13, max_size=20)
names = st.text("abcdefghiABCI ", min_size=1, max_size=20).filter(str.strip)


@st.composite
def spell_number(draw, digits, separators=SEPARATORS):
    """Groups have at least three digits, because a final ".12" is a fraction."""
    zero = ord(draw(st.sampled_from("0\u0660\u06f0\u0966\u09e6\u0e50\uff10")))
    parts = []
    while digits:
        length = draw(st.integers(3, min(5, len(digits) - 3))) if len(digits) > 5 else len(digits)
        invisible = draw(st.sampled_from(["", "\u00ad", "\u200b", "\u200e", "\u2060", "\ufeff"]))
        parts += [invisible.join(chr(zero + int(digit)) for digit in digits[:length])]
        parts += [draw(st.sampled_from(separators))]
        digits = digits[length:]
    return "".join(parts[:-1])


def is_card_number(digits):
    products = [int(digit) * (2 - index % 2) for index, digit in enumerate(digits)]
    return sum(product // 10 + product % 10 for product in products) % 10 == 0


def is_outside_card_number(query, index):
    """Whether `query` holds a card number, which counts alone, without the digit at `index`."""
    groups = re.findall("[0-9]+", fold_text(query).text)
    for start in range(len(groups)):
        card_groups, offset = groups[start : start + 4], len("".join(groups[:start]))
        is_card = list(map(len, card_groups)) == [4] * 4 and is_card_number("".join(card_groups))
        if is_card and not offset <= index < offset + 16:
            return True
    return False


@given(account_numbers, st.data())
def test_spellings_of_a_number_match_and_are_redacted(number, data):
    query, text = data.draw(spell_number(number)), f"paid {data.draw(spell_number(number))}, twice"
    assert matches_query(f"account {query}?", text)
    assert matches_term(query, text)
    assert matches_term(f"paid: {query} twice", text)
    assert IdentifierFilter().remove_identifiers(text).split() == ["paid", ",", "twice"]


@given(account_numbers, st.sampled_from(SEPARATORS), st.data())
def test_numbers_that_differ_in_one_digit_do_not_match(number, separator, data):
    """The query has one kind of separator: "123 45678-90123" also holds the identifier 45678-90123."""
    index, change = data.draw(st.integers(0, len(number) - 1)), data.draw(st.integers(1, 9))
    other = f"{number[:index]}{(int(number[index]) + change) % 10}{number[index + 1 :]}"
    query, text = data.draw(spell_number(number, [separator])), data.draw(spell_number(other))
    assume(not is_outside_card_number(query, index))
    assert not matches_query(query, text)
    assert not matches_term(query, text)


@given(st.integers(1_000, 10**9 - 1), st.integers(0, 99), st.data())
def test_amounts_match_if_their_values_are_equal(units, cents, data):
    def spell_amount(cents):
        separator, mark = data.draw(
            st.sampled_from([("", "."), (",", "."), (".", ","), (" ", ","), ("'", ".")])
        )
        return f"{units:,}".replace(",", separator) + f"{mark}{cents:02}"

    assert matches_term(spell_amount(cents), f"sent {spell_amount(cents)} EUR")
    assert not matches_term(spell_amount(cents), f"sent {spell_amount((cents + 1) % 100)} EUR")


@given(mixed_texts)
def test_every_identifier_of_a_text_finds_that_text(text):
    hashes_by_span = {}
    for value, start, stop in locate_identifiers(text):
        hashes_by_span.setdefault((start, stop), []).append(value)
    assert has_keys(text, hashes_by_span.values())


@given(mixed_texts | st.text())
def test_every_text_contains_itself_as_a_term(text):
    assume(hash_term(text))
    assert matches_term(text, text)


@given(st.text(), st.sampled_from(["NFC", "NFD"]))
def test_canonically_equivalent_texts_are_the_same_term(text, form):
    assert hash_term(unicodedata.normalize(form, text)) == hash_term(text)


@given(names, st.data())
def test_case_accents_and_invisible_characters_hide_no_name(name, data):
    marks = st.text("\u0301\u0307\u0327\u00ad\u200b\u200d", max_size=2)
    text = unicodedata.normalize("NFC", "".join(letter.swapcase() + data.draw(marks) for letter in name))
    assert matches_term(name, text)
    assert matches_term(text, name)
    assert not hash_term(IdentifierFilter([name]).remove_identifiers(text))


def test_folding_is_idempotent_and_ignores_the_case_of_every_character():
    characters = "".join(map(chr, range(sys.maxunicode + 1)))
    folded = fold_text(characters).text
    for variant in (folded, characters.upper(), characters.lower()):
        pairs = zip(fold_text(variant).text, folded, strict=True)
        assert next((pair for pair in pairs if pair[0] != pair[1]), None) is None


def test_folding_table_omits_no_character_that_folding_changes():
    characters = filter(str.isprintable, map(chr, range(sys.maxunicode + 1)))
    changed = {each for each in characters if folding._fold_character(each) != each}
    assert changed | set(map(chr, folding._TRANSLATION)) <= set(folding._list_foldable_characters())


@pytest.mark.parametrize(
    "unit",
    [
        *["\u0301\u0316", "1 ", "1.", "111,", "a-", "a.", "a@", "ab12 ", "(1)", "\ufdfa"],
        *["o'", "+1 ", "00 ", "1 of ", "1.1.2024t", "de89 "],
    ],
)
def test_long_repetitive_text_is_searched(unit):
    """Quadratic work would exceed the test suite's timeout here."""
    text = f"a{unit * 200_000}; case 48213907"
    assert find_identifiers(text).spellings[-1] == "48213907"
    assert contains_phrases(text, [hash_term("case 4821 3907")])


def test_no_pattern_has_a_possessive_quantifier_on_a_group():
    """Python 3.11.0 to 3.11.4 match those wrongly."""
    possessive_group = re.compile(r"(?<!\\)\)(?:[*+?]|\{[\d,]+\})\+")
    paths = Path(tenbridge.__file__).parent.rglob("*.py")
    assert [path for path in paths if possessive_group.search(path.read_text("utf-8"))] == []
