"""An erasure request that stays queued after its caller's timeout."""

import io
import time
from contextlib import suppress
from urllib.parse import urlencode

import pytest

from tenbridge.protocol.backup import read_frame
from tenbridge.protocol.erasure import ErasureIncompleteError
from tests.erasure.test_erasure import SETTINGS, find_files
from tests.erasure.test_references import read_erasure_state, save_draft
from tests.known_issues.support import SINGLE_NODE
from tests.process.support import Gateway
from tests.support import wait_until


def read_next_cursor(cluster, cursor=None):
    path = "/v1/backup" + (f"?{urlencode({'cursor': cursor})}" if cursor else "")
    response = Gateway(cluster).send("GET", path, "admin").raise_for_status()
    return read_frame(io.BytesIO(response.content))[0].next_cursor


def test_erasure_that_timed_out_behind_a_backup_keeps_the_pairs_of_a_later_reload(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    loader.put_document("deleted", "text")
    cursor = read_next_cursor(cluster, read_next_cursor(cluster))
    loader.delete_document("deleted")
    for _ in range(2):
        request_time = time.time()
        with pytest.raises(ErasureIncompleteError):
            admin.erase_deleted_documents(timeout_s=0)
    query = save_draft(loader)
    while cursor:
        cursor = read_next_cursor(cluster, cursor)
    with suppress(AssertionError):  # A discarded request starts no pass.
        wait_until(lambda: read_erasure_state(cluster, "site-00-node-0")["covered_at"] > request_time, 20)
    loader.put_document("report", "final")
    admin.erase_deleted_documents()
    assert find_files(cluster, query)
