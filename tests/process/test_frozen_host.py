"""A node and a gateway whose clocks stand still together, as in one paused virtual machine."""

import os
import time
from pathlib import Path

import pytest

from tenbridge.files import write_atomically
from tests.process.support import Gateway, create_cluster, create_texts, put_texts
from tests.support import wait_until

FROZEN_NAMES, OTHER_NODES = ("site-00-node-0", "site-00-gateway-0"), ("site-00-node-1", "site-00-node-2")
TEXTS = create_texts("case", 10)


def search_ids(gateway, **fields):
    return {hit["id"] for hit in gateway.search("query", k=100, **fields).get("hits", ())}


def test_host_that_resumes_before_its_network_serves_no_deleted_document(tmp_path):
    (tmp_path / "pause-duration").write_text("0")
    with create_cluster(tmp_path / "cluster", sites=1, gateways_per_site=2) as cluster:
        put_texts(cluster, TEXTS)
        with pytest.MonkeyPatch.context() as environment:
            environment.setenv("PYTHONPATH", str(Path(__file__).with_name("frozen_host")), prepend=os.pathsep)
            environment.setenv("FROZEN_HOST_DIRECTORY", str(tmp_path))
            cluster.restart(*FROZEN_NAMES)
        cluster.wait_until_healthy()
        frozen_gateway, other_gateway = Gateway(cluster, index=0), Gateway(cluster, index=1)
        wait_until(lambda: search_ids(frozen_gateway) == TEXTS.keys())

        cluster.pause(*FROZEN_NAMES)
        pause_time = time.monotonic()
        (tmp_path / "offline").touch()
        wait_until(lambda: other_gateway.send("DELETE", "/v1/documents/case-0", "loader").status_code == 200)
        cluster.pause(*OTHER_NODES)
        write_atomically(tmp_path / "pause-duration", str(time.monotonic() - pause_time).encode())
        cluster.resume(*FROZEN_NAMES)
        for _ in range(3):
            assert "case-0" not in search_ids(frozen_gateway, timeout_ms=1_000)

        (tmp_path / "offline").unlink()
        cluster.resume(*OTHER_NODES)
        assert wait_until(lambda: search_ids(frozen_gateway)) == TEXTS.keys() - {"case-0"}
