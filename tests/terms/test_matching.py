"""Which documents an identifier, a term or a filter matches."""

import datetime
import operator
import random

import pytest

from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection
from tenbridge.terms.conditions import encode_word_ranges
from tenbridge.terms.filters import create_selection
from tenbridge.terms.release import NO_ROWS, release_document, restrict_selection
from tenbridge.terms.text import contains_phrases, find_identifiers, hash_term, list_required_keys

SPELLINGS = [
    [
        "123456789012",
        "1234 5678 9012",
        "1234-5678-9012",
        "12 - 3456789012",
        "1234\u00a05678\u20139012",
        "\uff1123456789012",
    ],
    ["GB29NWBK60161331926819", "GB29 NWBK 6016 1331 9268 19", "gb29-nwbk-6016-1331-9268-19"],
    ["NL91ABNA0417164300", "NL91 ABNA 0417 1643 00"],
    ["ACC-00481516", "ACC00481516", "acc 00481516", "ACC-0048-1516"],
    ["123e4567-e89b-12d3-abcd-426614174000", "123E4567E89B12D3ABCD426614174000"],
]


def compile_filter(conditions):
    return create_selection(SearchRequest("query", filter=conditions))


@pytest.mark.parametrize("spellings", SPELLINGS)
def test_every_spelling_of_an_identifier_matches_every_other(shard, spellings):
    for index, spelling in enumerate(spellings):
        shard.put_text(f"On 3 May 2024 {spelling} 500 EUR left", document_id=str(index))
    shard.put_text(spellings[0][:-1] + "7", document_id="other")
    expected = {str(index) for index in range(len(spellings))}
    for spelling in spellings:
        assert (
            shard.find_ids(encode_word_ranges(find_identifiers(f"payments to {spelling} in May").hashes))
            == expected
        )
        assert shard.find_word(spelling) == expected


def test_random_groupings_of_a_number_match(shard):
    generator = random.Random(1)

    def group_digits(digits):
        cuts = sorted(generator.sample(range(1, len(digits)), generator.randint(0, 5)))
        parts = [digits[start:stop] for start, stop in zip([0, *cuts], [*cuts, len(digits)], strict=True)]
        return generator.choice(" -").join(parts)

    numbers = [f"{generator.randrange(10**12):012}" for _ in range(300)]
    shard.put_documents([Document(number, f"from {group_digits(number)}.") for number in numbers])
    for number in numbers:
        assert shard.find_ids(encode_word_ranges(find_identifiers(group_digits(number)).hashes)) == {number}


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("cash below 10000 in 2024", []),
        ("opened 2024-03-15 or 15-03-2024", []),
        ("1234567890 on 2024-03-15", ["1234567890"]),
        ("1234567890 9876543210", ["12345678909876543210", "1234567890", "9876543210"]),
        ("account-1234567890, 1234567890?", ["1234567890"]),
        ("\u8d26\u62371234567890", ["1234567890"]),
        ("a-" * 8000 + "1", []),
    ],
)
def test_identifiers_of_a_query(query, expected):
    assert find_identifiers(query).hashes == tuple(hash_term(identifier)[0] for identifier in expected)


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("STRASSE m\u00fcller", "Stra\u00dfe, Mu\u0308ller", True),
        ("march 2024", "March, 2024", True),
        ("j.doe@example.com", "Mail J.Doe@example.com now", True),
        ("\u94f6\u884c", "\u4e2d\u56fd\u94f6\u884c\u8d26\u6237", True),
        ("\u884c\u94f6", "\u4e2d\u56fd\u94f6\u884c\u8d26\u6237", False),
        ("wire transfer", "wire transfers", False),
        ("wire transfer", "wire a transfer", False),
    ],
)
def test_phrases(shard, term, text, expected):
    shard.put_text(text)
    is_candidate = bool(shard.find_ids(*map(encode_word_ranges, list_required_keys([hash_term(term)]))))
    assert (is_candidate and contains_phrases(text, [hash_term(term)])) == expected


@pytest.mark.parametrize(
    ("value", "condition", "expected"),
    [
        (5, 5.0, True),
        (5, "5", False),
        (-0.0, 0, True),
        (True, 1, False),
        (True, "true", False),
        (None, None, True),
        ('a "b" \\ \u00e9:{', 'a "b" \\ \u00e9:{', True),
        ("Fraud", "fraud", False),
        (["a", ["b"], {"field": "c"}], "b", True),
        ({"field": "c"}, "c", False),
        (2**63 + 1, 2**63, False),
        (2**63 + 1, 2**63 + 1, True),
        (2**63 + 1, {"gt": 1e18}, True),
        ("12", {"gt": 1}, False),
        ("2024-03-31T23:59:59.5Z", {"lte": "2024-03-31"}, True),
        ("2024-03-31T23:59:59.5Z", {"gt": "2024-03-31"}, False),
        ("2024-03-31 08:00", "2024-03-31", True),
        ("2024-04-01T01:00:00+02:00", {"lt": "2024-04-01"}, True),
    ],
)
def test_conditions(shard, value, condition, expected):
    shard.put_text(metadata={"before": {"x": [1]}, "field": value, "after": "a"})
    assert bool(shard.find_ids(*compile_filter({"field": condition}).clauses)) == expected


@pytest.mark.parametrize("name", ["gt", "gte", "lt", "lte"])
def test_ranges_agree_with_python(shard, name):
    generator = random.Random(2)
    compare = getattr(operator, name.replace("te", "e"))
    numbers = [generator.choice([-1, 1]) * 10 ** generator.uniform(-9, 20) for _ in range(200)]
    start = datetime.datetime(1899, 1, 1, tzinfo=datetime.UTC)
    instants = [
        (
            start + datetime.timedelta(days=generator.uniform(0, 400) + generator.choice([0, 36_800]))
        ).astimezone(datetime.timezone(datetime.timedelta(minutes=30 * generator.randint(-20, 20))))
        for _ in range(200)
    ]
    for index, (number, instant) in enumerate(zip(numbers, instants, strict=True)):
        shard.put_text(metadata={"number": number, "time": instant}, document_id=str(index))
    shard.run_jobs()
    for field, values in (("number", numbers), ("time", instants)):
        for bound in values[:30]:
            selection = compile_filter({field: {name: bound.isoformat() if field == "time" else bound}})
            expected = {str(index) for index, value in enumerate(values) if compare(value, bound)}
            assert shard.find_ids(*selection.clauses) == expected


def test_another_site_selects_by_released_fields_only():
    released = frozenset({"kind", "amount"})
    selection = compile_filter({"kind": ["a", "2024-01-01"], "amount": {"gt": 1}})
    assert restrict_selection(selection, released) == selection
    assert restrict_selection(selection, frozenset({"kind"})) is NO_ROWS
    assert restrict_selection(Selection(clauses=(encode_word_ranges([1]),)), released) is NO_ROWS
    assert restrict_selection(Selection(clauses=(b"short",)), released) is NO_ROWS
    assert not restrict_selection(Selection(group_by_case=True), released).group_by_case
    document = Document("id", "text", b'{"name":"x","amount":1e400}')
    assert release_document(document, released) == Document("id", "", b'{"amount":1e400}')
