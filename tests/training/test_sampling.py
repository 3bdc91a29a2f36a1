import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from tenbridge.node.builds.samples import PAGE_SIZE, SiteSampler
from tenbridge.protocol.documents import StoredPair
from tenbridge.protocol.policy import SharingRules, SitePolicy
from tenbridge.protocol.site import PairsRequest


def test_pairs_of_private_documents_do_not_lengthen_an_event_loop_turn():
    pairs = [(row.to_bytes(2), StoredPair(str(row), row)) for row in range(1000)]
    shards = MagicMock()
    replica = shards.get_replica.return_value = MagicMock(log=AsyncMock())
    replica.open_reader().read_documents = lambda rows: [SimpleNamespace(text="shared") for _ in rows]
    store = replica.state.store
    store.scan_pairs = lambda start_key: (item for item in pairs if item[0] >= start_key)
    store.find_row.side_effect = lambda document_id: document_id
    replica.shared_rows.is_live = lambda row: row == 999
    shards.policy, replica.state.control.sharing = SitePolicy(), SharingRules()
    sampler = SiteSampler(MagicMock(), shards, AsyncMock(), AsyncMock())
    sampled_pairs, next_key = [], b""
    while next_key is not None:
        store.find_row.reset_mock()
        reply = asyncio.run(sampler._read_pair_page(None, PairsRequest(0, next_key, b"\xff", 10)))
        assert store.find_row.call_count <= PAGE_SIZE
        sampled_pairs += reply.pairs
        next_key = reply.next_key
    assert sampled_pairs == [("999", "shared")]
