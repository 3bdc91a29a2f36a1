import json
import subprocess
import sys

import numpy as np
import pytest
import safetensors.numpy

from tenbridge.config import Settings
from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.loading import create_initial_model, import_pretrained_model

CONFIGURATION = {"type": "hashed", "feature_version": "1", "buckets": "8", "dimension": "16"}
TENSORS = {
    "table": np.ones((8, 16), np.float16),
    "idf": np.ones(8, np.float32),
    "document_count": np.array(0, np.float32),
}


def create_content(tensors=TENSORS, **configuration):
    return safetensors.numpy.save(tensors, {"tenbridge": json.dumps(CONFIGURATION | configuration)})


def test_initial_model_is_deterministic_and_readable_by_safetensors(load_content):
    content = create_initial_model(Settings(encoder_buckets=512))
    assert content == create_initial_model(Settings(encoder_buckets=512))
    tensors = safetensors.numpy.load(content)
    assert (tensors["table"].dtype, tensors["table"].shape) == (np.float16, (512, 128))
    assert set(tensors["idf"]) == {1}
    encoder = load_content(content)
    assert encoder.serialize() == encoder.serialize(encoder.get_parameters()) == content


BAD_FILES = {
    "(?i:header ?too ?small)": b"",
    "not a valid safetensors": create_content()[:-1],
    "not a Tenbridge model": safetensors.numpy.save(TENSORS),
    "'tenbridge' is missing or malformed": create_content(buckets=8),
    "type='other'": create_content(type="other"),
    "'feature_version': '2'": create_content(feature_version="2"),
    "'idf' is missing": create_content({"table": TENSORS["table"]}),
    "dtype=float32": create_content(TENSORS | {"table": np.ones((8, 16), np.float32)}),
    "dtype=I64": create_content(TENSORS | {"idf": np.ones(8, np.int64)}),
    r"shape=\(8, 10\)": create_content(TENSORS | {"table": np.ones((8, 10), np.float16)}),
    r"shape=\(7,\)": create_content(TENSORS | {"idf": np.ones(7, np.float32)}),
    "'idf' spans": create_content(TENSORS | {"idf": -TENSORS["idf"]}),
    "'table' contains NaN": create_content(TENSORS | {"table": np.full((8, 16), np.nan, np.float16)}),
}


@pytest.mark.parametrize("message", BAD_FILES)
def test_bad_file_is_refused_with_its_name_and_the_cause(load_content, message):
    with pytest.raises(InvalidModelError, match=rf"0\.safetensors: .*{message}"):
        load_content(BAD_FILES[message])


def test_missing_extra_is_named(monkeypatch, load_content):
    for module in ("tenbridge.encoder.transformer", "tenbridge.encoder.pretrained"):
        monkeypatch.setitem(sys.modules, module, None)
    with pytest.raises(InvalidModelError, match="`transformer` extra"):
        load_content(create_content(type="transformer"))
    with pytest.raises(InvalidModelError, match="`transformer` extra"):
        import_pretrained_model("name")


def test_encoding_imports_neither_scipy_nor_torch(tmp_path):
    path = tmp_path / "model.safetensors"
    path.write_bytes(create_content())
    script = (
        "import sys; from tenbridge.encoder.loading import load_encoder;"
        "load_encoder(sys.argv[1]).encode_queries(['text']); print({'scipy', 'torch'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", script, path], text=True) == "set()\n"
