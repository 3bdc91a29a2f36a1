import numpy as np
import pytest
from scipy.special import log_softmax

from tenbridge._native import features as native
from tenbridge.encoder import hashed_training
from tenbridge.encoder.contrastive import BATCH_SIZE, iterate_batches
from tenbridge.encoder.features import extract_features
from tests.encoder import reference


def create_synonym_pairs(pair_count, seed):
    letters = np.random.default_rng(seed).choice(list("abcdefghijklmnopqrstuvwxyz"), (pair_count, 2, 7))
    return [("".join(query), f"report about {''.join(synonym)}") for query, synonym in letters]


def compute_accuracy(encoder, pairs):
    queries, documents = zip(*pairs, strict=True)
    scores = encoder.encode_queries(queries) @ encoder.encode_documents(documents).T
    return np.mean(scores.argmax(axis=1) == np.arange(len(pairs)))


def test_step_follows_the_numerical_gradient():
    generator = np.random.default_rng(0)
    table = generator.normal(0, 0.25, (64, 16))
    idf = generator.uniform(1, 3, 64).astype(np.float32)
    pairs = [("stolen card", "theft"), ("stolen card", "lost wallet"), ("wire", "transfer"), ("loan", "debt")]
    batch = next(iterate_batches(pairs, 0))

    def compute_loss(values):
        vectors = np.array(
            [reference.encode_text(text, idf, values) for text in batch.queries + batch.documents]
        )
        scores = np.where(batch.mask, -np.inf, vectors[:4] @ vectors[4:].T)
        scores = np.column_stack([scores, np.full(4, hashed_training.BASELINE_SCORE)])
        return -log_softmax(scores / hashed_training.TEMPERATURE, axis=1).diagonal().sum() / BATCH_SIZE

    trained_table = table.astype(np.float32)
    hashed_training.apply_batch(trained_table, idf, batch)
    gradient = (table - trained_table) / hashed_training.LEARNING_RATE
    direction = generator.normal(size=table.shape)
    expected = (compute_loss(table + 1e-5 * direction) - compute_loss(table - 1e-5 * direction)) / 2e-5
    assert np.sum(gradient * direction) == pytest.approx(expected, rel=1e-3)


def test_batches_cover_each_pair_and_mask_known_positives():
    pairs = [(f"query {index % 10}", f"document {index % 7}") for index in range(33)]
    batches = list(iterate_batches(pairs, 0))
    assert [len(batch.queries) for batch in batches] == [17, 16]
    batch_pairs = [pair for batch in batches for pair in zip(batch.queries, batch.documents, strict=True)]
    assert sorted(batch_pairs) == sorted(pairs)
    for queries, documents, mask, _ in batches:
        for row, column in np.ndindex(mask.shape):
            assert mask[row, column] == (row != column and (queries[row], documents[column]) in pairs)


def test_small_sites_learn_disjoint_synonyms_in_two_rounds(encoder, load_content):
    sites = [create_synonym_pairs(20, seed) for seed in range(3)]
    all_pairs = [pair for pairs in sites for pair in pairs]
    assert compute_accuracy(encoder, all_pairs) < 0.2
    for seed in range(2):
        mean_update = np.mean([encoder.train(pairs, seed) for pairs in sites], axis=0)
        update = encoder.compute_step(mean_update, len(sites))
        encoder = load_content(encoder.serialize(encoder.get_parameters() + update))
    assert compute_accuracy(encoder, all_pairs) > 0.9


def test_single_pair_is_learned_without_negatives(encoder, load_content):
    update = encoder.train([("smurfing", "structured deposits")], 0)
    trained = load_content(encoder.serialize(encoder.get_parameters() + update))
    assert (
        trained.encode_queries(["smurfing"])[0] @ trained.encode_documents(["structured deposits"])[0] > 0.5
    )


def test_update_is_clipped_reproducible_and_leaves_the_encoder_unchanged(encoder, monkeypatch):
    monkeypatch.setattr(hashed_training, "MAX_UPDATE_NORM", 20)
    content = encoder.serialize()
    pairs = create_synonym_pairs(2000, 0)
    update = encoder.train(pairs, 1)
    assert (update.dtype, update.shape) == (np.float32, encoder.get_parameters().shape)
    assert np.linalg.norm(update) == pytest.approx(hashed_training.MAX_UPDATE_NORM, rel=1e-3)
    np.testing.assert_array_equal(update, encoder.train(pairs, 1))
    assert not np.array_equal(update, encoder.train(pairs, 2))
    assert encoder.serialize() == content


@pytest.mark.parametrize("pairs", [[], [("", "")], [("?", "text")], [("query", "!")]])
def test_pairs_without_features_give_a_zero_update(encoder, pairs):
    assert not encoder.train(pairs, 0).any()


@pytest.mark.parametrize(
    ("contributor_count", "expected_norms"),
    [(1, [0, 0.01, 0.1, 0.3, 0.35]), (4, [0, 0.02, 0.2, 0.3, 0.35]), (100, [0, 0.1, 0.2, 0.3, 0.35])],
)
def test_short_rows_of_the_mean_are_amplified_and_long_rows_clipped(contributor_count, expected_norms):
    mean_update = np.zeros((5, 16), np.float32)
    mean_update[:, 0] = [0, 0.01, 0.1, 0.3, 2]
    table = np.zeros((5, 16), np.float16)
    step = hashed_training.compute_table_step(table, mean_update.ravel(), contributor_count)
    np.testing.assert_allclose(step.reshape(5, 16)[:, 0], expected_norms, rtol=1e-5)


def test_step_limits_the_growth_of_rows_and_keeps_untrained_rows():
    table = np.zeros((3, 16), np.float16)
    table[:, 0] = [1.19, 3, 3]
    mean_update = np.zeros((3, 16), np.float32)
    mean_update[:2, 1] = 2
    rows = table + hashed_training.compute_table_step(table, mean_update.ravel(), 1).reshape(3, 16)
    np.testing.assert_allclose(np.linalg.norm(rows, axis=1), [hashed_training.MAX_ROW_NORM, 3, 3], rtol=1e-5)
    assert (rows[:2, 1] > 0.3).all()
    np.testing.assert_array_equal(rows[2], table[2])


@pytest.mark.parametrize("dimension", [16, 48, 128])
def test_sparse_products_equal_the_dense_products(dimension):
    generator = np.random.default_rng(dimension)
    features = extract_features(["stolen card", "", "wire transfer below the limit", "a"], 50)
    matrix = np.zeros((4, 50))
    matrix[np.repeat(np.arange(4), np.diff(features.offsets)), features.buckets] = features.weights
    table, vectors = (generator.standard_normal((count, dimension), np.float32) for count in (50, 4))
    expected_vectors = vectors + matrix @ table
    expected_table = table + matrix.T @ expected_vectors
    native.add_sparse_product(*features, table, vectors, dimension, False)
    native.add_sparse_product(*features, table, vectors, dimension, True)
    np.testing.assert_allclose(vectors, expected_vectors, atol=1e-4)
    np.testing.assert_allclose(table, expected_table, atol=1e-4)


@pytest.mark.parametrize(
    ("offsets", "buckets", "weight_count", "dimension"),
    [
        ([0, 1, 2], [0, 4], 2, 16),
        ([0, 1, 2], [0, -1], 2, 16),
        ([0, 3, 2], [0, 1], 2, 16),
        ([0, 1, 3], [0, 1], 2, 16),
        ([-1, 1, 2], [0, 1], 2, 16),
        ([0, 2], [0, 1], 2, 16),
        ([0, 1, 2], [0, 1], 1, 16),
        ([0, 1, 2], [0, 1], 2, 0),
        ([0, 1, 2], [0, 1], 2, 8),
    ],
)
def test_sparse_product_refuses_inconsistent_arrays(offsets, buckets, weight_count, dimension):
    features = np.array(offsets, np.int64), np.array(buckets, np.int32), np.ones(weight_count, np.float32)
    table, vectors = np.zeros((4, 16), np.float32), np.zeros((2, 16), np.float32)
    with pytest.raises(ValueError, match=r"CSR matrix|dimension"):
        native.add_sparse_product(*features, table, vectors, dimension, True)
