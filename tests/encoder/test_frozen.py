"""The frozen backbone and its head. `test_transformer.py` compares each architecture with PyTorch."""

import numpy as np
import pytest
from scipy.special import erf, logsumexp, softmax

from tenbridge.encoder import backbone, head
from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.contrastive import IMAGINARY_POSITIVE_SCORE
from tenbridge.encoder.frozen import FrozenEncoder, freeze_transformer
from tenbridge.encoder.head import normalize_rows
from tenbridge.encoder.model_file import ModelFile
from tenbridge.encoder.onnx_network import OnnxNetwork
from tenbridge.encoder.transformer_file import read_weights
from tenbridge.encoder.windows import WindowTokenizer
from tests.support.transformers import HEAD_COUNT, MAX_TOKENS, WIDTH, create_transformer

TEXTS = ["wire transfer " * 40, "", "Stolen CARD", "銀行", "\ud800", "Stolen CARD"]


@pytest.fixture(scope="module")
def model():
    return freeze_transformer(create_transformer())


@pytest.fixture
def frozen(model):
    return FrozenEncoder(model)


def list_windows(model, text, prefix="d "):
    groups = WindowTokenizer(model).group_windows([text], prefix, 1)
    return [group.token_ids[0].tolist() for group in groups]


def compute_reference_states(weights, ids):
    def apply_linear(name, values):
        return values @ weights[f"encoder.layer.0.{name}.weight"].T + weights[f"encoder.layer.0.{name}.bias"]

    def apply_norm(name, values):
        values = (values - values.mean(1, keepdims=True)) / values.std(1, keepdims=True)
        return values * weights[f"{name}.LayerNorm.weight"] + weights[f"{name}.LayerNorm.bias"]

    indexes = {"word": ids, "position": slice(len(ids)), "token_type": 0}
    states = sum(weights[f"embeddings.{name}_embeddings.weight"][index] for name, index in indexes.items())
    states = apply_norm("embeddings", states)
    queries, keys, values = (
        np.array(np.hsplit(apply_linear(f"attention.self.{name}", states), HEAD_COUNT))
        for name in ("query", "key", "value")
    )
    context = np.hstack(softmax(queries @ keys.mT / (WIDTH / HEAD_COUNT) ** 0.5, axis=2) @ values)
    states += apply_linear("attention.output.dense", context)
    states = apply_norm("encoder.layer.0.attention.output", states)
    hidden = apply_linear("intermediate.dense", states)
    states += apply_linear("output.dense", hidden * (1 + erf(hidden / 2**0.5)) / 2)
    return apply_norm("encoder.layer.0.output", states)


@pytest.mark.parametrize("pooling", ["mean", "cls"])
def test_batched_features_match_the_network_on_single_windows(pooling):
    source = create_transformer(pooling=pooling)
    opened = backbone.open_backbone(source)
    for prefix, compute in (("q ", opened.compute_query_features), ("d ", opened.compute_document_features)):
        expected = np.zeros((len(TEXTS), WIDTH))
        for row, text in zip(expected, TEXTS, strict=True):
            for ids in list_windows(source, text, prefix):
                states = compute_reference_states(read_weights(source), ids)
                row += states.sum(0) if pooling == "mean" else len(ids) * states[0]
        expected *= 127 / np.abs(expected).max(1, keepdims=True)
        np.testing.assert_allclose(compute(TEXTS), expected, atol=0.51)


@pytest.mark.parametrize("token_count", [1, MAX_TOKENS - 3, MAX_TOKENS - 2, 5_000])
def test_windows_hold_every_token_once_and_repeat_the_prefix(token_count):
    source = create_transformer()
    [[start, prefix, filler, last, end]] = list_windows(source, "a z")
    windows = list_windows(source, "a " * (token_count - 1) + "z")
    assert len(windows) == -(-token_count // (MAX_TOKENS - 3))
    assert all(len(ids) <= MAX_TOKENS and [*ids[:2], ids[-1]] == [start, prefix, end] for ids in windows)
    assert [each for ids in windows for each in ids[2:-1]] == [filler] * (token_count - 1) + [last]


def test_model_of_release_0_1_truncates_until_it_is_frozen():
    source = create_transformer()
    del source.configuration["long_texts"]
    texts = ["a " * 2_000, "a " * 2_000 + "x y z " * 100]
    assert list_windows(source, texts[1]) == list_windows(create_transformer(), "a " * (MAX_TOKENS - 3))
    vectors = FrozenEncoder(freeze_transformer(source)).encode_documents(texts)
    assert np.linalg.norm(vectors[0] - vectors[1]) > 0.02


def test_child_process_gives_the_same_features_and_scores(model, frozen, load_content):
    isolated = load_content(model.serialize(), for_server=True)
    vectors = isolated.head.project_features(isolated.compute_features(TEXTS))
    np.testing.assert_allclose(vectors, frozen.encode_documents(TEXTS), atol=2e-3)
    scores = isolated.score_documents("stolen card", TEXTS)
    np.testing.assert_allclose(scores, frozen.score_documents("stolen card", TEXTS), atol=2e-3)
    assert scores[2] > vectors[2] @ frozen.encode_queries(["stolen card"])[0] + 0.1
    assert isolated.encode_documents([]).shape == isolated.compute_features([]).shape == (0, WIDTH)


def test_versions_share_a_bounded_cache_of_features(frozen, load_content, monkeypatch):
    window_counts, pool_windows = [], OnnxNetwork.pool_windows

    def count_windows(network, group):
        window_counts.append(len(group.token_ids))
        return pool_windows(network, group)

    monkeypatch.setattr(OnnxNetwork, "pool_windows", count_windows)
    monkeypatch.setattr(backbone, "MAX_CACHED_TEXTS", 2)
    vectors = frozen.encode_documents(["first", "second", "third"])
    negated = load_content(frozen.serialize(-frozen.get_parameters()))
    np.testing.assert_allclose(negated.encode_documents(["first", "second", "third"]), -vectors, atol=2e-3)
    assert window_counts == [3, 1]


@pytest.mark.parametrize("positive_count", [3, 2])
def test_gradient_matches_the_loss(positive_count):
    generator = np.random.default_rng(0)
    weights, direction = generator.normal(size=(2, 8, 4))
    features, mask = normalize_rows(generator.normal(size=(8, 8))), np.eye(3, 5, 2, dtype=bool)

    def compute_loss(weights):
        vectors = features @ weights / np.linalg.norm(features @ weights, axis=1, keepdims=True)
        scores = np.where(mask, -np.inf, vectors[:3] @ vectors[3:].T)
        logits = scores / head.TEMPERATURE
        targets = logits.diagonal().copy()
        targets[positive_count:] = IMAGINARY_POSITIVE_SCORE / head.TEMPERATURE
        totals = logsumexp(logits, axis=1)
        totals[positive_count:] = np.logaddexp(totals, targets)[positive_count:]
        return (totals - targets).sum() / positive_count

    expected = (compute_loss(weights + 1e-6 * direction) - compute_loss(weights - 1e-6 * direction)) / 2e-6
    gradient = head.compute_gradient(weights, features, mask, positive_count)
    assert (gradient * direction).sum() == pytest.approx(expected, 1e-4)


def test_rounds_train_only_the_head_and_decay_to_the_initial_one(model, frozen, load_content):
    queries, documents = ["abc", "def", "ghi", "jkl"], ["mno", "pqr", "stu", "vwx"]

    def find_best_documents(encoder):
        return (encoder.encode_queries(queries) @ encoder.encode_documents(documents).T).argmax(1).tolist()

    trained = frozen
    for seed in range(20):
        update = trained.train(list(zip(queries, documents, strict=True)), seed)
        trained = load_content(trained.serialize(trained.get_parameters() + trained.compute_step(update, 1)))
    assert find_best_documents(frozen) != find_best_documents(trained) == [0, 1, 2, 3]
    assert trained.serialize(frozen.get_parameters()) == model.serialize()
    distance = frozen.get_parameters() - trained.get_parameters()
    np.testing.assert_allclose(trained.compute_step(trained.train([], 0), 3), 0.05 * distance, atol=1e-6)


def test_training_lowers_negative_pairs_with_and_without_a_positive(frozen, load_content):
    pairs, negative_pairs = [("abc", "mno")] * 320, [("abc", "abd")] + [("ghi", "ghj")] * 10

    def score_negatives(update):
        model = load_content(frozen.serialize(frozen.get_parameters() + update))
        scores = model.encode_queries(["abc", "ghi"]) @ model.encode_documents(["abd", "ghj", "mno"]).T
        # A query with a positive is trained on the margin.
        return np.array([scores[0, 0] - scores[0, 2], scores[1, 1]])

    assert all(
        score_negatives(frozen.train(pairs, 0, negative_pairs)) < score_negatives(frozen.train(pairs, 0))
    )


def test_training_reads_a_bounded_amount_of_the_given_text(frozen, monkeypatch):
    read_texts, group_windows = [], WindowTokenizer.group_windows

    def record_texts(tokenizer, texts, *arguments):
        read_texts.extend(texts)
        return group_windows(tokenizer, texts, *arguments)

    monkeypatch.setattr(WindowTokenizer, "group_windows", record_texts)
    monkeypatch.setattr("tenbridge.encoder.frozen.MAX_TRAINING_CHARACTERS", 105)
    pairs = [(f"q{index:04}", f"d{index:04}") for index in range(100)]
    assert frozen.train(pairs, 0).any()
    assert len(read_texts) == 20
    assert sum(set(pair) <= set(read_texts) for pair in pairs) == 10


def test_zero_head_gives_unit_vectors(frozen, load_content):
    vectors = load_content(frozen.serialize(0 * frozen.get_parameters())).encode_queries(TEXTS)
    np.testing.assert_allclose(np.linalg.norm(vectors, axis=1), 1, rtol=1e-5)


@pytest.mark.parametrize(
    ("configuration", "tensors", "message"),
    [
        ({"document_prefix": "other "}, {}, "but the weights have backbone_id"),
        ({}, {"weights.embeddings.LayerNorm.bias": np.ones(WIDTH, np.float16)}, "have backbone_id"),
        ({}, {"head.weights": np.ones((WIDTH, 16), np.float32)}, r"shape=\(32, 16\)"),
        ({}, {"network_settings": np.frombuffer(b'{"hidden_act": "relu"}', np.uint8)}, "hidden_act='relu'"),
        ({"max_tokens": "500"}, {}, "cannot be built"),
        ({"query_prefix": "a " * 40}, {}, "takes over half of max_tokens=64"),
    ],
)
def test_bad_file_is_refused(model, load_content, configuration, tensors, message):
    with pytest.raises(InvalidModelError, match=message):
        load_content(ModelFile(model.configuration | configuration, model.tensors | tensors).serialize())


def test_only_a_transformer_can_be_frozen(model):
    with pytest.raises(InvalidModelError, match="type='frozen' cannot be frozen"):
        freeze_transformer(model)
