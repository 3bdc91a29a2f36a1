"""Deletes by id while an unrelated shard is down."""

import httpx
import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import Gateway


def is_readable(cluster, document_id):
    try:
        return Gateway(cluster).send("GET", f"/v1/documents/{document_id}", "loader", timeout_s=2).is_success
    except httpx.TimeoutException:
        return False


@pytest.mark.xfail(reason="an absent id may have another spelling", raises=KnownIssueError, strict=False)
def test_repeated_delete_succeeds_while_another_shard_is_down(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=2, replicas=1, nodes_per_site=2)
    document_ids = [f"report-{index}" for index in range(20)]
    cluster.create_client(role="loader").put_documents({"id": each, "text": "text"} for each in document_ids)
    cluster.kill("site-00-node-1")
    document_id = next(each for each in document_ids if is_readable(cluster, each))
    arguments = ["delete", document_id, "--directory", str(cluster.directory)]
    assert CliRunner().invoke(app, arguments).exit_code == 0
    result = CliRunner().invoke(app, arguments)
    with detect_known_issue():
        assert result.exit_code == 0
