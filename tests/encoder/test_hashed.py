from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.features import extract_features
from tests.encoder.permutation import permute_model

TEXTS = ["the wire transfer", "the card was stolen", "the the loan"]


def test_text_without_features_gives_a_fixed_unit_vector(encoder):
    vectors = encoder.encode_queries(["", " \n", "?!", "\U0001f600", "\u0301"])
    np.testing.assert_allclose(vectors, 128**-0.5, rtol=1e-6)
    assert encoder.encode_documents([]).shape == (0, 128)


def test_zero_table_gives_unit_vectors(encoder, load_content):
    zero_encoder = load_content(encoder.serialize(encoder.get_parameters() * 0))
    np.testing.assert_allclose(np.linalg.norm(zero_encoder.encode_documents(TEXTS), axis=1), 1, rtol=1e-6)


def test_concurrent_calls_return_equal_vectors(encoder):
    texts = [f"case {index} " * 20 for index in range(300)]
    with ThreadPoolExecutor(4) as executor:
        for vectors in executor.map(encoder.encode_documents, [texts] * 8):
            np.testing.assert_array_equal(vectors, encoder.encode_documents(texts))


def test_statistics_count_documents_and_are_additive(encoder):
    statistics = encoder.count_statistics(TEXTS * 100)
    assert (statistics.dtype, statistics.shape) == (np.uint32, (encoder.statistics_size,))
    assert statistics[0] == 300
    assert set(statistics[1:][extract_features(["the"], 4096).buckets]) == {300}
    site_sum = encoder.count_statistics(TEXTS[:1]) + encoder.count_statistics(TEXTS[1:])
    np.testing.assert_array_equal(statistics, site_sum * 100)


def test_statistics_reduce_the_weight_of_common_words(encoder, load_content):
    def compute_score(model):
        return (model.encode_queries(["the"]) @ model.encode_documents(["the loan"]).T).item()

    statistics = encoder.count_statistics([f"the case {index}" for index in range(100)])
    assert compute_score(load_content(encoder.serialize(None, statistics))) < compute_score(encoder) - 0.2


def test_statistics_of_no_documents_keep_the_idf(encoder, load_content):
    content = encoder.serialize(None, encoder.count_statistics(TEXTS))
    assert load_content(content).serialize(None, encoder.count_statistics([])) == content


@pytest.mark.parametrize("value", [np.nan, np.inf, -1e6])
def test_parameters_outside_float16_are_refused(encoder, value):
    parameters = encoder.get_parameters()
    parameters[7] = value
    with pytest.raises(InvalidModelError, match="NaN or infinity"):
        encoder.serialize(parameters)


def test_vectors_of_the_wrong_size_are_refused(encoder):
    with pytest.raises(InvalidModelError, match=r"parameters has shape=\(3,\)"):
        encoder.serialize(np.zeros(3, np.float32))
    with pytest.raises(InvalidModelError, match=r"statistics has shape=\(3,\)"):
        encoder.serialize(None, np.zeros(3, np.uint32))


def test_permuted_model_keeps_scores_but_does_not_mix(encoder, load_content):
    permuted_vectors = load_content(permute_model(encoder.serialize())).encode_documents(TEXTS)
    vectors = encoder.encode_documents(TEXTS)
    np.testing.assert_allclose(permuted_vectors @ permuted_vectors.T, vectors @ vectors.T, atol=1e-5)
    assert np.abs(permuted_vectors @ vectors.T).max() < 0.4


def test_idf_accumulates_decayed_counts_over_rounds(encoder, load_content):
    first, second = encoder.count_statistics(TEXTS * 50), encoder.count_statistics(["wire fraud"] * 7)
    content = load_content(encoder.serialize(None, first)).serialize(None, second)
    counts = 0.9 * first + second
    expected = np.log((counts[0] + 1) / (counts[1:] + 1)) + 1
    np.testing.assert_allclose(safetensors.numpy.load(content)["idf"], expected, rtol=1e-5)
