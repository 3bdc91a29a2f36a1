"""A delete by id while an unrelated shard is down."""

import pytest
from typer.testing import CliRunner

from tenbridge.cli.documents import app
from tenbridge.protocol.documents import compute_shard
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue


@pytest.mark.xfail(reason="the id may have another spelling there", raises=KnownIssueError, strict=True)
def test_delete_succeeds_while_another_shard_is_down(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=2, replicas=1, nodes_per_site=2)
    loader = cluster.create_client(role="loader")
    document_id = next(each for each in map(str, range(20)) if compute_shard(each, 2) == 0)
    loader.put_document(document_id, "text")
    cluster.kill("site-00-node-1")
    result = CliRunner().invoke(app, ["delete", document_id, "--directory", str(cluster.directory)])
    assert loader.read_documents([document_id]) == []
    with detect_known_issue():
        assert result.exit_code == 0
