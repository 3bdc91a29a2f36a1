import math
from types import SimpleNamespace

from msgspec.msgpack import encode

from tenbridge.node.hit_documents import answer_row_read
from tenbridge.protocol.documents import Document


def create_replica(text, granted_expiry):
    store = SimpleNamespace(
        read_live_records=lambda rows: [encode(Document(f"id-{row}", text)) for row in rows]
    )
    log = SimpleNamespace(lease=SimpleNamespace(granted_expiry=granted_expiry))
    return SimpleNamespace(state=SimpleNamespace(store=store), log=log)


def test_replica_that_has_not_caught_up_supplies_no_row():
    """A disk from before the site's restore holds other revisions under the same row numbers."""
    replicas = [create_replica("before the restore", -math.inf), create_replica("current", math.inf)]
    replies = []
    answer_row_read(
        SimpleNamespace(get_replica=replicas.__getitem__),
        SimpleNamespace(reply=replies.append),
        {0: [1], 1: [2]},
    )
    assert encode(replies) == encode([[Document("id-2", "current")]])
