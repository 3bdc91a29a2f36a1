"""Only the texts and metadata of a response's own hits count against its limit."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.errors import LimitExceededError
from tenbridge.index.hits import NO_HITS, join_hit_blocks, split_hit_block
from tenbridge.limits import MAX_RESPONSE_DOCUMENT_BYTES, MAX_TEXT_BYTES
from tenbridge.protocol.documents import Document, compute_shard
from tests.search.test_engine import Gateway
from tests.support import LocalCluster

TIMEOUT_MS = 120_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, settings = tmp_path_factory.mktemp("response-limit"), {"encoder_buckets": 4096}
    with LocalCluster(directory, settings, sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        yield cluster


def test_limit_is_inclusive_and_counts_no_ids(cluster):
    text, hit_count = (
        "inclusive".ljust(MAX_TEXT_BYTES - len("{}"), "."),
        MAX_RESPONSE_DOCUMENT_BYTES // MAX_TEXT_BYTES,
    )
    loader, client = cluster.create_client(role="loader"), cluster.create_client()
    ids = [f"{index:0500}" for index in range(hit_count)]
    assert not loader.put_documents([{"id": each, "text": text} for each in ids]).errors
    search = {"query": "inclusive", "terms": ["inclusive"], "k": hit_count, "timeout_ms": TIMEOUT_MS}
    assert len(client.search(**search).hits) == hit_count
    loader.put_document(ids[0], text + ".")
    with pytest.raises(LimitExceededError):
        client.search(**search)


def test_case_with_chunks_on_several_nodes_counts_once(cluster):
    text, documents = "grouped".ljust(250_000, "."), []
    for case in range(50):
        ids = {compute_shard(each, 2): each for each in (f"case-{case:02}-{index}" for index in range(32))}
        documents += [{"id": each, "text": text, "metadata": {"case_id": case}} for each in ids.values()]
    assert not cluster.create_client(role="loader").put_documents(documents).errors
    response = cluster.create_client().search(
        "grouped", terms=["grouped"], k=50, group_by="case_id", timeout_ms=TIMEOUT_MS
    )
    assert sorted(hit.metadata["case_id"] for hit in response.hits if hit.text == text) == list(range(50))


def test_repetition_does_not_get_the_outcome_of_its_first_batch(indexed_shards):
    async def run_searches():
        gateway = Gateway(indexed_shards)
        answer, record = gateway.answer, msgspec.msgpack.encode(Document("", ""))

        def answer_with_omissions(site, request):
            """Only the second query has an own hit, and only a bulk reply has room for released fields."""
            reply, is_bulk = answer(site, request), request.batch.options.is_bulk
            ids = [each for shard_ids in indexed_shards.ids.values() for each in shard_ids]
            hits = replace(reply.hits, documents=dict.fromkeys(ids if is_bulk else [], record))
            if site == "site-00" and not is_bulk:
                hits = replace(reply.hits, block=join_hit_blocks([NO_HITS, split_hit_block(hits.block)[1]]))
            return replace(reply, hits=hits)

        gateway.answer = answer_with_omissions
        for peer in gateway.network.sites["site-01"]:
            peer.latency_s = 0.05
        return await asyncio.gather(*(gateway.search(query, k=1, trace=True) for query in ("a", "bb")))

    assert [response.trace.rerun_count for response in asyncio.run(run_searches())] == [1, 0]


def test_grouped_identifier_hits_beyond_the_reply_limit_keep_their_documents(cluster):
    account, case_count, documents = "5500221177883344", 18, {}
    texts = ["structured deposits", f"statement {account} ".ljust(245_000, ".")]
    for case in range(case_count):
        ids = {compute_shard(each, 2): each for each in (f"file-{case:02}-{index}" for index in range(32))}
        # The statements of each node fit in a reply, but those of both nodes do not.
        for shard, document_id in ids.items():
            documents[document_id] = (texts[(shard + case) % 2], {"case_id": f"file-{case}", "kind": "aml"})
    rows = [{"id": key, "text": text, "metadata": metadata} for key, (text, metadata) in documents.items()]
    assert not cluster.create_client(role="loader").put_documents(rows).errors
    response = cluster.create_client().search(
        f"{texts[0]} {texts[0]} {account}",
        k=case_count,
        filter={"kind": "aml"},
        group_by="case_id",
        ranking="dense",
        timeout_ms=TIMEOUT_MS,
    )
    assert len(response.hits) == len(response.identifier_hits) == case_count
    hits = response.hits + response.identifier_hits
    assert [hit.id for hit in hits if (hit.text, hit.metadata) != documents[hit.id]] == []


def test_large_chunks_that_lose_to_another_node_do_not_count(cluster):
    texts, documents = ["layering appendix ".ljust(250_000, "."), "layering"], []
    for case in range(80):
        ids = {compute_shard(each, 2): each for each in (f"layer-{case:02}-{index}" for index in range(32))}
        metadata = {"case_id": f"layer-{case}"}
        documents += [{"id": each, "text": texts[shard], "metadata": metadata} for shard, each in ids.items()]
    # These rank below the 20 MB of losing chunks, on both nodes. One has no case.
    last_texts = {
        f"last-{index}": f"layering of funds in report {index} ".ljust(250_000, ".") for index in range(40)
    }
    for index, (key, text) in enumerate(last_texts.items()):
        documents.append({"id": key, "text": text, "metadata": {"case_id": key} if index else {}})
    assert not cluster.create_client(role="loader").put_documents(documents).errors
    response = cluster.create_client().search(
        "layering", terms=["layering"], k=200, group_by="case_id", ranking="dense", timeout_ms=TIMEOUT_MS
    )
    assert [hit.text for hit in response.hits[:80]] == ["layering"] * 80
    assert sorted(hit.id for hit in response.hits[80:] if hit.text == last_texts[hit.id]) == sorted(
        last_texts
    )


def test_winning_chunks_beyond_the_limit_are_refused(cluster):
    text = "oversized".ljust(250_000, ".")
    documents = [{"id": f"big-{case}", "text": text, "metadata": {"case_id": case}} for case in range(150)]
    assert not cluster.create_client(role="loader").put_documents(documents).errors
    search = {"terms": ["oversized"], "k": 150, "group_by": "case_id", "timeout_ms": TIMEOUT_MS}
    with pytest.raises(LimitExceededError, match="lower k"):
        cluster.create_client().search("oversized", **search)
