"""One node of three has a slow fsync."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import apply_patches, get_data_directory, list_replica_nodes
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
def test_stalled_builds_of_one_replica_in_three_do_not_delay_bulk_puts(cluster):
    loader, texts = cluster.create_client(role="loader"), create_prose_texts()
    Path(f"{get_data_directory(cluster, SLOW_NODE) / 'terms'}.hang-fsync").touch()
    for batch_index in range(20):
        documents = [{"id": f"{batch_index}-{index}", "text": text} for index, text in enumerate(texts)]
        start_time = time.monotonic()
        assert loader.put_documents(documents).acknowledged == len(texts)
        with detect_known_issue():
            # A resignation takes over 2 s, so it cannot end while puts of this duration fill the backlog.
            assert time.monotonic() - start_time < 0.5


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
