import asyncio

import pytest

from tenbridge import AsyncClient
from tenbridge.errors import ConfigurationError, InsufficientCoverageError, InvalidRequestError
from tenbridge.integrations.langchain import TenbridgeRetriever
from tests.support import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    with LocalCluster(tmp_path_factory.mktemp("langchain"), {"min_coverage": 0.5}, **topology) as cluster:
        cluster.create_client("site-00", "loader").put_document(
            "own", "money mule", {"coverage": "full", "branch": "8"}
        )
        cluster.create_client("site-01", "loader").put_document("foreign", "loan paid into 0044123456")
        yield cluster


def test_documents_carry_version_and_coverage(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    own, foreign = retriever.invoke("money mule")
    assert (own.page_content, own.metadata["fields"]) == ("money mule", {"coverage": "full", "branch": "8"})
    assert (own.metadata["model_version"], own.metadata["coverage"]["fraction"]) == (1, 1)
    assert not foreign.metadata["has_text"] and "access request" in foreign.page_content
    assert [document.id for document in retriever.invoke("money mule", k=1)] == ["site-00/own"]
    matches = [(each.id, each.metadata["match"]) for each in retriever.invoke("money mule 0044123456")]
    assert matches == [("site-01/foreign", "identifier"), ("site-00/own", "similarity")]


@pytest.mark.parametrize(
    "value", ["full,none", "full, none", "full | none", "full OR none", {"in": ("a", "b;full")}]
)
def test_list_or_operator_in_a_filter_value_raises(cluster, value):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    with pytest.raises(InvalidRequestError, match="At site-00, a further document may match"):
        retriever.invoke("mule", filter={"site": "site-00", "coverage": value})


@pytest.mark.parametrize(
    "value",
    ["New York", "Smith, John", "Portland, OR", "O'Neil", "ann@example.com", "Marks & Co (UK)", "a,b"],
)
def test_absent_name_gives_an_empty_list_and_logs_the_notice(cluster, caplog, value):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    assert retriever.invoke("mule", filter={"site": "site-00", "coverage": value}) == []
    assert "literal_value" in caplog.text and value not in caplog.text


@pytest.mark.parametrize(
    "value",
    ["!=none", "NOT none", "-none", "<>none", "fu%", "full/none", "a..z", ["x", ">a"], {"in": ["!x"]}],
)
def test_operator_that_no_stored_value_explains_raises(cluster, value):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    with pytest.raises(InvalidRequestError, match="was read as one value"):
        retriever.invoke("mule", filter={"site": "site-00", "coverage": value})


def test_number_among_alternatives_raises_only_if_its_text_is_stored(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    assert retriever.invoke("mule", filter={"site": "site-00", "branch": ["A2", 9]}) == []
    with pytest.raises(InvalidRequestError, match="the field 'branch' had another type"):
        retriever.invoke("mule", filter={"site": "site-00", "branch": ["A2", 8]})


def test_possible_match_of_a_term_is_never_an_empty_result(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    assert retriever.invoke("loan", terms=["ACC0044123457"]) == []
    with pytest.raises(InvalidRequestError, match="At site-01, a further document may contain"):
        retriever.invoke("loan", terms=["ACC0044123456"])


def test_async_retrieval_works_with_either_client(cluster):
    site = cluster.state.get_site("site-00")

    async def retrieve_with_both_clients():
        async with AsyncClient(site.gateway_urls, site.tokens["analyst"], cluster.state.ca_file) as client:
            retrievers = (
                TenbridgeRetriever(async_client=client),
                TenbridgeRetriever(client=cluster.create_client()),
            )
            return [await retriever.ainvoke("money mule", k=1) for retriever in retrievers]

    assert [documents[0].id for documents in asyncio.run(retrieve_with_both_clients())] == ["site-00/own"] * 2
    with pytest.raises(ConfigurationError, match="client=None"):
        TenbridgeRetriever().invoke("money mule")


def test_site_that_withholds_a_filter_field_is_never_an_empty_result(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": 10_000})
    (document,) = retriever.invoke("loan", filter={"coverage": "full"})
    assert document.metadata["withheld_sites"] == ["site-01"]
    with pytest.raises(InsufficientCoverageError, match="not searched: site-01"):
        retriever.invoke("loan", filter={"coverage": "none"})


@pytest.mark.parametrize("name", ["filter", "terms", "purpose", "min_coverage", "search_kwarg"])
def test_constructor_refuses_an_argument_that_it_would_discard(name):
    with pytest.raises(ValueError, match=name):
        TenbridgeRetriever(**{name: {"site": ["site-00"]}})


def test_filter_of_one_search_keeps_the_shared_site_filter(cluster):
    client, options = cluster.create_client(), {"filter": {"site": ["site-00"]}, "timeout_ms": 10_000}
    retriever = TenbridgeRetriever(client=client, search_kwargs=options)
    (document,) = retriever.invoke("loan", filter={"coverage": "full"})
    (result,) = client.search_batch([{"query": "loan", "filter": {"coverage": "full"}}], **options)
    assert document.metadata["coverage"]["site_count"] == result.response.coverage.site_count == 1


@pytest.mark.parametrize(
    ("shared_filter", "call_filter", "expected_ids"),
    [
        ({"amount": {"gte": 9_000}}, {"amount": {"lt": 10_000}}, {"medium"}),
        ({"amount": {"gte": 9_000}}, {"amount": {"gte": 0}}, {"medium", "large"}),
        ({"metadata.amount": (100, 9_500)}, {"metadata.amount": {"gt": 100}}, {"medium"}),
        ({"tags": "cash"}, {"tags": "wire"}, {"medium"}),
        ({"tags": "cash"}, {"tags": "cash"}, {"small", "medium"}),
        ({"site": "site-00"}, {"site": {"in": ("site-00", "site-01")}}, {"small", "medium", "large"}),
    ],
)
def test_conditions_on_one_field_both_apply(cluster, shared_filter, call_filter, expected_ids):
    loader, client = cluster.create_client(role="loader"), cluster.create_client()
    documents = [("small", 100, ["cash"]), ("medium", 9_500, ["cash", "wire"]), ("large", 50_000, ["wire"])]
    for document_id, amount, tags in documents:
        loader.put_document(document_id, "deposit", {"case_id": "merge", "amount": amount, "tags": tags})
    try:
        options = {"filter": {"site": ["site-00"], "case_id": "merge"} | shared_filter, "timeout_ms": 10_000}
        found = TenbridgeRetriever(client=client, search_kwargs=options).invoke("deposit", filter=call_filter)
        (result,) = client.search_batch([{"query": "deposit", "filter": call_filter}], **options)
    finally:
        loader.delete_cases(["merge"])
    assert {each.metadata["id"] for each in found} == {hit.id for hit in result.response.hits} == expected_ids
    assert found[0].metadata["coverage"]["site_count"] == result.response.coverage.site_count == 1


@pytest.mark.parametrize(
    ("shared_filter", "call_filter", "message"),
    [
        ({"site": ["site-00"]}, {"site": "site-01"}, "no site in common"),
        ({"site": ["site-00"]}, {"site": None}, "expected a site name"),
        ({"metadata.site": "a"}, {"metadata.site": "b"}, "combine them"),
        ({"kind": "a", "metadata.kind": "b"}, {"kind": "c"}, "combine them"),
        ({"kind": "a"}, {"kind": "b", "metadata.kind": "c"}, "combine them"),
    ],
)
def test_conditions_that_cannot_both_apply_are_refused(cluster, shared_filter, call_filter, message):
    with pytest.raises(InvalidRequestError, match=message):
        cluster.create_client().search_batch([{"query": "loan", "filter": call_filter}], filter=shared_filter)


def test_term_with_an_operator_is_never_an_empty_result(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client())
    with pytest.raises(InvalidRequestError, match="A term has no operators"):
        retriever.invoke("loan", terms=["loan OR mule"], timeout_ms=10_000)


def test_missing_site_is_never_an_empty_result(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client())
    assert retriever.invoke("loan", terms=["absent"], timeout_ms=10_000) == []
    cluster.kill(*cluster.list_names(site="site-01"))
    try:
        (document,) = retriever.invoke("loan")
        assert [missing["site"] for missing in document.metadata["missing_sites"]] == ["site-01"]
        with pytest.raises(InsufficientCoverageError, match="not searched: site-01"):
            retriever.invoke("loan", terms=["loan"])
    finally:
        cluster.start()
