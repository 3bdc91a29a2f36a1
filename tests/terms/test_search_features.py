"""Terms, identifiers, filters, grouping, batches and privacy, on a real cluster."""

import pytest

from tenbridge.errors import InvalidRequestError
from tests.support.commands import run_command, run_json_command

OWN, FOREIGN, THIRD = "site-00", "site-01", "site-02"
TIMEOUT_MS = 30_000


@pytest.fixture(scope="module")
def search(cluster):
    for site in cluster.site_names:
        documents = [
            {
                "id": f"alert/{index}",
                "text": f"structured cash deposits number{'x' * (index % 7)} at branch {'yz'[index % 2]}",
                "metadata": {
                    "case_id": f"alerts-{index % 5}",
                    "kind": ["fraud", "credit"][index % 2],
                    "amount": index,
                    "opened": f"2024-01-{1 + index % 28:02}T12:00:00Z",
                },
            }
            for index in range(1500)
        ]
        documents += [
            {"id": "spaced", "text": "Paid to 4417 1234 5678 9113 by Maria Lopez"},
            {"id": "dashed", "text": "Lopez, Maria: card 4417-1234-5678-9113"},
            {"id": "near", "text": "card 4417 1234 5678 9114"},
            {"id": "secret", "text": "card 4417123456789113 of Maria Lopez", "private": True},
        ]
        assert cluster.create_client(site, "loader").put_documents(documents).errors == []
    cluster.create_client(FOREIGN, "admin").change_policy(released_fields=["kind", "case_id"])
    client = cluster.create_client(OWN)

    def search(query="cash deposits", k=10, **options):
        return client.search(query, k, timeout_ms=TIMEOUT_MS, **{"min_coverage": 1} | options)

    search.client = client
    cluster.wait_until(lambda: len(search(k=1000, terms=["lopez"]).hits) == 7)
    return search


def list_hits(hits):
    return sorted((hit.site, hit.id) for hit in hits)


@pytest.mark.parametrize("number", ["4417123456789113", "4417 1234 5678 9113", "4417-1234-5678-9113"])
def test_an_identifier_finds_every_spelling_but_no_foreign_private_document(search, number):
    response = search(f"structured cash deposits {number}")
    expected = [(site, name) for site in (OWN, FOREIGN, THIRD) for name in ("dashed", "spaced")]
    assert list_hits(response.identifier_hits) == sorted([*expected, (OWN, "secret")])
    assert all((hit.text is not None) == (hit.site == OWN) for hit in response.identifier_hits)
    scores = {
        (hit.site, hit.id): hit.score for hit in search(f"Maria Lopez card {number}", 1000, exact=True).hits
    }
    for hit in search(f"Maria Lopez card {number}").identifier_hits:
        assert hit.score == pytest.approx(scores[hit.site, hit.id])
    assert (FOREIGN, "secret") not in scores


def test_identifier_hits_are_present_only_for_a_query_with_an_identifier(search):
    assert search().identifier_hits is None
    response = search("cash 999988887777")
    assert (response.identifier_hits, len(response.hits)) == ([], 10)


def test_a_phrase_needs_adjacent_words_in_order(search):
    own_only = {"site": OWN}
    assert [hit[1] for hit in list_hits(search(terms=["MARIA lopez"], filter=own_only).hits)] == [
        "secret",
        "spaced",
    ]
    assert len(search(terms=["maria", "lopez"], filter=own_only).hits) == 3
    assert search(terms=["deposits cash"]).hits == []


def test_filters_apply_before_truncation(search):
    conditions = {
        "site": OWN,
        "kind": "credit",
        "amount": {"gt": 1400, "lte": 1470},
        "opened": {"lte": "2024-01-04"},
    }
    expected = [index for index in range(1401, 1471) if index % 2 and index % 28 < 4]
    response = search(filter=conditions)
    assert sorted(hit.metadata["amount"] for hit in response.hits) == expected
    assert (response.coverage.covered_site_count, response.coverage.site_count) == (1, 1)


def test_other_sites_reveal_released_fields_only(search):
    metadata_keys = {hit.site: set(hit.metadata) for hit in search(k=1000, terms=["number"]).hits}
    assert metadata_keys == {
        OWN: {"case_id", "kind", "amount", "opened"},
        FOREIGN: {"case_id", "kind"},
        THIRD: set(),
    }

    released = search(k=1000, terms=["number"], filter={"kind": ["fraud"]})
    assert ({hit.site for hit in released.hits}, released.withheld_sites) == ({OWN, FOREIGN}, [THIRD])
    for amount in (7, -1):
        withheld = search(filter={"kind": "credit", "amount": amount})
        assert withheld.withheld_sites == [FOREIGN, THIRD]
        assert {hit.site for hit in withheld.hits} <= {OWN}


def test_grouping_keeps_the_best_hit_of_each_case_where_the_field_is_released(search):
    for site in (OWN, FOREIGN):
        options = {"terms": ["cash"], "filter": {"site": site}}
        best_hits = {}
        for hit in search(k=1000, exact=True, **options).hits:
            best_hits.setdefault(hit.metadata["case_id"], hit)
        assert search(group_by="case_id", **options).hits == list(best_hits.values())
    assert search(group_by="case_id", filter={"site": THIRD}).hits == search(filter={"site": THIRD}).hits


def test_an_overwrite_changes_privacy_and_postings_at_once(cluster, search):
    loader = cluster.create_client(THIRD, "loader")
    loader.put_document("changing", "account 70001111", private=True)
    assert loader.get_document("changing").private
    assert search("70001111").identifier_hits == []
    loader.put_document("changing", "account 70002222", private=False)
    cluster.wait_until(lambda: search("7000 2222").identifier_hits)
    loader.put_document("changing", "account 70002222", private=True)
    assert search("70002222").identifier_hits == []


def test_a_batch_reports_each_result_or_error(search):
    searches = ["cash deposits"] * 70 + [
        {"query": "x", "filter": {"site": "nowhere"}},
        {"query": "4417123456789113"},
    ]
    results = search.client.search_batch(searches, k=3, timeout_ms=TIMEOUT_MS, min_coverage=1)
    assert results[69].response.hits == search(k=3).hits
    assert (results[70].error.code, results[70].error.retryable) == ("invalid_request", False)
    assert len(results[71].response.identifier_hits) == 3


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"terms": ["?!"]}, r"terms\[0\]"),
        ({"terms": ["a " * 129]}, "limit of 128"),
        ({"filter": {"amount": {"above": 1}}}, "filter.amount"),
        ({"filter": {"opened": {"gte": "31/01/2024"}}}, "31/01/2024"),
        ({"filter": {"amount": list(range(1001))}}, "limit of 1000"),
        ({"filter": {"site": []}}, "filter.site"),
        ({"group_by": "kind"}, "group_by"),
    ],
)
def test_an_invalid_selection_names_its_cause(search, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        search(**options)


def test_the_commands_take_phrases_filters_and_batches(cluster, search):
    directory = ("--directory", cluster.directory)
    response = run_json_command("search", *directory, 'who is "Maria Lopez"', "--only-site", OWN)
    assert sorted(hit["id"] for hit in response["hits"]) == ["secret", "spaced"]
    output = run_command(
        "search", *directory, "4417123456789113", "--filter", "amount>=5", "--filter", "amount<6"
    ).stdout
    assert "alert/5" in output and f"NOT SEARCHED: {THIRD}" in output
    results = run_json_command(
        "search-batch",
        *directory,
        "-",
        "--filter",
        "amount=8",
        stdin='cash\n\n"lopez"\n',
        expected_exit_code=1,
    )
    assert [len(result["response"]["hits"]) for result in results] == [1, 0]


def test_site_filter_takes_the_eq_operator(cluster, search):
    response = search.client.search("cash", filter={"site": {"eq": OWN}}, timeout_ms=TIMEOUT_MS)
    assert response.coverage.site_count == 1


def test_empty_audit_export_prints_its_conditions(cluster):
    result = run_command("audit", "export", "--directory", cluster.directory, "--kind", "requests")
    assert "no audit record matches kind=requests" in result.stderr


def test_failed_search_of_a_batch_names_the_missing_site(cluster, search):
    admin = cluster.create_client(THIRD, "admin")
    admin.change_policy(serve_foreign=False)
    try:
        arguments = ("search-batch", "--directory", cluster.directory, "-", "--only-site", THIRD)
        result = run_command(*arguments, stdin="cash\n", expected_exit_code=1)
    finally:
        admin.change_policy(serve_foreign=True)
    assert f"not searched: {THIRD} (refused)" in " ".join(result.stdout.split())


def test_documents_beyond_the_reply_limit_are_fetched(cluster, search):
    loader = cluster.create_client(OWN, "loader")
    loader.put_documents(
        {"id": f"large/{index}", "text": f"bulky {index} " + "." * 250_000} for index in range(40)
    )
    cluster.wait_until(lambda: len(search(k=50, terms=["bulky"]).hits) == 40)
    assert all(hit.text.split()[1] == hit.id[6:] for hit in search(k=50, terms=["bulky"]).hits)


def test_the_index_survives_a_lost_disk_and_a_crash(cluster, search):
    nodes = cluster.list_names("node", FOREIGN)
    cluster.wipe(nodes[0])
    cluster.restart(nodes[0])
    cluster.wait_until_healthy(FOREIGN)
    cluster.restart(*nodes)
    cluster.wait_until_healthy(FOREIGN)
    cluster.kill(nodes[1])
    response = search("4417123456789113", filter={"site": FOREIGN})
    assert list_hits(response.identifier_hits) == [(FOREIGN, "dashed"), (FOREIGN, "spaced")]
    cluster.restart(nodes[1])
    cluster.wait_until_healthy(FOREIGN)
