"""The audit records of a site with two gateways."""

import json
from datetime import datetime
from pathlib import Path

import pytest

from tenbridge import Client
from tenbridge.errors import InvalidRequestError
from tests.audit.support import read_records
from tests.support import LocalCluster
from tests.support.commands import run_command

GATEWAY = "site-00-gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 1, "shards": 1, "replicas": 1, "nodes_per_site": 1, "gateways_per_site": 2}
    with LocalCluster(tmp_path_factory.mktemp("queries"), {"encoder_buckets": 4096}, **topology) as cluster:
        yield cluster


def open_first_gateway(cluster, role):
    cluster.start()
    site = cluster.state.sites[0]
    return Client(site.gateway_urls[0], site.tokens[role], cluster.state.ca_file)


def test_paging_ends_although_each_page_adds_a_record(cluster):
    with open_first_gateway(cluster, "auditor") as auditor:
        for _ in range(4):
            record_count = len(auditor.query_audit().records)
        cursor = None
        for _ in range(record_count + 1):
            if (cursor := auditor.query_audit(limit=1, cursor=cursor).cursor) is None:
                break
        assert cursor is None


def test_time_beyond_the_calendar_is_refused(cluster):
    with (
        open_first_gateway(cluster, "auditor") as auditor,
        pytest.raises(InvalidRequestError, match="until="),
    ):
        auditor.query_audit(until=datetime.fromisoformat("9999-12-31T23:59:59-05:00"))


def test_crash_loses_no_record_of_a_document_read(cluster):
    with open_first_gateway(cluster, "loader") as loader:
        loader.put_document("a", "forged payslips")
        for _ in range(20):
            loader.get_document("a")
        cluster.kill(GATEWAY)
    records = read_records(Path(cluster.get_process(GATEWAY).data_directory, "audit"), user="loader")
    assert sum(record.fields.get("status") == 200 for record in records) >= 21


def test_partial_deletion_of_a_case_records_the_excepted_ids(cluster):
    with open_first_gateway(cluster, "loader") as loader, open_first_gateway(cluster, "auditor") as auditor:
        loader.delete_cases(["partial"], except_ids=["kept"])
        records = auditor.query_audit(kind="write_attempt", limit=10_000).records
    (fields,) = [each.fields for each in records if each.fields.get("case_ids") == ["partial"]]
    assert (fields["except_id_count"], fields["except_ids"]) == (1, ["kept"])


def test_export_names_the_gateways_that_it_has_not_read(cluster):
    site = cluster.state.sites[0]
    with open_first_gateway(cluster, "auditor") as auditor:
        cluster.wait_until(lambda: auditor.query_audit().other_gateways)
    arguments = (
        "audit",
        "export",
        "--token",
        site.tokens["auditor"],
        "--ca-file",
        cluster.state.ca_file,
        "--url",
    )
    stderr = run_command(*arguments, site.gateway_urls[0], expected_exit_code=1).stderr
    assert "the log of site-00-gateway-1 is incomplete" in stderr
    run_command(*arguments, ",".join(site.gateway_urls))


def test_export_continues_without_the_first_gateway(cluster):
    cluster.kill(GATEWAY)
    result = run_command("audit", "export", "--directory", cluster.directory, expected_exit_code=1)
    processes = {json.loads(line)["process"] for line in result.stdout.splitlines()}
    assert processes == {"site-00-gateway-1", "site-00-node-0"}
