"""One node of three has a slow fsync."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.errors import NotLeaderError
from tenbridge.node.maintenance.health import NodeHealth
from tenbridge.node.maintenance.leadership import LeadershipBalancer
from tenbridge.node.state import backlog
from tenbridge.service import TaskSet
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import apply_patches, get_data_directory, list_replica_nodes
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time
from tests.support import wait_until

SLOW_NODE = "site-00-node-0"
CLIENT_COUNT, BATCH_SIZE = 3, 200


@pytest.fixture
def cluster(start_cluster):
    with apply_patches("simulate_disk_faults"):
        cluster = start_cluster(settings=SETTINGS | {"first_round_document_count": 10**8}, sites=1, shards=8)
    wait_until(lambda: get_leader(cluster) == SLOW_NODE)
    return cluster


def get_leader(cluster):
    return list_replica_nodes(cluster.create_client(), 0)[0]


def delay_fsync(cluster, delay_ms):
    Path(f"{get_data_directory(cluster, SLOW_NODE)}.delay-fsync").write_bytes(bytes(delay_ms))


def create_prose_texts():
    generator = random.Random(1)
    words = [
        "".join(generator.choices("bcdefghiklmnoprtu", k=generator.randint(3, 9))) for _ in range(30_000)
    ]
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
    return [" ".join(generator.choices(words, cum_weights=weights, k=1_000)) for _ in range(BATCH_SIZE)]


def measure_load_rate(cluster, texts, duration_s):
    """Return the documents per second that `CLIENT_COUNT` clients save in batches of `texts`."""
    start_time, counter = time.monotonic(), itertools.count()

    def send_batches(loader):
        while time.monotonic() < start_time + duration_s:
            documents = [{"id": f"{start_time}-{next(counter)}", "text": text} for text in texts]
            assert loader.put_documents(documents).acknowledged == len(texts)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_batches, [cluster.create_client(role="loader") for _ in range(CLIENT_COUNT)]))
    return next(counter) / (time.monotonic() - start_time)


@pytest.mark.xfail(reason="puts wait until the leader resigns", raises=KnownIssueError, strict=True)
def test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts(monkeypatch):
    """The node's limiter, health checks and balancer run in virtual time, while one write hangs."""
    monkeypatch.setattr(backlog, "read_clock", read_time)
    monkeypatch.setattr(backlog, "measure_write_seconds", read_time)
    replica = Mock(record=None, log=Mock(has_slow_disk=False, has_recent_disk_lag=False))
    replica.state.hidden_records.has_unknown_ids.return_value = False
    replica.state.directory.is_marked_corrupt.return_value = False
    replica.terms.is_falling_behind.return_value = False
    replica.terms.count_backlog_bytes.return_value = backlog.MAX_NODE_BACKLOG_BYTES
    shards = Mock(replicas={0: replica}, record=None)
    budget = Mock(acquire_bytes=AsyncMock(), estimate_search_rate=lambda: 0)

    def require_leadership():
        if replica.log.resign_to_writable_follower.called:
            raise NotLeaderError("resigned")

    async def measure_wait():
        """Return the time until the put is admitted, or may go to another leader."""
        tasks, start_time = TaskSet(), read_time()
        health = NodeHealth(shards, Mock(), Mock(is_stalled=False), Mock(is_stalled=False), tasks)
        LeadershipBalancer(shards, health, tasks)
        with suppress(NotLeaderError):
            async with backlog.BacklogLimiter(shards, budget).reserve_bytes(10**6, require_leadership):
                pass
        wait_s = read_time() - start_time
        await tasks.close()
        return wait_s

    wait_s = run_in_virtual_time(measure_wait())
    assert wait_s < backlog.MAX_BACKLOG_WAIT_S / 2
    with detect_known_issue():
        assert wait_s < 2


def test_load_beside_a_slow_node_reaches_half_the_rate_without_it(cluster):
    texts = create_prose_texts()
    delay_fsync(cluster, 300)
    # A handover after another fault takes at most 8 s.
    measure_load_rate(cluster, texts, 9)
    slow_rate = measure_load_rate(cluster, texts, 10)
    cluster.kill(SLOW_NODE)
    time.sleep(3)
    stopped_rate = measure_load_rate(cluster, texts, 7)
    with detect_known_issue():
        assert slow_rate >= stopped_rate / 2
