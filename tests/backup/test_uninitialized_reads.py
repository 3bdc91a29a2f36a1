"""A shard without a rollout record cannot tell an absent document from a lost one."""

import pytest

from tenbridge.errors import UnavailableError
from tests.process.support import create_cluster
from tests.support import wait_until
from tests.support.documents import read_texts


def test_emptied_site_does_not_report_a_lost_document_as_absent(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        loader, names = cluster.create_client(role="loader"), ("site-00-node-0", "site-00-gateway-0")
        loader.put_document("lost", "case file")
        cluster.kill("coordinator-0")
        cluster.wipe(*names)
        cluster.restart(*names)
        wait_until(lambda: read_texts(loader, "lost") == [None])
        analyst = cluster.create_client(read_retry_timeout_s=1)
        with pytest.raises(UnavailableError):
            analyst.get_document("lost")
