"""`train` and `excluded_terms` belong to the site, and a node's configuration can only add restrictions."""

import asyncio
import json
from contextlib import closing
from itertools import product
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from tenbridge.config import NodeConfig
from tenbridge.node.builds.training_policy import TrainingPolicy
from tenbridge.protocol.data_loss import DataLoss
from tenbridge.protocol.policy import TrainingSettings
from tenbridge.protocol.site import SAMPLE_PAIRS, SAMPLE_TEXTS, PairsRequest, TextsRequest
from tenbridge.storage.shard_state import ShardState
from tests.process.support import create_network
from tests.security.support import get_config_path
from tests.storage.support import apply_command
from tests.support.commands import run_command, run_json_command

SETTINGS = {"encoder_buckets": 4096, "release_gate_tolerance": 1}
WORDS = ["heron", "okapi", "tapir", "gecko", "lemur", "bison", "otter", "viper"]


def load_pairs(cluster):
    loader = cluster.create_client(role="loader")
    texts = [f"{first} {second}" for first in WORDS for second in WORDS]
    loader.put_documents({"id": text, "text": text} for text in texts)
    loader.put_training_pairs({"query": text.split()[0], "document_id": text} for text in texts)


def prepend_config(cluster, name, lines):
    path = get_config_path(cluster, name)
    path.write_text(f"{lines}\n{path.read_text()}")


def run_round(cluster):
    coordinator = cluster.create_coordinator_client()
    return coordinator.wait_for_round(coordinator.start_round())


def test_strictest_configuration_migrates_once_and_the_policy_decides_rounds(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    admin, nodes = cluster.create_client(role="admin"), cluster.list_names("node")
    options = ("--directory", cluster.directory)
    load_pairs(cluster)
    prepend_config(cluster, nodes[1], 'excluded_terms = ["Maria Lopez"]')
    prepend_config(cluster, nodes[2], 'train = false\nexcluded_terms = ["Ana Ruiz"]')
    cluster.restart(*nodes)
    cluster.wait_until_healthy()
    assert "opted out of training" in run_round(cluster).failure_reason
    policy = admin.get_policy()
    assert (policy.train, policy.excluded_terms) == (False, ["Ana Ruiz", "Maria Lopez"])

    run_command("policy", "train", "on", *options)
    run_command("policy", "exclude", *WORDS, *options)
    assert "no training pairs" in run_round(cluster).failure_reason
    assert (
        "'Ana'" in run_command("policy", "exclude", "--remove", "Ana", *options, expected_exit_code=1).stderr
    )
    policy = run_json_command("policy", "exclude", "--remove", "Ana Ruiz", *WORDS, *options)
    assert (policy["train"], policy["excluded_terms"]) == (True, ["Maria Lopez"])
    records = run_command("audit", "export", "--kind", "policy_change", *options).stdout
    assert json.loads(records.splitlines()[-1])["fields"]["change"]["excluded_term_count"] == 1
    assert "Maria Lopez" not in records

    cluster.restart(*nodes)
    cluster.wait_until_healthy()
    assert run_round(cluster).state == "committed"
    assert admin.get_policy().excluded_terms == ["Maria Lopez"]


def test_training_needs_one_report_of_every_node_and_an_open_site(tmp_path):
    state, network, shards = ShardState(tmp_path, is_replicated=False), MagicMock(), MagicMock()
    commit_command = AsyncMock(side_effect=lambda command: apply_command(state, command))
    shards.get_replica.return_value = MagicMock(state=state, log=AsyncMock(), commit_command=commit_command)
    policy = TrainingPolicy(network, MagicMock(), shards, MagicMock())
    site, (_, import_settings) = network.get_site.return_value, network.register.call_args.args
    site.serving_peers = [SimpleNamespace(name="a"), SimpleNamespace(name="b")]
    site.call_leader = lambda shard, method, request, timeout_s: import_settings(None, request)

    def read_settings(**configured_by_reachable_node):
        site.call_all = AsyncMock(return_value=configured_by_reachable_node)
        return asyncio.run(policy.read_settings())

    default, strict = TrainingSettings(), TrainingSettings(excluded_terms=("heron",))
    assert not read_settings(a=default).train
    assert read_settings(a=default, b=strict) == strict
    assert read_settings(a=default) == strict
    state.control.access.close_site(DataLoss("reason"), 0)
    assert not read_settings(a=default, b=strict).train


def test_document_that_any_share_filter_hides_is_not_sampled(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1, replicas=1, nodes_per_site=1)
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    for risk, country in product(("high", "low"), ("DE", "IT")):
        loader.put_document(text := f"{risk} {country}", text, {"risk": risk, "country": country})
        loader.put_training_pairs([{"query": "query", "document_id": text}])

    async def sample_texts():
        with closing(create_network(cluster, "site-00-node-0", NodeConfig)) as network:
            site = network.get_site("site-00")
            reply = await site.call_any(SAMPLE_PAIRS, PairsRequest(0, b"", b"\xff" * 33, 10), 30)
            texts = await site.call_any(SAMPLE_TEXTS, TextsRequest(0, 0, 10, 0), 30)
        assert sorted(texts) == sorted(text for _, text in reply.pairs)
        return sorted(texts)

    assert len(asyncio.run(sample_texts())) == 4
    admin.change_policy(share_filters={"site-01": {"risk": "high"}})
    assert asyncio.run(sample_texts()) == ["high DE", "high IT"]
    admin.change_policy(share_filters={"site-01": {"risk": "high"}, "*": {"country": "IT"}})
    assert asyncio.run(sample_texts()) == ["high IT"]
