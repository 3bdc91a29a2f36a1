import asyncio
import math
import threading
from types import SimpleNamespace

from msgspec.msgpack import encode

from tenbridge.node.hit_documents import answer_row_read
from tenbridge.protocol.documents import Document
from tenbridge.terms.scan import MAX_RESIDENT_ROWS


def create_replica(text, granted_expiry):
    store = SimpleNamespace(
        read_live_records=lambda rows: [encode(Document(f"id-{row}", text)) for row in rows]
    )
    log = SimpleNamespace(lease=SimpleNamespace(granted_expiry=granted_expiry))
    return SimpleNamespace(state=SimpleNamespace(store=store), log=log, rows=SimpleNamespace(row_count=3))


def test_replica_that_has_not_caught_up_supplies_no_row():
    """A disk from before the site's restore holds other revisions under the same row numbers."""
    replicas = [create_replica("before the restore", -math.inf), create_replica("current", math.inf)]
    replies = []
    answer_row_read(
        SimpleNamespace(get_replica=replicas.__getitem__, replicas=dict(enumerate(replicas))),
        SimpleNamespace(reply=replies.append),
        {0: [1], 1: [2]},
    )
    assert encode(replies) == encode([[Document("id-2", "current")]])


def test_large_node_reads_outside_the_event_loop():
    replica, threads, functions = create_replica("text", math.inf), [], []
    replica.rows.row_count = MAX_RESIDENT_ROWS + 1
    replica.state.store.read_live_records = lambda rows: threads.append(threading.current_thread()) or []
    shards = SimpleNamespace(get_replica=lambda _: replica, replicas={0: replica})
    answer_row_read(shards, SimpleNamespace(answer_in_task=functions.append), {0: [1]})
    assert asyncio.run(functions[0]()) == []
    assert len(threads) == 1
    assert threads[0] is not threading.current_thread()
