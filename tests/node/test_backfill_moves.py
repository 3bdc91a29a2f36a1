"""A running build follows moves and restarts, and a late site builds the version that it needs."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.builds import backfill
from tenbridge.node.builds.build_selection import BuildSelector
from tests.node.test_backfill import MODEL, NAMES, ROW_COUNT, SHARDS, Index, Node

HOUR_S = 3_600
MAX_TURNS = 200_000


class SteppingNode(Node):
    """Embeds one row per step, and only the rows below `row_limit`."""

    def __init__(self, name, nodes):
        super().__init__(name, nodes, 0)
        self.row_limit = ROW_COUNT
        self.shards = self.backfill._shards
        self.shards.record.models = (MODEL,)
        nodes[name] = self

    async def embed_rows(self, replica, sha256, rows, is_cancelled):
        for row in rows[:, None]:
            while row >= self.row_limit and not is_cancelled():
                await asyncio.sleep(0)
            if is_cancelled():
                return
            self.index.write_vectors(replica.shard, row, row[:, None])
            self.embedded_count += 1
            await asyncio.sleep(0)

    def count_vectors(self, shard=slice(None)):
        return int((~np.isnan(self.index.vectors[shard])).sum())


async def run_until(nodes, condition):
    for turn in range(MAX_TURNS):
        if turn % 50 == 0:
            if condition():
                return
            for node in nodes:
                await node.backfill._supervise_build()
        await asyncio.sleep(0)
    raise AssertionError(f"the condition is false after MAX_TURNS={MAX_TURNS}")


def are_complete(nodes):
    return all(node.count_vectors() == len(SHARDS) * ROW_COUNT for node in nodes)


@pytest.fixture
def nodes(monkeypatch):
    limits = {"BLOCK_ROWS": 10, "EMPTY_PEER_SKIP_S": 0, "RETRY_INTERVAL_S": 0, "PENDING_REPLY_S": HOUR_S}
    for name, value in limits.items():
        monkeypatch.setattr(backfill, name, value)
    monkeypatch.setattr(backfill, "read_clock", lambda: 0.0)
    nodes = {}
    for name in NAMES:
        SteppingNode(name, nodes)
    return nodes


def test_learner_that_catches_up_during_a_build_copies_the_vectors_of_all_its_shards(nodes):
    voters, learner = list(nodes.values()), SteppingNode("learner", nodes)
    for voter in voters:
        voter.index.vectors[:, :100, 0], voter.row_limit = np.arange(100), 100
    statuses = [replica.log.get_status() for replica in learner.shards.replicas.values()]

    async def run_build():
        for status in statuses[1:]:
            status.caught_up = False
        await run_until(nodes.values(), lambda: learner.count_vectors() == 100)
        for status in statuses:
            status.caught_up = True
        await run_until(nodes.values(), lambda: learner.count_vectors() == 100 * len(SHARDS))

    asyncio.run(run_build())
    assert sum(node.embedded_count for node in nodes.values()) == 0


def test_new_voter_takes_over_the_blocks_of_the_former_one(nodes):
    SteppingNode("fourth", nodes)
    members = [*NAMES[1:], "fourth"]
    voters = [nodes[name] for name in members]
    for node in nodes.values():
        node.row_limit = 90

    async def run_build():
        await run_until(nodes.values(), lambda: all(node.count_vectors(0) >= 90 for node in nodes.values()))
        for node in nodes.values():
            node.row_limit = ROW_COUNT
            for replica in node.shards.replicas.values():
                replica.members = members
        await run_until(nodes.values(), lambda: are_complete(voters))

    asyncio.run(run_build())
    assert nodes["fourth"].embedded_count > 0.2 * len(SHARDS) * ROW_COUNT
    assert sum(node.embedded_count for node in nodes.values()) < 1.1 * len(SHARDS) * ROW_COUNT


def test_peer_that_lacks_one_shard_still_embeds_its_blocks_of_the_others(nodes):
    owner = nodes[NAMES[0]]
    serve_vectors = owner.handler

    async def refuse_first_shard(caller, request):
        if request.shard == 0:
            raise UnavailableError("this node does not host shard=0")
        return await serve_vectors(caller, request)

    owner.handler, others = refuse_first_shard, [nodes[name] for name in NAMES[1:]]
    asyncio.run(run_until(others, lambda: are_complete(others)))
    assert owner.embedded_count > 0.2 * len(SHARDS) * ROW_COUNT


def test_restarted_owner_takes_its_block_back(nodes):
    owner, substitute = nodes[NAMES[0]], nodes[NAMES[1]]
    request = owner.backfill._create_request(owner.shards.replicas[0], MODEL.sha256, 0)
    substitute.row_limit = owner.row_limit = 4

    async def produce_block():
        tasks = [substitute.backfill._start_owned_block(request)]
        await run_until([], lambda: substitute.count_vectors() == 4)
        tasks.append(owner.backfill._start_owned_block(request))
        await run_until([], lambda: owner.count_vectors() == 4)
        substitute.row_limit = owner.row_limit = ROW_COUNT
        await asyncio.gather(*tasks)

    asyncio.run(produce_block())
    assert (substitute.embedded_count, owner.embedded_count, substitute.count_vectors()) == (4, 6, 10)


def test_late_site_completes_a_rollback_before_the_version_that_it_replaces():
    missed_model = SimpleNamespace(sha256="missed", dimension=1, version=1)
    indexes = {missed_model.sha256: Index(), MODEL.sha256: Index()}
    indexes[MODEL.sha256].vectors[:] = 1
    indexes[MODEL.sha256].vectors[SHARDS[0], 0] = float("nan")
    late = Node(NAMES[0], {}, 0).backfill
    late._shards.get_index = late._embedder.require_index = indexes.get
    late._shards.record.models = (missed_model, MODEL)
    late._fill_index = Mock(side_effect=lambda _: asyncio.sleep(0))
    asyncio.run(late._supervise_build())
    assert [call.args[0] for call in late._fill_index.call_args_list] == [missed_model, MODEL]


@pytest.mark.parametrize(
    ("active_hours", "building_hours", "is_site_late", "expected_digests"),
    [
        (4, 5, True, ["building"]),
        # The site serves again within an hour.
        (1, 5, True, ["active"]),
        # Both builds end before the timeout.
        (2, 2.5, True, ["active"]),
        # Peers have the active version.
        (4, 5, False, ["active"]),
    ],
)
def test_site_defers_a_missed_version_only_if_that_shortens_its_absence(
    active_hours, building_hours, is_site_late, expected_digests
):
    selector = BuildSelector(5.5 * HOUR_S)
    for now in range(0, 600, 10):
        counts = {"active": int(active_hours * HOUR_S) - now, "building": int(building_hours * HOUR_S)}
        digests = selector.select_digests(counts, is_site_late, now)
    assert digests == expected_digests
    assert selector.select_digests({"active": 1}, is_site_late, 600) == ["active"]
