"""Every HTTP route against every role, and every remote method against every kind of caller.

The tables are written out, not derived from the code: a new route or method fails until it is listed.
"""

import asyncio
import re
from pathlib import Path

import pytest

import tenbridge
from tenbridge.config import ALL_ROLES
from tenbridge.gateway.processes import messages
from tenbridge.protocol.method import Method
from tests.security.support import list_methods, open_http_client, open_network
from tests.support import LocalCluster

PUBLIC = None
PUBLIC_ROUTES = dict.fromkeys(["GET /livez", "GET /readyz", "GET /metrics", "GET /openapi.json"], PUBLIC)

GATEWAY_ROUTES = PUBLIC_ROUTES | {
    "POST /v1/search": "analyst",
    "POST /v1/search/batch": "analyst",
    "GET /v1/documents/{id}": "analyst loader",
    "GET /v1/document": "analyst loader",
    "PUT /v1/documents/{id}": "loader",
    "DELETE /v1/documents/{id}": "loader",
    "POST /v1/documents": "loader",
    "GET /v1/documents": "loader",
    "POST /v1/deletions": "loader",
    "POST /v1/chunk-ids": "loader",
    "POST /v1/padded-ids": "loader",
    "POST /v1/case-documents": "loader",
    "POST /v1/file-ids": "loader",
    "POST /v1/file-documents": "loader",
    "GET /v1/private-count": "loader",
    "POST /v1/cancellations": "loader admin analyst approver",
    "POST /v1/document-reads": "loader",
    "POST /v1/training-pairs": "loader",
    "GET /v1/status": "analyst loader approver auditor admin",
    "GET /v1/identity": "analyst loader approver auditor admin",
    "GET /v1/consortium": "analyst loader approver auditor admin",
    "GET /": PUBLIC,
    "GET /console/{name}": PUBLIC,
    "GET /v1/policy": "admin auditor",
    "PATCH /v1/policy": "admin",
    "GET /v1/tokens": "admin auditor",
    "POST /v1/tokens": "admin",
    "DELETE /v1/tokens/{name}": "admin",
    "POST /v1/audit/query": "auditor",
    "POST /v1/access-requests": "analyst",
    "GET /v1/access-requests": "analyst",
    "GET /v1/access-requests/{request_id}": "analyst",
    "GET /v1/access-inbox": "approver",
    "GET /v1/access-inbox/{request_id}": "approver",
    "POST /v1/access-inbox/{request_id}/approval": "approver",
    "POST /v1/access-inbox/{request_id}/denial": "approver",
    "POST /v1/watches": "analyst",
    "GET /v1/watches": "analyst admin",
    "DELETE /v1/watches/{watch_id}": "analyst admin",
    "GET /v1/watch-events": "analyst",
    "POST /v1/feedback": "analyst",
    "GET /v1/backup": "admin",
    "POST /v1/restore": "admin",
    "POST /v1/restore/start": "admin",
    "POST /v1/restore/finish": "admin",
    "POST /v1/restore/accept-loss": "admin",
    "POST /v1/erasures": "admin",
    "PUT /v1/nodes": "admin",
    "DELETE /v1/unwiped-nodes/{name}": "admin",
    "GET /v1/upgrade": "admin",
    "POST /v1/upgrade/finalize": "admin",
}

COORDINATOR_ROUTES = PUBLIC_ROUTES | {
    "GET /v1/status": "operator",
    "GET /v1/rounds": "operator",
    "POST /v1/rounds": "operator",
    "GET /v1/rounds/{round}": "operator",
    "GET /v1/models": "operator",
    "POST /v1/models": "operator",
    "GET /v1/models/{version}/weights": "operator",
    "POST /v1/rollbacks": "operator",
    "GET /v1/upgrade": "operator",
    "POST /v1/upgrade/finalize": "operator",
}

# By relation to the called node, which is site-00-node-0.
CALLERS = {
    "own_node": "site-00-node-1",
    "own_gateway": "site-00-gateway-0",
    "foreign_node": "site-01-node-0",
    "foreign_gateway": "site-01-gateway-0",
    "coordinator": "coordinator-0",
}

NODE_METHODS = {
    "own_node": """
        read_placement announce_placement read_placement_report confirm_removal
        replicate announce_record fetch_model get_vectors sample_pairs sample_texts commit_reservation
        commit_manifest commit_record read_local_witness get_node_status search_shards ping_search
        reserve_number store_model read_witness adopt_record read_model store_features read_segment
        list_segments assign_lists
        announce_policy report_quota_usage read_policy read_configured_training import_training_settings
        read_flushed_revision confirm_open_site list_restoring_shards relink_chunks await_chunk_links
        await_all_chunk_links
        abandon_versions commit_abandoned_versions finish_witness_repair commit_witness_repair
        read_node_history announce_restore close_site verify_site_id search_shards_bulk cancel_backup
        add_access_request read_access_request list_access_requests list_requesters
        ping_node forward_call serve_forwarded_call find_continuation erase_references read_verified_positions
        probe_leader
        scan_watched_shard read_site_scope read_visibility_history exchange_clocks delete_inherited_chunks
        list_audit_copies stream_audit_block sync_audit_copy extend_audit_copy release_audit_copy
    """,
    "own_gateway": """
        list_audit_copies stream_audit_block sync_audit_copy extend_audit_copy release_audit_copy
        read_recovered_audit
        confirm_wiped_node cancel_admin_action resize_site_once apply_legacy_flags
        add_watch delete_watch list_watches list_watch_events sync_poller await_watch update_lane
        acknowledge_events scan_watched_site add_feedback
        put_documents delete_documents delete_cases add_pairs get_document search_site ping_search
        list_records
        list_file_documents count_private_documents link_chunks delete_legacy_chunks
        find_chunk_ids list_case_documents read_documents search_site_bulk read_rows await_retirement
        get_search_counters get_site_status gateway_heartbeat adopt_record read_model
        relay_model_chunk exchange_tokens
        adopt_sharing_rules
        read_policy describe_policy commit_admin_action read_tokens read_wall_time verify_site_id read_audit
        cancel_command decide_unless_cancelled
        review_access_request decide_access_request list_access_requests ping_node forward_call
        probe_leader
        open_export read_export close_export import_entries erase_dead_rows find_padded_ids
        await_positions update_policy_copy read_erasure_scope
        read_removals find_retained_indexes find_revived_items run_revival_check exchange_revival_checks
        update_recovery restore_policy read_placement resize_site exchange_site_software raise_shard_level
    """,
    "foreign_node": "read_member_model read_placement",
    "foreign_gateway": """
        scan_watched_site
        search_site search_site_bulk ping_search await_retirement read_member_model read_placement
        submit_access_request read_own_access_request list_own_access_requests list_own_requesters
    """,
    "coordinator": """
        abandon_versions finish_witness_repair
        get_site_progress run_round_step read_masked_update store_vocabulary
        read_site_level read_placement end_round fence_versions ping_node forward_call
        probe_leader
        reserve_number store_model read_witness adopt_record read_model
    """,
}

COORDINATOR_METHODS = {
    "own_node": "read_version_history read_coordinator_model",
    "own_gateway": "get_overview",
    "foreign_node": "read_version_history read_coordinator_model",
    "foreign_gateway": "get_overview",
    "coordinator": "list_reachable_sites read_coordinator_model exchange_coordinator_software",
}

# These run over a socket pair between one gateway's processes, so no server may accept them.
LOCAL_METHODS = {each.name: each for each in vars(messages).values() if isinstance(each, Method)}

# No MessagePack value starts with this byte, so a permitted call fails to decode and has no effect.
UNDECODABLE_BODY = b"\xc1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("authorization")
    with LocalCluster(directory, settings={"encoder_buckets": 4096}, sites=2, shards=1) as cluster:
        yield cluster


@pytest.mark.parametrize("server", ["gateway", "coordinator"])
def test_every_route_accepts_exactly_its_roles(cluster, server):
    state = cluster.state
    own_site, other_site = state.sites
    secrets = {
        **own_site.tokens,
        **{f"foreign-{role}": secret for role, secret in other_site.tokens.items()},
        "operator": state.coordinator.token,
        "unknown": "tb_unknown",
        "unknown-named": "tbn_unknown",
        "anonymous": None,
    }
    if server == "gateway":
        url, table, known_users = own_site.gateway_urls[0], GATEWAY_ROUTES, ALL_ROLES
    else:
        url, table, known_users = state.coordinator.urls[0], COORDINATOR_ROUTES, ["operator"]
    with open_http_client(cluster) as http:
        paths = http.get(f"{url}/openapi.json").json()["paths"]
        assert {f"{method.upper()} {path}" for path in paths for method in paths[path]} == table.keys()
        for route, roles in table.items():
            method, path = re.sub(r"\{\w+\}", "1", route).split()
            for user, secret in secrets.items():
                headers = {"Authorization": f"Bearer {secret}"} if secret else {}
                status = http.request(method, url + path, headers=headers, content=b"?").status_code
                if roles is PUBLIC or user in roles.split():
                    assert status not in (401, 403, 405, 500), (route, user)
                else:
                    assert status == (403 if user in known_users else 401), (route, user)


def test_tables_list_every_method():
    methods = list_methods()
    assert set(" ".join([*NODE_METHODS.values(), *COORDINATOR_METHODS.values()]).split()) == methods.keys()
    # An imported method would be counted twice, and hide a definition.
    assert not any(method is methods.get(name) for name, method in LOCAL_METHODS.items())
    # Any other method that is defined outside `protocol` would escape the tables.
    sources = [path.read_text() for path in Path(tenbridge.__file__).parent.rglob("*.py")]
    definition_count = sum(len(re.findall(r"(?<!class )\bMethod\(", source)) for source in sources)
    assert definition_count == len(methods) + len(LOCAL_METHODS)


@pytest.mark.parametrize("relation", CALLERS)
@pytest.mark.parametrize(
    ("server", "table"), [("site-00-node-0", NODE_METHODS), ("coordinator-0", COORDINATOR_METHODS)]
)
def test_every_method_accepts_exactly_its_callers(cluster, server, table, relation):
    async def call_methods():
        codes = {}
        with open_network(cluster, CALLERS[relation]) as network:
            for name, method in (LOCAL_METHODS | list_methods()).items():
                result = asyncio.get_running_loop().create_future()
                network.get_peer(server).start_call(method, UNDECODABLE_BODY, 30, result.set_result)
                codes[name] = (await asyncio.wait_for(result, 30)).code
        return codes

    expected_codes = dict.fromkeys(LOCAL_METHODS | list_methods(), "unsupported_method")
    expected_codes |= dict.fromkeys(" ".join(table.values()).split(), "permission_denied")
    expected_codes |= dict.fromkeys(table[relation].split(), "invalid_request")
    assert asyncio.run(call_methods()) == expected_codes
