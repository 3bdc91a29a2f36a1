"""Scored terms, their statistics, and their part of a model file."""

import dataclasses
import math

import numpy as np
import pytest

from benchmarks.quality.simulation import open_model
from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.folding import get_folding_table
from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.lexical import MIN_PUBLISHED_FREQUENCY, LexicalModel, count_terms, extract_terms
from tenbridge.encoder.model_file import ModelFile, map_model_file, replace_lexical_model

UNIFORM = LexicalModel(1)
MODEL = create_hashed_encoder(256, 16).serialize()


def get_stem_hash(word):
    query = UNIFORM.parse_query(word)
    ((bit, _),) = query.words
    return query.list_terms()["hash"][bit.bit_length() - 1]


def test_score_is_bm25_over_the_sum_of_idf():
    texts = ["fee tax x1 x2"] * 20 + ["fee x1 x2 x3"] * 30 + ["x1 x2 x3 x4"] * 150
    model = LexicalModel.from_counts(count_terms(texts), 3)
    fee_idf, tax_idf = math.log(201 / 50.5), math.log(201 / 20.5)
    half_saturation = 1.5 * (0.25 + 0.75 * 3 / 4)
    bm25 = fee_idf / (1 + half_saturation) + tax_idf * 2 / (2 + half_saturation)
    scores = model.score_texts(["the tax fee"], ["tax fee and tax", "other"])[0]
    assert scores == pytest.approx([3 * bm25 / (fee_idf + tax_idf), 0], abs=0.005)


@pytest.mark.parametrize("omits_frequent_terms", [False, True])
def test_a_version_stores_whether_it_omits_frequent_terms(omits_frequent_terms):
    texts = ["account fee"] * 1_500 + ["fee review"] * 500
    trained = LexicalModel.from_counts(count_terms(texts), 3)
    lexical = dataclasses.replace(trained, omits_frequent_terms=omits_frequent_terms)
    model = open_model(replace_lexical_model(MODEL, lexical)).lexical

    def list_words(query):
        return [word for _, word in model.parse_query(query).words]

    assert trained.omits_frequent_terms
    assert list_words("account 44171234 review") == ["account", "44171234", "review"][omits_frequent_terms:]
    assert (list_words("account review"), list_words("fee")) == (["account", "review"], ["fee"])
    (score, frequent_score), *_ = model.score_texts(["account 44171234"], ["44171234 x1", "account x1"])
    assert score > 1 and (frequent_score == 0) == omits_frequent_terms


@pytest.mark.parametrize("rare_words", ["reviwe", "Kowalczyk", "44171234", "reviwe 44171234"])
def test_rare_words_omit_no_word_of_a_longer_query(rare_words):
    texts = ["account card fee"] * 1_500 + ["card review"] * 480 + ["chargeback"] * 20
    model = LexicalModel.from_counts(count_terms(texts), 3)

    def list_words(query):
        return [word for _, word in model.parse_query(query).words]

    assert list_words(f"account fee review {rare_words}") == ["account", "fee", "review", *rare_words.split()]
    assert list_words(f"account fee chargeback {rare_words}") == ["chargeback", *rare_words.split()]
    assert list_words(f"account {rare_words}") == rare_words.split()


@pytest.mark.parametrize(
    "spellings",
    [
        "deposit deposits Deposited depositing",
        "company companies",
        "transfer transferred transfers",
        "structure structured structuring",
        "Muñoz munoz",
        "73710 $73,710.00",
    ],
)
def test_inflections_and_spellings_share_a_stem(spellings):
    assert len(set(map(get_stem_hash, spellings.split()))) == 1


@pytest.mark.parametrize(
    ("name", "query"),
    [
        ("Shevchenko", "shevchenco"),
        ("Shevchenko", "Schevchenko"),
        ("Kuznetsov", "Kunzetsov"),
        ("Mohammed", "Muhammad"),
        ("Okafor", "Okafo"),
    ],
)
def test_misspelt_name_matches_less_than_the_exact_name(name, query):
    misspelt, exact = UNIFORM.score_texts([query, name], [f"paid to {name}", "paid to Lindqvist"])
    assert 0 == misspelt[1] < misspelt[0] < exact[0] / 2


def test_rare_form_ranks_above_other_inflections():
    typed, inflected = UNIFORM.score_texts(["fielding"], ["fielding report", "fields field"])[0]
    assert typed > inflected > 0


@pytest.mark.parametrize("word", ["hawala", "smurfing"])
def test_single_rare_word_outweighs_the_inner_product_at_weight_1(word):
    model = LexicalModel.from_counts(count_terms(["cash deposit report"] * 50), 1)
    assert model.score_texts([word], [f"cash {word} report"])[0, 0] > 1


def test_query_sends_at_most_16_hashes_without_their_order():
    words = [f"word{index}" for index in range(100)]
    query = UNIFORM.parse_query(" ".join(words))
    hashes = query.list_terms()["hash"].tolist()
    assert len(hashes) == 16 and hashes == sorted(hashes)
    assert query.content == UNIFORM.parse_query(" ".join(reversed(words))).content


def test_long_query_keeps_its_rarest_word():
    text = " ".join(f"frequent{index}" for index in range(100))
    model = LexicalModel.from_counts(count_terms([text] * 50), 1)
    assert "Li" in [word for _, word in model.parse_query(f"{text} Li").words]


def test_counts_are_additive():
    first, second = ["cash deposit", "", "\ud800 wire"], ["cash by Okafor"]
    assert np.array_equal(count_terms(first) + count_terms(second), count_terms(first + second))


def test_only_frequent_terms_change_the_model_file():
    def create_model(name, count):
        counts = count_terms([f"paid {name}"] * count + ["cash deposit"] * 100)
        return replace_lexical_model(MODEL, LexicalModel.from_counts(counts, 1))

    count = MIN_PUBLISHED_FREQUENCY
    assert create_model("Okafor", count - 1) == create_model("Lindqvist", count - 1)
    assert create_model("Okafor", count) != create_model("Lindqvist", count)


def test_lexical_model_is_replaced_without_changing_vectors():
    texts = ["cash deposit"] * 20 + ["wire fraud"]
    lexical = LexicalModel.from_counts(count_terms(texts), 2)
    dense, hybrid = (open_model(replace_lexical_model(MODEL, each)) for each in (None, lexical))
    expected = open_model(MODEL).encode_documents(texts) @ dense.encode_queries(["cash fraud"])[0]
    assert dense.lexical is None and np.array_equal(dense.score_documents("cash fraud", texts), expected)
    expected += lexical.score_texts(["cash fraud"], texts)[0]
    assert open_model(hybrid.serialize()).score_documents("cash fraud", texts) == pytest.approx(expected)
    assert hybrid.score_documents("cash", []).shape == (0,)


@pytest.mark.parametrize(
    "tensors",
    [
        {"lexical.parameters": np.array([3, 1, 0, 50], np.float32)},
        {"lexical.parameters": np.array([1, -1, 0, 50], np.float32)},
        {"lexical.parameters": np.array([1, 1, 0, 0], np.float32)},
        {"lexical.idf": np.zeros((2, 4), np.uint8)},
        {"lexical.idf": np.ones((1, 4), np.uint8)},
    ],
)
def test_invalid_lexical_tensors_are_refused(tmp_path, tensors):
    (tmp_path / "model").write_bytes(MODEL)
    model = map_model_file(tmp_path / "model")
    with pytest.raises(InvalidModelError):
        open_model(ModelFile(model.configuration, model.tensors | tensors).serialize())


@pytest.mark.parametrize(("query", "name"), [("کریمی", "كريمي"), ("كريمي", "کریمی"), ("ガトウ", "カ゛トウ")])
def test_spellings_of_a_letter_have_the_same_score(query, name):
    respelled, typed = UNIFORM.score_texts([query], [f"paid {name}", f"paid {query}"])[0]
    assert respelled == typed > 0


def test_statistics_from_before_the_persian_kaf_was_folded_keep_their_weights(monkeypatch):
    texts, query = ["بانک x1"] * 100 + ["x2"] * 100, "بانک x3"
    expected = LexicalModel.from_counts(count_terms(texts), 1).parse_query(query)
    table = get_folding_table()
    replacements = np.frombuffer(table.replacements, np.uint32).copy()
    replacements[np.frombuffer(table.offsets, np.uint32)[ord("ک")]] = ord("ک")
    with monkeypatch.context() as patch:
        earlier_table = table._replace(replacements=replacements.tobytes())
        patch.setattr("tenbridge.encoder.lexical.get_folding_table", lambda: earlier_table)
        earlier_counts = count_terms(texts)
    assert not np.array_equal(earlier_counts, count_terms(texts))
    assert LexicalModel.from_counts(earlier_counts, 1).parse_query(query) == expected


def test_timestamp_keeps_the_scored_words_of_stored_statistics():
    timestamp, words = extract_terms(["2023-08-17T09:41:07Z"]), extract_terms(["2023 08 17T09 41 07Z"])
    assert (list(timestamp.hashes), timestamp.total_length) == (list(words.hashes), words.total_length)
