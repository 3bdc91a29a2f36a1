"""The hashed encoder runs in the child, so that these tests need no PyTorch."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.process import CONCURRENT_CALL_COUNT, ProcessEncoder, ProcessTimeouts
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
    with pytest.raises(UnavailableError, match="request=Serialize failed with InvalidModelError"):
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


@pytest.mark.parametrize("text", ["mule", "mule " * 1_000_000], ids=["receiving", "sending"])
def test_hung_child_fails_every_waiting_call_and_is_replaced(model_path, encoder, text):
    isolated = ProcessEncoder(model_path, ProcessTimeouts(call_s=1.5, per_text_s=0.5))
    pid = isolated.pid
    os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor(2 * CONCURRENT_CALL_COUNT) as executor:
        futures = [executor.submit(isolated.encode_queries, [text]) for _ in range(2 * CONCURRENT_CALL_COUNT)]
        for future in futures:
            with pytest.raises(UnavailableError, match=f"pid={pid} exceeded timeout_s=2 and is restarting"):
                future.result(timeout=10)
    wait_until(lambda: isolated.pid != pid and not Path(f"/proc/{pid}").exists())
    np.testing.assert_array_equal(isolated.encode_queries(["loan"]), encoder.encode_queries(["loan"]))


def test_child_that_uses_no_cpu_time_is_replaced_before_the_timeout(model_path, encoder, monkeypatch):
    isolated = ProcessEncoder(model_path, ProcessTimeouts(call_s=300))
    pid = isolated.pid
    os.kill(pid, signal.SIGSTOP)
    with monkeypatch.context() as patch:
        patch.setattr("tenbridge.encoder.process.HUNG_CHECK_COUNT", 1)
        with pytest.raises(UnavailableError, match=f"pid={pid} has calls but uses no CPU time"):
            isolated.encode_queries(["loan"])
    wait_until(lambda: isolated.pid != pid and not Path(f"/proc/{pid}").exists())
    np.testing.assert_array_equal(isolated.encode_queries(["loan"]), encoder.encode_queries(["loan"]))


def test_hung_load_times_out_and_kills_the_child(tmp_path):
    os.mkfifo(tmp_path / "model")
    with pytest.raises(UnavailableError, match=r"pid=(\d+) exceeded timeout_s=1 while loading") as raised:
        ProcessEncoder(tmp_path / "model", ProcessTimeouts(load_s=1))
    pid = re.search(r"pid=(\d+)", str(raised.value))[1]
    wait_until(lambda: not Path(f"/proc/{pid}").exists())


def test_training_methods_equal_those_of_the_encoder(model_path, encoder):
    isolated = ProcessEncoder(model_path)
    pairs = [(f"mule {number}", f"case {number} of a mule account") for number in range(20)]
    update, texts = isolated.train(pairs, seed=7), [text for _, text in pairs]
    assert update.any()
    np.testing.assert_array_equal(update, encoder.train(pairs, seed=7))
    np.testing.assert_array_equal(isolated.compute_step(update, 3), encoder.compute_step(update.copy(), 3))
    statistics = isolated.count_statistics(texts)
    np.testing.assert_array_equal(statistics, encoder.count_statistics(texts))
    assert isolated.serialize(statistics=statistics) == encoder.serialize(statistics=statistics)


def test_load_failure_names_its_cause(tmp_path):
    (tmp_path / "model").write_bytes(b"text")
    with pytest.raises(InvalidModelError, match="model file model: not a valid safetensors file"):
        ProcessEncoder(tmp_path / "model")


def test_idle_encoder_process_is_replaced_after_its_exit(model_path):
    """The encoder of a building version is idle at a gateway until the cutover."""
    isolated = ProcessEncoder(model_path)
    os.kill(killed_pid := isolated.pid, signal.SIGKILL)
    wait_until(lambda: isolated.pid != killed_pid, 5, "the replacement of the child")
    assert len(isolated.encode_queries(["mule"])) == 1
