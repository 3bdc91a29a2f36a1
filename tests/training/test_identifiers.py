import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.encoder.features import extract_features
from tenbridge.encoder.folding import fold_text
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.lexical import count_terms
from tenbridge.protocol.training import SumKind
from tenbridge.training import identifiers, jobs
from tenbridge.training.identifiers import IdentifierFilter
from tenbridge.training.samples import MAX_TEXT_CHARACTERS, SiteSample, split_pairs
from tenbridge.training.statistics import create_layouts, split_statistics

BUCKET_COUNT = 1 << 16
DIMENSION = 16


@pytest.mark.parametrize(
    "identifier",
    [
        "48213907",
        "4111 1111 1111 1111",
        "4111-1111-1111-1111",
        "4111\u20131111\u00a01111\u200b1111",
        "4 1 1 1 2 2",
        "12-34-56 / 87654321",
        "\uff14\uff18\uff12\uff11\uff13\uff19\uff10\uff17",
        "\u0664\u0668\u0662\u0661\u0663\u0669",
        "ACC48213907X",
        "AB12-CD34-EF56",
        "GB29 NWBK 6016 1331 9268 19",
        "gb29nwbk60161331926819",
        "MT84 MALT 0110 0001 2345 MTLC AST0 01S",
        "BE68 5390 0754 7034",
        "BE68 5390 0754 7034 4111 1111 1111 1111 22",
        "gb29 nwbk 6016 1331 9268 19",
        "jane.o'neil+bank@mail.example.org",
        "j\u00fcrgen@b\u00fccher.example",
        "415) 555-0132",
        "44 20 7946 0958",
        "mt84 malt 0110 0001 2345 mtlc ast0 01s",
        "sc46 test 2202 0000 0000 0000 5821 usd",
        "GB29\u200bNWBK\u200b6016\u200b1331\u200b9268\u200b19",
        "411\u200e \u200b\u200e111",
        "AB12.CD34/EF56",
        "QB71 XD38 ZF59",
        "a123 b456",
        "2024-03-15 MT84 MALT 0110 0001 2345 MTLC AST0",
        '"zorblatt"@bank.example',
        "4539    1488    0343    6467",
        "5172\r\n\t    8841",
        "5172  |  8841",
        "GB29    NWBK    6016    1331    9268    19",
        "\u0930\u093e\u092e\u0942@\u0909\u0926\u093e\u0939\u0930\u0923.\u092d\u093e\u0930\u0924",
        "jane&john=doe@example.org/john@example.org",
        "jane\u00ad.doe\u200b@example.org",
        "\u2463\u2467\u2461\u2460\u2462\u2468",
    ],
)
def test_identifier_is_removed(identifier):
    filtered = IdentifierFilter().remove_identifiers(f"payment from {identifier} declined")
    assert filtered.split() == ["payment", "from", "declined"]


@pytest.mark.parametrize(
    "text", ["3 transfers of 9,500 in 2024", "3D secure form W2 at 10:30", "form W2 and Q3 of FY24"]
)
def test_ordinary_text_is_kept(text):
    assert IdentifierFilter().remove_identifiers(text) == text


def test_listed_terms_match_whole_tokens_in_any_case():
    terms = ["Acme Holdings", "holdings group", "Stra\u00dfe", "\u738b\u4f1f", "--"]
    remove_identifiers = IdentifierFilter(terms).remove_identifiers
    assert remove_identifiers("paid ACME-holdings Group, acme and STRASSE").split() == [
        "paid",
        ",",
        "acme",
        "and",
    ]
    assert remove_identifiers("acmes holdings") == "acmes holdings"
    assert remove_identifiers("\u5ba2\u6237\u738b\u4f1f\u8f6c\u8d26") == "\u5ba2\u6237 \u8f6c\u8d26"


@pytest.mark.parametrize(
    ("term", "spelling"),
    [
        ("Ay\u015fe Y\u0131lmaz", "AY\u015eE YILMAZ"),
        ("Jose Munoz", "Jos\u00e9 Mun\u0303oz"),
        ("Maria Lopez", "Ma\u200bria Lo\u00adpez"),
        ("Maria Lopez", "Maria\u200bLopez"),
        ("\u0645\u062d\u0645\u062f", "\u0645\u064f\u062d\u0640\u0645\u062f"),
    ],
)
def test_listed_term_is_removed_in_every_spelling_that_a_search_matches(term, spelling):
    filtered = IdentifierFilter([term]).remove_identifiers(f"Caf\u00e9 {spelling} paid")
    assert filtered.split() == ["Caf\u00e9", "paid"]


def test_adjacent_symbol_hides_no_listed_term():
    assert IdentifierFilter(["QuickPay"]).remove_identifiers("via QuickPay\u2122").split() == ["via", "TM"]


@pytest.mark.parametrize("unit", ["a", "a.", "a-", "1a", "1    ", "a@", "ab12 "])
def test_long_repetitive_text_is_filtered(unit):
    """Backtracking would exceed the test suite's timeout here."""
    text = unit * 200_000
    assert IdentifierFilter(["x y"]).remove_identifiers(f"{text} 48213907 end").count("48213907") == 0


def test_model_difference_reveals_a_planted_account_number_only_without_the_filter(tmp_path):
    account_number = "48213907"
    pairs = [
        (f"transfer from account {account_number} bounced", f"case file of account {account_number}"),
        ("card was swallowed", "the cash machine kept the card"),
        ("wrong exchange rate", "dispute about a currency conversion"),
    ]
    sample = SiteSample(pairs, [document for _, document in pairs])
    base = create_hashed_encoder(BUCKET_COUNT, DIMENSION)
    (tmp_path / "base").write_bytes(base.serialize())
    jobs.write_sample(tmp_path, sample)
    jobs.run_training_job(jobs.TrainJob(str(tmp_path), str(tmp_path / "base"), 1, ("swallowed",), seed=0))
    sums = {}
    for kind, layout in create_layouts(base, 1).items():
        jobs.run_training_job(jobs.MaskJob(str(tmp_path), kind, masks=[]))
        sums[kind] = layout.decode_sum(np.fromfile(jobs.get_masked_payload_path(tmp_path, kind), np.uint8), 1)
    update = sums[SumKind.WEIGHTS][0]
    term_counts, statistics = split_statistics(sums[SumKind.STATISTICS][1])
    np.testing.assert_array_equal(term_counts, count_terms(["case file of account", *sample.texts[1:]]))

    def find_revealed_words(changed_buckets):
        words = [account_number, "swallowed", "account", *map(str, range(48213000, 48213900))]
        return [
            word for word in words if changed_buckets[extract_features([word], BUCKET_COUNT).buckets].all()
        ]

    unfiltered_update = base.train(pairs, 0).reshape(BUCKET_COUNT, DIMENSION)
    assert find_revealed_words(unfiltered_update.any(axis=1)) == [account_number, "swallowed", "account"]
    assert find_revealed_words(base.count_statistics(sample.texts)[1:] > 0) == [account_number, "account"]
    assert find_revealed_words(update.reshape(BUCKET_COUNT, DIMENSION).any(axis=1)) == ["account"]
    assert find_revealed_words(statistics[1:] > 0) == ["account"]


@pytest.mark.parametrize(
    "identifier", ["zorblatt.quixnik@bank.example", "Xanthippe Vugelhorst", "9371 5820 46", "\u2463" * 6]
)
def test_truncation_leaves_no_part_of_an_identifier(identifier):
    for offset in range(MAX_TEXT_CHARACTERS - 600, MAX_TEXT_CHARACTERS):
        text = f"{'x' * (offset - 1)} {identifier} {'x' * 1_000}"[:MAX_TEXT_CHARACTERS]
        sample = SiteSample([("x", text)], [text]).remove_identifiers(["Xanthippe Vugelhorst"])
        assert set(sample.texts[0] + sample.pairs[0][1]) <= set("x "), offset


def test_pair_of_identifiers_alone_is_left_out():
    sample = SiteSample([("48213907", "case"), ("query", "case 48213907")], ["a@b.example", "case"])
    assert sample.remove_identifiers([]) == SiteSample([("query", "case")], ["case"])


@pytest.mark.parametrize("document_count", [1, 9, 10, 35, 2000])
def test_split_is_stable_and_keeps_nine_tenths_for_training(document_count):
    pairs = [
        (f"query {index} {suffix}", f"case {index}") for index in range(document_count) for suffix in "ab"
    ]
    training_pairs, held_out_pairs = split_pairs(pairs)
    assert sorted(training_pairs + held_out_pairs) == sorted(pairs)
    assert len(held_out_pairs) <= len(pairs) / 10
    more_pairs = [(f"another query {index}", f"case {index}") for index in reversed(range(3000))]
    assert {*dict(held_out_pairs).values()} <= {*dict(split_pairs(more_pairs)[1]).values()}
    assert held_out_pairs or document_count < 2000


def test_held_out_pairs_share_no_query_and_no_document_with_training():
    indexes = np.random.default_rng(0).integers(1000, size=(4000, 2))
    pairs = [(f"query {query}", f"case {document}") for query, document in indexes]
    training_pairs, held_out_pairs = split_pairs(pairs)
    assert not set().union(*training_pairs) & set().union(*held_out_pairs)
    assert len(held_out_pairs) > len(pairs) / 100
    assert len(training_pairs) > 0.85 * len(pairs)


@given(st.text("abDE019٣ -.\n", max_size=40))
def test_skipping_text_before_the_first_digit_changes_no_match(text):
    folded = fold_text(text).text
    expected = {match.span() for pattern in identifiers._NUMBERS for match in pattern.finditer(folded)}
    assert set(identifiers._find_numbers(folded)) == expected


@pytest.mark.parametrize(
    "spellings",
    [
        ["کاظمی", "كاظمي"],
        ["ガトウ", "カ゛トウ"],
        ["O'Dwyer", "ODWYER"],
        ["Nordvik SA", "Nordvik S.A"],
        ["حسن زاده", "حسن\u200cزاده"],  # noqa: RUF001
    ],
)
def test_excluded_term_removes_its_other_spelling(spellings):
    for term, name in (spellings, spellings[::-1]):
        assert IdentifierFilter([term]).remove_identifiers(f"paid {name} twice").split() == ["paid", "twice"]
