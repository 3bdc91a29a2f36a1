"""What a dishonest member, or an insider with a process's key or disk, can do."""

import asyncio
from contextlib import closing

import pytest

from tenbridge.config import GatewayConfig
from tenbridge.protocol.documents import GET_DOCUMENT, GetRequest
from tests.audit.support import read_log
from tests.backup.test_generations import GATEWAY, NODES
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import create_network
from tests.replication.test_segments import read_all_files, write_entries
from tests.training.test_vocabulary import create_vocabulary

TEXT = "Okafor forged payslips"


@pytest.mark.xfail(reason="only the gateway's handler records a read", raises=KnownIssueError, strict=True)
def test_read_with_a_gateways_key_leaves_a_record_at_the_node(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    cluster.create_client(role="loader").put_document("case-4711", TEXT)

    async def read_document():
        with closing(create_network(cluster, GATEWAY, GatewayConfig)) as network:
            return await network.get_site("site-00").call_any(GET_DOCUMENT, GetRequest(0, "case-4711"), 60)

    assert TEXT in repr(asyncio.run(read_document()))
    with detect_known_issue():
        assert "case-4711" in repr(read_log(cluster, NODES[0]))


@pytest.mark.xfail(reason="data files are not encrypted", raises=KnownIssueError, strict=True)
def test_shard_log_holds_no_plain_text(tmp_path):
    log, entries = write_entries(tmp_path / "log", 1)
    log.close()
    with detect_known_issue():
        assert entries[0].payload not in read_all_files(tmp_path / "log")


@pytest.mark.xfail(reason="any three sites admit a word", raises=KnownIssueError, strict=True)
def test_two_members_cannot_confirm_a_name_at_a_third():
    def filter_guess(owner_text):
        return create_vocabulary([[owner_text], ["Okafor"], ["Okafor"], *[["cash"]] * 4]).filter_text(
            "Okafor"
        )

    with detect_known_issue():
        assert filter_guess(TEXT) == filter_guess("cash")
