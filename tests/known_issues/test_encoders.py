"""Requests that fail under an encoder that is slow or runs in a child process."""

import os
import signal

import pytest

from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.process import ProcessEncoder
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, apply_patches
from tests.support import wait_until


@pytest.mark.xfail(reason="only a request detects the child's exit", raises=KnownIssueError, strict=True)
def test_idle_encoder_process_is_replaced_after_its_exit(tmp_path):
    """The encoder of a building version is idle at a gateway until the cutover."""
    (tmp_path / "model").write_bytes(create_hashed_encoder(4096).serialize())
    encoder = ProcessEncoder(tmp_path / "model")
    os.kill(killed_pid := encoder.pid, signal.SIGKILL)
    with detect_known_issue():
        assert wait_until(lambda: encoder.pid != killed_pid, 5, "the replacement of the child")


@pytest.mark.xfail(reason="each attempt has 10 s and embeds again", raises=KnownIssueError, strict=True)
def test_retried_put_of_a_long_document_succeeds_under_a_slow_encoder(start_cluster):
    with apply_patches("simulate_slow_embedding"):
        cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    gateway, body = Gateway(cluster), {"text": "wire transfer to" * 16_384}
    responses = [gateway.send("PUT", "/v1/documents/long", "loader", body, key="put") for _ in range(2)]
    with detect_known_issue():
        assert responses[-1].status_code == 200, responses[-1].text
