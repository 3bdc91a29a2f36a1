import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from tenbridge._native import features as native
from tenbridge.encoder.features import encode_texts, extract_features, get_character_classes
from tenbridge.limits import MAX_TEXT_BYTES
from tests.encoder import reference

BUCKET_COUNT = 1000
TABLE = np.random.default_rng(0).normal(0, 0.1, (BUCKET_COUNT, 48)).astype(np.float16)
IDF = np.random.default_rng(1).uniform(1, 9, BUCKET_COUNT).astype(np.float32)

TEXTS = st.text(st.characters(exclude_categories=())) | st.text(
    "ab -\u0301\u00ad\u200b銀กิ\U00020000\U000e0100"
)


def get_term_weights(text, bucket_count=1 << 20):
    features = extract_features([text], bucket_count)
    return dict(zip(features.buckets.tolist(), features.weights.tolist(), strict=True))


@settings(deadline=None, max_examples=300)
@given(TEXTS)
@example("a\ud800b \x00c")
def test_term_weights_match_reference(text):
    expected = reference.compute_term_weights(text, BUCKET_COUNT)
    assert get_term_weights(text, BUCKET_COUNT) == pytest.approx(expected, rel=1e-6)


@settings(deadline=None)
@given(st.lists(TEXTS, max_size=6))
def test_vectors_match_reference_and_are_identical_in_every_batch_and_kernel(texts):
    for text, vector in zip(texts, encode_texts(texts, IDF, TABLE), strict=True):
        np.testing.assert_allclose(vector, reference.encode_text(text, IDF, TABLE), atol=1e-5)
        for kernel in native.list_kernels():
            np.testing.assert_array_equal(encode_texts([text], IDF, TABLE, kernel)[0], vector)


def test_text_of_maximum_size_matches_reference():
    text = " ".join(map(str, range(100_000)))[:MAX_TEXT_BYTES]
    vectors = encode_texts(["short", text], IDF, TABLE)
    np.testing.assert_allclose(vectors[1], reference.encode_text(text, IDF, TABLE), atol=1e-4)


def test_hash_is_stable():
    assert extract_features(["Go 銀"], 1 << 16).buckets.tolist() == [21692, 63565, 4857, 21907, 36448]


@pytest.mark.parametrize(
    ("text", "equivalent_text"),
    [
        ("STRASSE", "straße"),
        ("cafe\u0301", "CAFÉ"),
        ("ΟΔΟΣ", "οδος"),
        ("\uff29\uff22\uff21\uff2e\u3000\uff11\uff12", "iban 12"),
        ("\ufb01le", "file"),
        ("trans\u00adfer", "transfer"),
        ("wire\u200btransfer\u2014\U0001f600", "wire, transfer!"),
        ("ｶﾞｽ", "ガス"),
    ],
)
def test_equivalent_spellings_have_equal_features(text, equivalent_text):
    assert get_term_weights(text) == get_term_weights(equivalent_text) != {}


def test_combining_marks_do_not_split_a_word():
    assert list(get_term_weights("हिन्दी").values()).count(1.0) == 1
    assert get_term_weights("काम") != get_term_weights("कम")


@pytest.mark.parametrize(
    ("word", "sentence"),
    [
        ("转账", "客户多次转账到境外"),
        ("送金", "海外へ送金した"),
        ("เงิน", "โอนเงินไป"),
        ("iban", "他的IBAN号码"),
    ],
)
def test_word_features_occur_in_a_sentence_without_spaces(word, sentence):
    assert set() < get_term_weights(word).keys() < get_term_weights(sentence).keys()


def test_single_string_is_refused():
    with pytest.raises(TypeError, match="sequence of str"):
        encode_texts("text", IDF, TABLE)


@pytest.mark.parametrize(
    ("replacement", "message"),
    [
        ({"texts": (b"bytes",)}, r"texts\[0\] has type bytes"),
        ({"idf": IDF[:0]}, "bucket_count=0"),
        ({"table": TABLE[:-1]}, "table has"),
        ({"output": np.empty(47, np.float32)}, "output has 188 bytes"),
        ({"kernel": "unknown"}, "kernel='unknown'"),
    ],
)
def test_native_module_checks_its_arguments(replacement, message):
    arguments = {
        "texts": ("text",),
        "classes": get_character_classes(),
        "idf": IDF,
        "table": TABLE,
        "output": np.empty(48, np.float32),
        "kernel": "portable",
    }
    with pytest.raises((TypeError, ValueError), match=message):
        native.encode_texts(*(arguments | replacement).values())
