"""The hashed encoder runs in the child, so that these tests need no PyTorch."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.process import ProcessEncoder
from tenbridge.errors import UnavailableError
from tests.support import wait_until


@pytest.fixture
def model_path(tmp_path, encoder):
    (tmp_path / "model").write_bytes(encoder.serialize())
    return tmp_path / "model"


def test_concurrent_calls_get_their_own_results(model_path, encoder):
    isolated = ProcessEncoder(model_path)
    batches = [[f"case {number} \ud800"] * number for number in range(40)]
    with ThreadPoolExecutor(10) as executor:
        for texts, vectors in zip(batches, executor.map(isolated.encode_documents, batches), strict=True):
            np.testing.assert_array_equal(vectors, encoder.encode_documents(texts))
    assert (isolated.dimension, isolated.configuration) == (encoder.dimension, encoder.configuration)
    assert isolated.serialize(isolated.get_parameters()) == model_path.read_bytes()


def test_child_survives_a_failed_call_and_sigterm_and_ends_with_its_encoder(model_path):
    isolated = ProcessEncoder(model_path)
    pid = isolated.pid
    os.kill(pid, signal.SIGTERM)
    with pytest.raises(UnavailableError, match="serialize failed with InvalidModelError"):
        isolated.serialize(np.zeros(1, np.float32))
    assert len(isolated.encode_queries(["mule"])) == 1
    del isolated
    wait_until(lambda: not Path(f"/proc/{pid}").exists())


def test_killed_child_is_replaced(model_path, encoder):
    isolated = ProcessEncoder(model_path)
    pid = isolated.pid
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(UnavailableError, match="is restarting"):
        isolated.encode_queries(["mule"])
    wait_until(lambda: isolated.pid != pid)
    np.testing.assert_array_equal(isolated.encode_queries(["mule"]), encoder.encode_queries(["mule"]))


def test_load_failure_names_its_cause(tmp_path):
    (tmp_path / "model").write_bytes(b"text")
    with pytest.raises(InvalidModelError, match="model file model: not a valid safetensors file"):
        ProcessEncoder(tmp_path / "model")
