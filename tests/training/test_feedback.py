"""Analysts' feedback, from the route to the trained model."""

import asyncio

import numpy as np
import pytest

from tenbridge import AsyncClient
from tenbridge.encoder.contrastive import MAX_NEGATIVES_PER_QUERY, iterate_batches
from tenbridge.errors import InvalidRequestError, NotFoundError
from tenbridge.training.samples import SiteSample, select_negative_pairs, split_pairs
from tests.erasure.test_erasure import create_canary, find_files
from tests.support import LocalCluster
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 1, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    settings = {"encoder_buckets": 4096, "release_gate_tolerance": 1}
    with LocalCluster(tmp_path_factory.mktemp("feedback"), settings, **topology) as cluster:
        yield cluster


def test_negative_pairs_count_only_against_their_own_query():
    pairs = [("a", "good"), ("b", "fine")]
    negative_pairs = [("a", "good"), ("a", "x"), ("a", "y"), ("a", "z"), ("lone", "fine")]
    (batch,) = iterate_batches(pairs, 0, negative_pairs)
    competitors = {
        query: {batch.documents[column] for column in np.flatnonzero(~row)}
        for query, row in zip(batch.queries, batch.mask, strict=True)
    }
    assert (batch.positive_count, batch.queries[2:]) == (2, ["lone"])
    assert len(competitors.pop("a") & {"x", "y", "z"}) == MAX_NEGATIVES_PER_QUERY
    assert competitors == {"b": {"good", "fine"}, "lone": {"fine"}}


def test_negative_pairs_lose_identifiers_and_held_out_texts():
    pairs = [(f"query {index}", f"document {index}") for index in range(100)]
    training_pairs, held_out_pairs = split_pairs(pairs)
    query, document = held_out_pairs[0]
    negative_pairs = [
        (query, "other"),
        ("other", document),
        ("48213907", "other"),
        ("wire 48213907", "other"),
    ]
    sample = SiteSample(pairs, [], negative_pairs).remove_identifiers([])
    assert [(query.strip(), text) for query, text in select_negative_pairs(sample, training_pairs)] == [
        ("wire", "other")
    ]


def test_round_trains_on_the_last_feedback_of_both_kinds(cluster):
    analyst, coordinator = cluster.create_client(), cluster.create_coordinator_client()
    texts = {"deposits": "structured deposits", "toys": "smurfing toys", "loan": "mortgage arrears"}
    cluster.create_client(role="loader").put_documents({"id": key, "text": texts[key]} for key in texts)

    def get_score(query, document_id):
        return {hit.id: hit.score for hit in analyst.search(query, ranking="dense").hits}[document_id]

    judgements = [("smurfing", "deposits", True), ("smurfing", "toys", False), ("mortgage", "loan", False)]
    for query, document_id, is_relevant in judgements:
        analyst.send_feedback(query, document_id, not is_relevant)
    before = [get_score(query, document_id) for query, document_id, _ in judgements]
    analyst.send_feedback(*judgements[0])
    run_command("feedback", *judgements[1][:2], "--not-relevant", "--directory", cluster.directory)

    async def send_with_async_client():
        access = cluster.state.get_site()
        async with AsyncClient(
            access.gateway_urls, access.tokens["analyst"], cluster.state.ca_file
        ) as client:
            await client.send_feedback(*judgements[2])

    asyncio.run(send_with_async_client())
    coordinator.wait_for_version(coordinator.wait_for_round(coordinator.start_round()).model_version)

    after = [get_score(query, document_id) for query, document_id, _ in judgements]
    changes = np.subtract(after, before)
    assert changes[0] > 0.1
    assert max(changes[1:]) < -0.05


def test_feedback_needs_a_query_and_a_document_of_the_own_site(cluster):
    with pytest.raises(NotFoundError, match="no document of this site"):
        cluster.create_client().send_feedback("query", "foreign", True)
    with pytest.raises(InvalidRequestError, match="must not be empty"):
        cluster.create_client().send_feedback("", "foreign", True)


def test_erasure_removes_feedback_with_its_document_or_text(cluster):
    loader, queries = cluster.create_client(role="loader"), []
    for document_id in ("deleted", "rewritten"):
        loader.put_document(document_id, "some text")
        for is_relevant in (True, False):
            queries.append(create_canary())
            cluster.create_client().send_feedback(queries[-1], document_id, is_relevant)
    assert all(find_files(cluster, query) for query in queries)
    loader.delete_document("deleted")
    loader.put_document("rewritten", "another text")
    cluster.create_client(role="admin").erase_deleted_documents()
    assert [path for query in queries for path in find_files(cluster, query)] == []
