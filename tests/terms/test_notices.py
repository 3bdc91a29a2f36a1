"""A request that cannot match as typed, or has an option without effect, gets a notice or a refusal."""

import statistics
import time
import timeit

import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.api import SearchRequest
from tenbridge.terms.conditions import encode_bound_range, find_field_kinds
from tenbridge.terms.filters import create_selection
from tenbridge.terms.notices import explain_identifiers, explain_search
from tenbridge.terms.release import NO_ROWS
from tenbridge.terms.syntax import find_quoted_phrases
from tenbridge.terms.text import find_identifiers


def list_notices(request, field_kinds=None, ungrouped_sites=(), has_hits=True):
    return explain_search(
        request,
        min_coverage=0.9,
        field_kinds=field_kinds or {},
        ungrouped_sites=ungrouped_sites,
        searched_sites=["north", "south"],
        has_hits=has_hits,
    )


def list_filter_notices(shard, conditions, sites=("north",), has_hits=True):
    request = SearchRequest("query", filter=conditions)
    view = shard.terms.get_view()
    masks = [find_field_kinds(view, shard.rows, clause) for clause in create_selection(request).clauses]
    return list_notices(request, dict.fromkeys(sites, masks), has_hits=has_hits)


@pytest.mark.parametrize(
    ("values", "condition", "expected_codes"),
    [
        (["2024-03-31"], {"gte": 2024}, ["type_mismatch"]),
        (["2024-03-31"], "31.03.2024", ["type_mismatch"]),
        (["31.03.2024"], "2024-03-31", ["type_mismatch"]),
        ([9000], "9,000", ["type_mismatch"]),
        (["9500"], {"gte": 9000}, ["type_mismatch"]),
        (["9500", 100], {"gte": 9000}, ["type_mismatch"]),
        ([str(10**20 + 1)], 10**20 + 1, ["type_mismatch"]),
        ([10000], [5000, "10,000"], ["literal_value"]),
        (["2024-03-31"], ["2024-01-31", "31.03.2024"], ["literal_value"]),
        (["2024-03-31", "31.03.2024"], "2024-03-31", ["type_mismatch"]),
        ([10000], [5000, "5000.00", 10**20 + 1, f"{10**20 + 1}.0", 1.5, "1.50"], []),
        (["A1"], ["A2", 8], []),
        (["A1", 7], 8, []),
        (["A1"], [8, True], ["type_mismatch"]),
        (["81", 7], ["5", 81, "81", True, "true", 1.5, "1.50", None], []),
        ([True], "True", ["type_mismatch"]),
        (["fraud"], "Fraud", ["other_spelling"]),
        (["MÜLLER"], "Müller", ["other_spelling"]),
        (["Muller"], "Müller", ["other_spelling"]),
        (["0123"], "123", ["other_spelling"]),
        (["0.5"], "5", []),
        (["£"], "€", []),
        (["fraud\r\n"], "fraud", ["other_spelling"]),
        (["money\u00a0mule"], "money\tmule", ["other_spelling"]),
        (["9,000.00"], [9000, "9000"], ["other_spelling"]),
        (["12,50"], [12.5, "12.5"], ["other_spelling"]),
        (["GB29 NWBK 6016"], "gb29nwbk6016", ["other_spelling"]),
        (["fraud", "Fraud", "FRAUD"], ["fraud", "Fraud"], ["other_spelling"]),
        ([6222020000123456789], 6222020000123456789.00, ["rounded_number"]),
        ([5], {"gt": 0.5, "lt": 1e19}, ["rounded_number"]),
        ([{"inner": 1}], 1, ["unknown_field"]),
        (["fraud", "Fraud"], ["fraud", "Fraud"], []),
        (["aml"], "fraud", []),
        (["fraud"], "fra*", ["wildcard_ignored"]),
        (["9000"], "90", []),
        ([100, None], {"gte": 9000}, []),
        ([None], "fraud", []),
        (["2024-03-31"], None, []),
        (["2024-03-31"], ["2024-03-31", None, "null"], []),
        (["2024-03-31"], ["2024-03-31", " 2024-03-31 "], []),
        (["case-7", 81], "case-8", []),
        ([5], 10**20 + 1, []),
    ],
)
def test_filter_notice_names_the_cause(shard, values, condition, expected_codes):
    for index, value in enumerate(values):
        shard.put_text(metadata={"amount": 1, "field": value}, document_id=str(index))
    notices = list_filter_notices(shard, {"metadata.field": condition, "amount": {"eq": 1, "lt": 2}})
    assert [notice.code for notice in notices] == expected_codes
    for notice in notices:
        assert "'field'" in notice.detail
        assert ("At north" in notice.detail) == (notice.code not in ("rounded_number", "wildcard_ignored"))


@pytest.mark.parametrize(
    "value", ["aml,fraud", "aml fraud", "aml/fraud", "aml+fraud", "am%", "am_", "-aml", "aml AND amount>=1"]
)
def test_empty_result_names_a_value_with_a_space_or_symbol(shard, value):
    shard.put_text(metadata={"kind": "aml", "opened": "2024-01-01"}, document_id="a")
    notices = list_filter_notices(shard, {"kind": value}, has_hits=False)
    assert "literal_value" in [notice.code for notice in notices]
    assert "literal_value" not in [notice.code for notice in list_filter_notices(shard, {"kind": value})]
    assert not list_filter_notices(
        shard, {"kind": "case-7", "opened": "2024-03-31T09:30:00Z"}, has_hits=False
    )


@pytest.mark.parametrize("word", ["हिन्दी", "น้ำ", "cafe\u0301-7"])
def test_combining_mark_is_no_symbol(shard, word):
    shard.put_text(metadata={"kind": "aml"}, document_id="a")
    assert not list_filter_notices(shard, {"kind": word}, has_hits=False)
    assert list_filter_notices(shard, {"kind": f"{word},{word}"}, has_hits=False)


@pytest.mark.parametrize("template", ["{}aml", "a{}ml", "aml{}"])
def test_invisible_character_in_a_filter_or_stored_value_has_a_notice(shard, template):
    # The first and last of each range of Unicode's default ignorable code points.
    characters = (
        "\u00ad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b\u180f\u200b\u200c\u200d\u200f\u202a\u202e\u2060"
        "\u206f\u3164\ufe00\ufe0f\ufeff\uffa0\U0001bca0\U0001bca3\U0001d173\U0001d17a\U000e0001\U000e0100"
    )
    for character in characters:
        value = template.format(character)
        for stored_value, condition in ((value, "aml"), ("aml", value), ("aml", [value, "fraud"])):
            shard.put_text(metadata={"kind": stored_value})
            notices = list_filter_notices(shard, {"kind": condition})
            assert [notice.code for notice in notices] == ["other_spelling"], ascii(value)
    assert not list_filter_notices(shard, {"kind": template.format("\u200b") + "x"})


@pytest.mark.parametrize("space", " \t\v\x1f\u00a0\u2009\u202f\u3000")
def test_any_space_after_a_value_has_a_notice(shard, space):
    shard.put_text(metadata={"kind": "aml"}, document_id="a")
    assert list_filter_notices(shard, {"kind": f"aml{space}"}, has_hits=False)


def test_long_value_is_not_classified_character_by_character(shard, monkeypatch):
    shard.put_text(metadata={"kind": "aml"}, document_id="a")
    monkeypatch.setattr("tenbridge.terms.notices.unicodedata", None)
    (notice,) = list_filter_notices(shard, {"kind": "".join(map(chr, range(0x4E00, 0x9000)))}, has_hits=False)
    assert notice.code == "literal_value"


@pytest.mark.parametrize(
    "value", ["2024-03-31,2024-04-01", "2024-03-01..2024-03-31", "2024-31-03", " 2024-03-31", "2024-03-31 "]
)
def test_text_that_starts_like_a_date_has_a_notice_beside_a_date(shard, value):
    shard.put_text(metadata={"opened": "2024-03-31"}, document_id="a")
    (notice,) = list_filter_notices(shard, {"opened": ["2024-01-15", value]}, has_hits=False)
    assert notice.code == "literal_value"


@pytest.mark.parametrize("last_value", ["2024-03-31", "text", 81])
def test_long_list_of_dates_is_explained_with_little_cpu_time(shard, last_value):
    shard.put_text(metadata={"opened": "2024-03-31"}, document_id="a")
    dates = [f"{year}-01-15" for year in range(1001, 2000)]

    functions = (
        lambda: list_filter_notices(shard, {"opened": [*dates, last_value]}),
        lambda: [encode_bound_range("opened", [("gte", each)]) for each in dates],
    )
    # The samples alternate, so that both functions meet the same CPU contention.
    samples = [
        [timeit.timeit(each, timer=time.thread_time, number=1) for each in functions] for _ in range(30)
    ]
    assert statistics.median(explaining_s / parsing_s for explaining_s, parsing_s in samples) < 1


def test_operator_for_a_field_of_nulls_has_a_notice(shard):
    shard.put_text(metadata={"kind": None}, document_id="a")
    (notice,) = list_filter_notices(shard, {"kind": "!=x"}, has_hits=False)
    assert notice.code == "literal_value"


def test_number_beside_a_text_case_id_has_no_notice(shard):
    shard.put_text(metadata={"case_id": "81"}, document_id="a")
    assert not list_filter_notices(shard, {"case_id": ["case-5", 81]})


def test_deleted_rows_cause_no_notice(shard):
    shard.put_text(metadata={"kind": "Fraud"}, document_id="deleted")
    shard.put_text(metadata={"other": 1}, document_id="live")
    shard.run_jobs()
    shard.delete_documents(["deleted"])
    (notice,) = list_filter_notices(shard, {"kind": "fraud"}, ["north", "south"])
    assert notice.code == "unknown_field" and notice.detail.startswith("At every searched site")
    assert find_field_kinds(shard.terms.get_view(), shard.rows, NO_ROWS.clauses[0]) == 0
    shard.delete_documents(["live"])
    assert list_filter_notices(shard, {"kind": "fraud"}) == []


@pytest.mark.parametrize(
    ("query", "options", "expected_codes"),
    [
        ("cash or cheque, not NOTED - ORDER 5 * 3, e-mail -5", {}, []),
        ("???", {}, ["no_words"]),
        (" ", {}, ["no_words"]),
        ("?", {"terms": ["cash"]}, []),
        ("cash OR cheque", {}, ["operator_ignored"]),
        ("deposits -mortgage", {}, ["operator_ignored"]),
        ('deposits NOT "mortgage"', {}, ["operator_ignored", "quotes_ignored"]),
        ('"DO NOT HONOR"', {"terms": ["DO NOT HONOR"]}, []),
        ('he said it was "a gift"', {"terms": ["a gift"]}, ["phrase_required"]),
        ('"cash" or "cheque"', {"terms": ["cash", "cheque"]}, ["phrase_required"]),
        ('"55779911" "55779922"', {"terms": ["55779911", "55779922"]}, ["phrase_required"]),
        ("query", {"terms": ["cash OR cheque"]}, ["operator_ignored"]),
        ("query", {"terms": ["cash", "-cheque"]}, ["operator_ignored"]),
        ("-mortgage deposits", {}, ["operator_ignored"]),
        ("query", {"terms": ["cash or cheque", "e-mail", "-5"]}, []),
        ("Kuznets*", {}, ["wildcard_ignored"]),
        ("query", {"terms": ["Kuznets*"]}, ["wildcard_ignored"]),
        ("query", {"min_coverage": 0.5}, ["min_coverage_ignored"]),
        ("query", {"min_coverage": 0.9, "group_by": "case_id"}, []),
    ],
)
def test_syntax_and_options_without_effect_get_a_notice(query, options, expected_codes):
    assert [notice.code for notice in list_notices(SearchRequest(query, **options))] == expected_codes


@pytest.mark.parametrize(
    ("query", "has_hits", "expected_text"),
    [
        ("030/12345678", False, "such as '12345678'"),
        ("(12) 55779911", False, "such as '55779911'"),
        ("ACC-00481516", False, "such as '00481516'"),
        ("2345 6789 0123 2024", False, "such as '2345 6789 0123'"),
        ("654321 765432", False, "such as '654321'"),
        ("+44 7700 900123 3 times", False, "such as '+44 7700 900123'"),
        ("passport AB123456 2024", False, "such as 'ab123456'"),
        ("A123456(7)", True, "without its last character"),
    ],
)
def test_ambiguous_identifier_gets_a_notice(query, has_hits, expected_text):
    (notice,) = explain_identifiers(find_identifiers(query), has_hits)
    assert notice.code == "ambiguous_identifier" and expected_text in notice.detail
    assert not list(explain_identifiers(find_identifiers(query), not has_hits))


def test_hit_of_one_identifier_suppresses_no_notice_of_another():
    (notice,) = explain_identifiers(find_identifiers("4417 1234 5678\t250, 550098765432"), has_hits=True)
    assert "such as '4417 1234 5678'" in notice.detail


@pytest.mark.parametrize(
    "query",
    ["12345678", "123-45-6789", "4417 1234 5678", "+44 7700 900123", "BE68 5390 0754 7034", "12345678 2024"],
)
def test_unambiguous_identifier_gets_no_notice(query):
    assert not list(explain_identifiers(find_identifiers(query), has_hits=False))


def test_grouping_notice_names_the_sites():
    (notice,) = list_notices(SearchRequest("query", group_by="case_id"), ungrouped_sites=["south"])
    assert notice.code == "not_grouped" and "at south" in notice.detail


@pytest.mark.parametrize(
    "query",
    [
        '"Mohammed Al-Rashid" OR "Yevgeny Kuznetsov"',
        '("cash" OR cheque)',
        'deposits NOT "mortgage"',
        "deposits AND NOT (\u201c mortgage \u201d)",
        'deposits -"mortgage"',
    ],
)
def test_required_phrase_beside_an_operator_is_refused(query):
    with pytest.raises(InvalidRequestError, match="OR and NOT are not supported"):
        create_selection(SearchRequest(query, terms=find_quoted_phrases(query)))


@pytest.mark.parametrize(
    "query", ['"DO NOT HONOR" AND "cash OR cheque"', 'paid FOR "rent" - "ORDER 5" ORDER']
)
def test_operator_inside_a_phrase_or_a_word_is_text(query):
    assert len(create_selection(SearchRequest(query, terms=find_quoted_phrases(query))).phrases) == 2
