"""Requests that fail under an encoder that is slow or runs in a child process."""

import pytest

from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, apply_patches


@pytest.mark.xfail(reason="each attempt has 10 s and embeds again", raises=KnownIssueError, strict=True)
def test_retried_put_of_a_long_document_succeeds_under_a_slow_encoder(start_cluster):
    with apply_patches("simulate_slow_embedding"):
        cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    gateway, body = Gateway(cluster), {"text": "wire transfer to" * 16_384}
    responses = [gateway.send("PUT", "/v1/documents/long", "loader", body, key="put") for _ in range(2)]
    with detect_known_issue():
        assert responses[-1].status_code == 200, responses[-1].text
