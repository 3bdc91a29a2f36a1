"""Runs on a tiny random network built here, so no download is needed."""

import string
import subprocess
import sys
from typing import get_args

import numpy as np
import pytest

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.loading import import_pretrained_model
from tenbridge.encoder.model_file import ModelFile, map_model_file
from tenbridge.encoder.transformer_file import Architecture

sentence_transformers = pytest.importorskip("sentence_transformers", reason="needs the transformer extra")
modules = pytest.importorskip("sentence_transformers.sentence_transformer.modules")
tokenizers = pytest.importorskip("tokenizers")
torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")

TEXTS = ["wire transfer " * 5, "", "Stolen CARD", "銀行"]


def create_source_model(
    directory,
    pooling="mean",
    extra_modules=(),
    architecture="bert",
    max_tokens=64,
    weight_scale=0.02,
    **options,
):
    tokens = ["[UNK]", "[CLS]", "[SEP]", "[MASK]"]
    tokens.insert(padding_id := int(architecture != "bert"), "[PAD]")
    tokens += [prefix + letter for prefix in ("", "##") for letter in string.ascii_lowercase]
    backend = tokenizers.BertWordPieceTokenizer({token: index for index, token in enumerate(tokens)})
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizers.Tokenizer.from_str(backend.to_str()), pad_token="[PAD]"
    )
    tokenizer.save_pretrained(directory / "network")
    torch.manual_seed(0)
    settings = transformers.AutoConfig.for_model(
        architecture,
        vocab_size=len(tokens),
        hidden_size=32,
        num_hidden_layers=1,
        num_attention_heads=2,
        intermediate_size=32,
        max_position_embeddings=max_tokens + 2 * padding_id,
        pad_token_id=padding_id,
        initializer_range=weight_scale,
    )
    transformers.AutoModel.from_config(settings).save_pretrained(directory / "network")
    network = modules.Transformer(str(directory / "network"), max_seq_length=max_tokens)
    source = sentence_transformers.SentenceTransformer(
        modules=[network, modules.Pooling(32, pooling), *extra_modules],
        device="cpu",
        **{"prompts": {"query": "q ", "document": "d "}} | options,
    )
    source.save(str(directory), create_model_card=False)
    return source


@pytest.fixture(scope="module")
def content(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    create_source_model(directory)
    return import_pretrained_model(str(directory))


@pytest.mark.parametrize("pooling", ["mean", "cls"])
def test_imported_model_matches_its_source(tmp_path, load_content, pooling):
    source = create_source_model(tmp_path, pooling)
    encoder = load_content(import_pretrained_model(str(tmp_path)))
    assert (encoder.dimension, encoder.configuration["pooling"]) == (32, pooling)
    for prompt_name, encode in (("query", encoder.encode_queries), ("document", encoder.encode_documents)):
        expected = source.encode(TEXTS, prompt_name=prompt_name, normalize_embeddings=True)
        np.testing.assert_allclose(encode(TEXTS), expected, atol=1e-4)


def test_model_of_release_0_1_truncates_like_its_source(tmp_path, load_content):
    source, texts = create_source_model(tmp_path), ["wire transfer " * 40 + "x y z " * 100]
    (tmp_path / "model").write_bytes(import_pretrained_model(str(tmp_path)))
    model = map_model_file(tmp_path / "model")
    expected = source.encode(texts, prompt_name="document", normalize_embeddings=True)
    assert np.linalg.norm(load_content(model.serialize()).encode_documents(texts) - expected) > 0.05
    del model.configuration["long_texts"]
    np.testing.assert_allclose(load_content(model.serialize()).encode_documents(texts), expected, atol=1e-4)


@pytest.mark.parametrize("architecture", get_args(Architecture))
@pytest.mark.parametrize("pooling", ["mean", "cls"])
def test_onnx_runtime_matches_pytorch(tmp_path, load_content, architecture, pooling):
    # Large weights make attention depend on every input.
    create_source_model(tmp_path, pooling, architecture=architecture, max_tokens=160, weight_scale=0.3)
    texts = [*TEXTS, "a [PAD] in the text", "a long report " * 100]
    expected = load_content(import_pretrained_model(str(tmp_path))).encode_documents(texts)
    expected *= 127 / np.abs(expected).max(axis=1, keepdims=True)
    frozen = load_content(import_pretrained_model(str(tmp_path), freeze_backbone=True))
    np.testing.assert_allclose(frozen.compute_features(texts), expected, atol=1)


def test_default_prompt_and_explicit_prefixes_are_honoured(tmp_path, load_content):
    source = create_source_model(tmp_path, prompts={"retrieval": "r "}, default_prompt_name="retrieval")
    encoder = load_content(import_pretrained_model(str(tmp_path), query_prefix="x "))
    for prompt, encode in (("x ", encoder.encode_queries), (None, encoder.encode_documents)):
        expected = source.encode(TEXTS, prompt=prompt, normalize_embeddings=True)
        np.testing.assert_allclose(encode(TEXTS), expected, atol=1e-4)


def test_dot_product_is_accepted_only_on_normalised_vectors(tmp_path, load_content):
    create_source_model(tmp_path / "unit", extra_modules=[modules.Normalize()], similarity_fn_name="dot")
    assert load_content(import_pretrained_model(str(tmp_path / "unit"))).dimension == 32
    create_source_model(tmp_path / "raw", similarity_fn_name="dot")
    with pytest.raises(InvalidModelError, match="similarity_fn_name='dot'"):
        import_pretrained_model(str(tmp_path / "raw"))


def test_model_with_a_projection_is_refused(tmp_path):
    create_source_model(tmp_path, extra_modules=[modules.Dense(32, 16)])
    with pytest.raises(InvalidModelError, match="Dense"):
        import_pretrained_model(str(tmp_path))


def test_directory_without_a_model_is_refused(tmp_path):
    with pytest.raises(InvalidModelError, match="cannot be loaded"):
        import_pretrained_model(str(tmp_path))


def test_serialization_round_trips(content, load_content):
    encoder = load_content(content)
    assert encoder.serialize(encoder.get_parameters(), encoder.count_statistics(TEXTS)) == content


def test_degenerate_text_and_weights_give_unit_vectors(content, load_content):
    encoder = load_content(content)
    for model in (encoder, load_content(encoder.serialize(encoder.get_parameters() * 0))):
        np.testing.assert_allclose(np.linalg.norm(model.encode_queries(["", "\ud800"]), axis=1), 1, rtol=1e-5)
    assert encoder.encode_documents([]).shape == (0, 32)


def test_training_lowers_negative_pairs_with_and_without_a_positive(content, load_content):
    encoder = load_content(content)
    pairs, negative_pairs = [("abc", "mno")] * 320, [("abc", "abd")] + [("ghi", "ghj")] * 10

    def score_negatives(update):
        model = load_content(encoder.serialize(encoder.get_parameters() + update))
        scores = model.encode_queries(["abc", "ghi"]) @ model.encode_documents(["abd", "ghj", "mno"]).T
        # A query with a positive is trained on the margin.
        return np.array([scores[0, 0] - scores[0, 2], scores[1, 1]])

    assert all(
        score_negatives(encoder.train(pairs, 0, negative_pairs)) < score_negatives(encoder.train(pairs, 0))
    )


def test_training_raises_the_margin_of_positives(content, load_content):
    queries, documents = ["abc", "def", "ghi", "jkl"], ["mno", "pqr", "stu", "vwx"]

    def compute_margin(model):
        scores = model.encode_queries(queries) @ model.encode_documents(documents).T
        return scores.diagonal().mean() - scores.mean()

    encoder = load_content(content)
    update = encoder.train(list(zip(queries, documents, strict=True)) * 400, 0)
    trained = load_content(encoder.serialize(encoder.get_parameters() + update))
    assert compute_margin(trained) > compute_margin(encoder) + 0.01
    assert load_content(content).get_parameters().tobytes() == encoder.get_parameters().tobytes()


@pytest.mark.parametrize(
    ("configuration", "removed_tensor", "message"),
    [
        ({"architecture": "custom"}, None, "architecture='custom'"),
        ({"max_tokens": "500"}, None, "cannot be built"),
        ({}, "tokenizer", "'tokenizer' is missing"),
        ({}, "weights.pooler.dense.bias", "pooler.dense.bias"),
    ],
)
def test_bad_file_is_refused(content, tmp_path, load_content, configuration, removed_tensor, message):
    (tmp_path / "model").write_bytes(content)
    model = map_model_file(tmp_path / "model")
    tensors = {name: tensor for name, tensor in model.tensors.items() if name != removed_tensor}
    with pytest.raises(InvalidModelError, match=message):
        load_content(ModelFile(model.configuration | configuration, tensors).serialize())


def test_server_does_not_import_pytorch(content, load_content, tmp_path):
    expected = load_content(content).encode_queries(["stolen card"])[0]
    (tmp_path / "model").write_bytes(content)
    program = (
        "import sys; from tenbridge import load_encoder;"
        "encoder = load_encoder(sys.argv[1], for_server=True);"
        "print(*encoder.encode_queries(['stolen card'])[0]); sys.exit('torch' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", program, tmp_path / "model"], text=True)
    np.testing.assert_allclose(np.array(output.split(), np.float32), expected, atol=1e-5)
