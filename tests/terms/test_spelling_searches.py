"""Spellings through the API, also while a shard's only replica builds its term index again."""

import shutil

import pytest

from tenbridge.terms.shard_terms import MAX_PENDING_ROWS
from tests.process.support import SEARCH_TIMEOUT_MS, get_data_directory, put_texts
from tests.support import LocalCluster

TEXTS = {
    "iban": "to GB29NWBK60161331926819",
    "invoice": "Invoice: 12345678",
    "list": "invoice 1234, 5678",
    "amount": "Jos\u00e9 Mu\u00f1oz wired $73,710.00",
    "other": "Jose Munoz wired 73710.50 for 12345678, without an invoice",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 1, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with LocalCluster(tmp_path_factory.mktemp("spellings"), {"encoder_buckets": 256}, **topology) as cluster:
        documents = [{"id": name, "text": text} for name, text in TEXTS.items()]
        assert cluster.create_client(role="loader").put_documents(documents).errors == []
        yield cluster


def run_search(cluster, query, **options):
    return cluster.create_client().search(query, timeout_ms=SEARCH_TIMEOUT_MS, **options)


@pytest.mark.parametrize(
    ("terms", "expected"),
    [(["invoice 1234 5678"], {"invoice", "list"}), (["JOSE MUNOZ", "73.710,00"], {"amount"})],
)
def test_any_reading_of_each_term_matches(cluster, terms, expected):
    assert {hit.id for hit in run_search(cluster, "payment", terms=terms).hits} == expected


def test_zero_padded_account_finds_only_its_digits_and_has_a_notice(cluster):
    put_texts(cluster, {"padded": "account 004498765432", "unpadded": "account 098765432"})
    assert [hit.id for hit in run_search(cluster, "098765432").identifier_hits] == ["unpadded"]
    by_query = run_search(cluster, "004498765432")
    by_term = run_search(cluster, "account", terms=["004498765432"])
    assert [hit.id for hit in by_query.identifier_hits] == [hit.id for hit in by_term.hits] == ["padded"]
    for (notice,) in (by_query.notices, by_term.notices):
        assert notice.code == "possible_match" and "'004498765432' in another form" in notice.detail


def test_query_of_many_account_numbers_is_answered(cluster):
    query = " ".join(str(12_345_678 + index) for index in range(1_630))
    assert {hit.id for hit in run_search(cluster, query).identifier_hits} == {"invoice", "other"}


def test_short_amount_is_found_among_many_equal_fractions(cluster):
    texts = {f"card-{index}": f"card payment of ${100 + index % 800}.50" for index in range(25_000)}
    put_texts(cluster, texts | {"gift": "gift card of $50"})
    client = cluster.create_client(read_retry_timeout_s=120)
    hits = client.search("gift card", terms=["$50"], timeout_ms=SEARCH_TIMEOUT_MS).hits
    assert [hit.id for hit in hits] == ["gift"]


def test_first_answer_after_the_loss_of_all_segments_is_complete(cluster):
    documents = ({"id": str(index), "text": f"note {index}"} for index in range(MAX_PENDING_ROWS))
    cluster.create_client(role="loader").put_documents(documents)
    (name,) = cluster.list_names("node")
    cluster.terminate(name)
    shutil.rmtree(get_data_directory(cluster, name) / "terms")
    cluster.restart(name)
    response = cluster.wait_until(lambda: run_search(cluster, "GB29 NWBK 6016 1331 9268 19 5000 EUR"))
    assert [hit.id for hit in response.identifier_hits] == ["iban"]
