"""No client shows "no match" for a search that cannot match as typed, or hides an identifier's holder."""

import pytest
from playwright.sync_api import expect

from tenbridge.errors import InvalidRequestError
from tenbridge.integrations.langchain import TenbridgeRetriever
from tests.console.support import add_filter, click_button, submit_query
from tests.support import wait_until
from tests.support.commands import run_command

CARD_NUMBER = "5500-2211-7788-3344"
PASTED_TEXT = 'Customer made repeated cash deposits and said it was "a gift from my uncle" at the counter'
TIMEOUT_MS = 30_000


@pytest.fixture(scope="module", autouse=True)
def load_documents(cluster):
    for site, document_count in zip(cluster.site_names, (12, 1, 1), strict=True):
        text = CARD_NUMBER if document_count > 1 else f"a long complaint about a refund to card {CARD_NUMBER}"
        metadata = {"kind": "fraud", "opened": "2024-03-31", "amount": 9000, "fee": "9000", "case_id": "K1"}
        cluster.create_client(site, "loader").put_documents(
            {"id": f"{site}-note-{index}", "text": text, "metadata": metadata}
            for index in range(document_count)
        )
        released_fields = ["kind", "opened", "amount", "fee", "flag"]
        cluster.create_client(site, "admin").change_policy(released_fields=released_fields)
    cluster.create_client("site-00", "loader").put_document(
        "pattern", "repeated cash deposits under the limit"
    )
    cluster.create_client("site-01", "loader").put_document(
        "private", "report", {"flag": "SAR"}, private=True
    )


def run_search(cluster, *arguments, **options):
    return run_command(
        "search", "--directory", cluster.directory, "--timeout-ms", TIMEOUT_MS, *arguments, **options
    )


def list_notices(cluster, site, **options):
    return cluster.create_client(site).search("card", timeout_ms=TIMEOUT_MS, **options).notices


@pytest.mark.parametrize(
    ("conditions", "expected_text"),
    [
        ([("opened", "at least", "2024")], "'opened' holds dates"),
        ([("opened", "is", "31.03.2024")], "Write a date as 2024-03-31"),
        ([("amount", "is", "9,000")], "Write a number as 9000"),
        ([("amount", "is", "9.000")], "9.000 was read as 9."),
        ([("amount", "at least", "10000"), ("amount", "at most", "8000")], "is an empty range"),
        ([("fee", "at least", "9000")], "'fee' holds text"),
        ([("kind", "is", "aml, fraud")], "was read as one value"),
        ([("kind", "is", "aml OR fraud")], "was read as one value"),
        ([("kind", "is", "aml|fraud")], "was read as one value"),
        ([("kind", "is", "!=aml")], "was read as one value"),
        ([("kind", "is", "NOT aml")], "was read as one value"),
        ([("kind", "is", "aml/fraud")], "was read as one value"),
        ([("kind", "is", "Fraud")], "only in letter case"),
        ([("knid", "is", "fraud")], "no document has a value in the field 'knid'"),
    ],
)
def test_console_names_the_cause_of_a_filter_without_hits(open_console, conditions, expected_text):
    page = open_console("site-00", "analyst")
    for condition in conditions:
        add_filter(page, *condition)
    submit_query(page, "card")
    expect(page.get_by_role("status")).to_contain_text(expected_text)
    assert page.get_by_text("No match").count() == page.locator(".notice.good").count() == 0


def test_console_reports_no_match_for_a_valid_filter(open_console):
    page = open_console("site-00", "analyst")
    add_filter(page, "amount", "above", "9000.00")
    submit_query(page, "card")
    expect(page.get_by_text("No match at any bank.")).to_be_visible()


def test_console_explains_quoted_speech_and_operators(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, PASTED_TEXT)
    expect(page.get_by_role("status")).to_contain_text("only documents that contain 'a gift from my uncle'")
    assert page.get_by_text("No match").count() == 0
    click_button(page, "Ignore the quotes")
    expect(page.locator("li bdi").first).to_have_text("pattern")
    submit_query(page, 'refund NOT "cash"')
    expect(page.get_by_role("status")).to_contain_text("OR and NOT are not supported")
    assert page.get_by_role("listitem").count() == 0


def test_console_lists_every_holder_of_an_identifier(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, CARD_NUMBER)
    section = page.get_by_role("region", name="Documents with this identifier")
    holders = section.get_by_role("group", name="Holders").get_by_role("button")
    expect(holders).to_have_text(["site-00: 12 documents", "site-01: 1 document", "site-02: 1 document"])
    expect(section).to_contain_text("Showing 10 of 14 documents at 3 banks.")
    holders.last.click()
    expect(section.locator("li bdi")).to_have_text(["site-02-note-0"])
    holders.first.click()
    expect(section.locator("li bdi")).to_have_count(12)


def test_holder_list_after_a_cutover_changes_the_version_of_the_whole_page(open_console):
    def set_version(route):
        body = route.request.post_data_json | {"min_version": None}
        route.fulfill(json=route.fetch(post_data=body).json() | {"model_version": 2})

    page = open_console("site-00", "analyst")
    submit_query(page, CARD_NUMBER)
    expect(page.get_by_role("status")).to_contain_text("Model version 1")
    page.route("**/v1/search", set_version)
    click_button(page, "site-01: 1 document")
    expect(page.get_by_text("1 document at site-01.")).to_be_visible()
    expect(page.get_by_role("status")).to_contain_text("Model version 2")


def test_console_waits_for_a_bank_that_was_unresponsive(cluster, open_console):
    """A busy machine can only prolong a search, so the shortest of three counts."""

    def measure_search_ms():
        with page.expect_response("**/v1/search") as response:
            page.get_by_role("searchbox").fill("card")
            page.get_by_role("searchbox").press("Enter")
        return response.value.json().get("took_ms", 0)

    page, names = open_console("site-00", "analyst"), cluster.list_names("node", "site-02")
    analyst = cluster.create_client("site-00")
    cluster.pause(*names)
    try:
        wait_until(lambda: analyst.search("card", timeout_ms=8_000).took_ms < 4_000)
        durations_ms = [measure_search_ms() for _ in range(3)]
    finally:
        cluster.resume(*names)
    wait_until(lambda: not analyst.search("card", timeout_ms=8_000).missing_sites)
    assert min(durations_ms) >= 4_000


def test_console_sends_one_search_while_a_bank_is_unresponsive(open_console):
    def add_missing_site(route):
        requests.append(route.request)
        missing_sites = [{"site": "site-02", "reason": "timeout"}]
        route.fulfill(json=route.fetch().json() | {"missing_sites": missing_sites, "took_ms": 500})

    page, requests = open_console("site-00", "analyst"), []
    page.route("**/v1/search", add_missing_site)
    submit_query(page, "card")
    expect(page.get_by_role("status")).to_contain_text("site-02")
    page.wait_for_timeout(500)
    assert len(requests) == 1


def test_console_shows_the_hits_of_a_sentence_with_a_number_first(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, "cash deposits of 250000 split under the limit")
    expect(page.get_by_role("heading", level=2)).to_have_text(["Most similar documents"])
    expect(page.get_by_role("region")).to_contain_text("contains the identifier 250000.")
    assert page.get_by_text("No match").count() == 0
    submit_query(page, "250000")
    expect(page.get_by_role("region").first).to_contain_text("250000No match at any bank.")


def test_console_keeps_the_line_breaks_of_a_pasted_list(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, f"4417 1234 5678\n{CARD_NUMBER.replace('-', ' ')}")
    expect(page.get_by_text("Showing 10 of 14 documents at 3 banks.")).to_be_visible()


def test_absent_identifier_is_qualified_by_the_filter(cluster, open_console):
    page = open_console("site-00", "analyst")
    add_filter(page, "kind", "is", "aml")
    for query in (f"payments to {CARD_NUMBER}", CARD_NUMBER):
        submit_query(page, query)
        expect(page.get_by_role("region").first).to_contain_text("that match the filter on kind")
    output = run_search(cluster, f"payments to {CARD_NUMBER}", "--filter", "kind=aml").stdout
    assert "Only documents that match the filters and terms were searched" in output


def test_blocked_search_leaves_no_earlier_answer(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, "250000")
    expect(page.get_by_text("No match at any bank.")).to_be_visible()
    click_button(page, "Add filter")
    submit_query(page, CARD_NUMBER)
    assert page.get_by_text("No match").count() == page.locator(".notice.good").count() == 0


def test_metadata_is_shown_and_filtered_as_stored(cluster, open_console):
    metadata = {"ids": [6222020000123456789, {"long": 10**400}], "address": "1  Main St\nDover"}
    cluster.create_client("site-00", "loader").put_document("exact", "quagga", metadata)
    page = open_console("site-00", "analyst")
    add_filter(page, "address", "is", metadata["address"])
    submit_query(page, "quagga")
    expect(page.locator("dd")).to_have_count(2)
    expected = [f'[6222020000123456789,{{"long":{10**400}}}]', metadata["address"]]
    assert page.locator("dd").all_inner_texts() == expected


@pytest.mark.parametrize("query", ["  ", "???", '""'])
def test_console_refuses_a_query_without_a_word(open_console, query):
    page = open_console("site-00", "analyst")
    submit_query(page, query)
    expect(page.get_by_role("status")).to_contain_text("no letter or digit")


@pytest.mark.parametrize(("case_id", "expected_count"), [("Z", 1), ("", 3)])
def test_grouped_case_is_listed_once_beside_an_identifier(cluster, open_console, case_id, expected_count):
    for document_id, text in (("z1", "zebu 99887766"), ("z2", "99887766"), ("z3", "zebu yak gnu")):
        cluster.create_client("site-00", "loader").put_document(document_id, text, {"case_id": case_id})
    page = open_console("site-00", "analyst")
    page.get_by_label("Best hit of each case").check()
    submit_query(page, "zebu yak gnu 99887766")
    expect(page.get_by_text("Only the best hit of each case is listed.")).to_be_visible()
    assert len({"z1", "z2", "z3"} & set(page.locator("li bdi").all_inner_texts())) == expected_count


def test_holder_of_large_documents_is_listed(cluster, open_console):
    text = "77665544 " + "x" * 410 + "\U0001f600" + "." * 250_000
    loader = cluster.create_client("site-00", "loader")
    loader.put_documents({"id": f"large-{index}", "text": text} for index in range(70))
    page = open_console("site-00", "analyst")
    submit_query(page, "77665544")
    click_button(page, "site-00: 70 documents")
    section = page.get_by_role("region", name="Documents with this identifier")
    expect(section.locator("li bdi").nth(30)).to_be_visible()
    expect(section.locator("p.content").first).to_contain_text("x\u2026")
    searches = [{"query": "77665544", "k": k} for k in (20, 70, 20, 20)]
    results = cluster.create_client("site-00").search_batch(searches, timeout_ms=TIMEOUT_MS)
    assert [result.error and result.error.code for result in results] == [None, "limit_exceeded", None, None]
    loader.delete_documents(f"large-{index}" for index in range(70))


def test_command_lists_every_holder_of_an_identifier(cluster):
    output = run_search(cluster, CARD_NUMBER).stdout
    assert f"Documents that contain the identifier: {CARD_NUMBER}" in output
    assert "HELD BY: site-00 (documents: 12, shown: 10); list them with --only-site site-00 -k 12" in output
    assert "HELD BY: site-02 (documents: 1, shown: 0); list them with --only-site site-02 -k 1" in output
    assert "site-02-note-0" in run_search(cluster, CARD_NUMBER, "--only-site", "site-02", "-k", 1).stdout
    output = run_search(cluster, "cash deposits of 250000").stdout
    assert "No hits" not in output and output.index("pattern") < output.index("the identifier 250000")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ([PASTED_TEXT], "NOTICE: Quoted text is a required phrase"),
        ([PASTED_TEXT, "--ignore-quotes"], "repeated cash deposits under the limit"),
        (["cash", "--term", "depos*"], "NOTICE: '*' is not a wildcard"),
        (["cash", "--filter", "knid=fraud", "--only-site", "site-00"], "NOTICE: At site-00, no document has"),
        (["cash", "--filter", "amount=9.000"], "warning: 9.000 is read as 9;"),
        (["cash", "--filter", "kind=aml,fraud"], "NOTICE: 'aml,fraud' was read as one value"),
        (["cash", "--min-coverage", 0.5], "NOTICE: min_coverage=0.5 has no effect"),
        (["card", "--group-by-case"], "has no effect at site-01, site-02"),
    ],
)
def test_command_explains_its_result(cluster, arguments, expected_text):
    result = run_search(cluster, *arguments)
    assert expected_text in result.stdout + result.stderr


def test_empty_token_and_cursor_are_refused(cluster):
    assert "needs a token" in run_search(cluster, "cash", "--token", "", expected_exit_code=1).stderr
    with pytest.raises(InvalidRequestError, match="cursor"):
        cluster.create_client("site-00", "approver").list_access_inbox(cursor="")


@pytest.mark.parametrize("url", ["", " ", ","])
def test_empty_url_does_not_select_another_server(cluster, url):
    for command in (["delete", "absent"], ["search", "cash"], ["models"]):
        result = run_command(*command, "--url", url, "--directory", cluster.directory, expected_exit_code=1)
        assert "names no server" in result.stderr


def test_policy_command_names_a_list_in_one_argument(cluster):
    result = run_command("policy", "exclude", "Ames,Boyd", "--directory", cluster.directory)
    assert "'Ames,Boyd' is read as one entry" in result.stderr


def test_command_refuses_alternative_phrases(cluster):
    result = run_search(cluster, '"cash deposits" OR "refund"', expected_exit_code=1)
    assert "OR and NOT are not supported" in result.stderr


def test_notices_reveal_no_private_document_or_unreleased_field(cluster):
    for condition, expected_own_code in (("sar", "other_spelling"), (1, "type_mismatch")):
        conditions = {"flag": condition, "site": "site-01"}
        assert [each.code for each in list_notices(cluster, "site-01", filter=conditions)] == [
            expected_own_code
        ]
        assert [each.code for each in list_notices(cluster, "site-00", filter=conditions)] == [
            "unknown_field"
        ]
    for conditions in ({"case_id": "k1"}, {"case_id": 1}, {"absent": 1}, {"case_id": "k1", "kind": 1}):
        assert list_notices(cluster, "site-00", filter={**conditions, "site": "site-01"}) == []


def test_retriever_returns_no_empty_list_for_a_filter_that_cannot_match(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client(), search_kwargs={"timeout_ms": TIMEOUT_MS})
    with pytest.raises(InvalidRequestError, match="At every searched site, the field 'opened' holds dates"):
        retriever.invoke("card", filter={"opened": {"gte": 2024}})
    assert retriever.invoke("card", filter={"opened": {"gte": "2025-01-01"}}, min_coverage=0.1) == []
    assert retriever.invoke("card", filter={"kind": "money mule"}) == []
    metadata = retriever.invoke(f"{CARD_NUMBER} OR refund")[0].metadata
    assert [notice["code"] for notice in metadata["notices"]] == ["operator_ignored"]
    assert [holder["document_count"] for holder in metadata["identifier_sites"]] == [12, 1, 1]


def test_retriever_returns_no_empty_list_for_alternatives_in_one_value(cluster):
    retriever = TenbridgeRetriever(client=cluster.create_client("site-00"))
    with pytest.raises(InvalidRequestError, match="was read as one value"):
        retriever.invoke("card", filter={"kind": "aml,fraud"}, timeout_ms=TIMEOUT_MS)


def test_identifier_in_metadata_follows_the_released_fields(cluster, open_console):
    loader, admin = (cluster.create_client("site-01", role) for role in ("loader", "admin"))
    loader.put_document("field-holder", "a note", {"account": 271828182845})
    loader.put_document("private-holder", "a note", {"account": 271828182845}, private=True)
    analyst, released_fields = cluster.create_client("site-00"), admin.get_policy().released_fields

    def list_evidence():
        responses = [
            analyst.search(each, timeout_ms=TIMEOUT_MS) for each in ("271828182845", "X271828182845")
        ]
        holders = [(each.site, each.document_count) for each in responses[0].identifier_sites]
        return holders, [notice.code for response in responses for notice in response.notices]

    assert list_evidence() == ([], [])
    page = open_console("site-00", "analyst")
    submit_query(page, "2718 2818 2845")
    section = page.get_by_role("region", name="Documents with this identifier")
    expect(section).to_contain_text("No match at any bank.")
    expect(section).to_contain_text("in the fields that other banks release")
    assert "in the fields that other sites release" in run_search(cluster, "271828182845").stdout
    own_response = cluster.create_client("site-01").search("271828182845", timeout_ms=TIMEOUT_MS)
    assert {hit.id for hit in own_response.identifier_hits} == {"field-holder", "private-holder"}
    admin.change_policy(released_fields=[*released_fields, "account"])
    assert list_evidence() == ([("site-01", 1)], ["possible_match"])
    submit_query(page, '"2718 2818 2845"')
    expect(section.locator("li bdi")).to_have_text(["field-holder"])
    expect(section).to_contain_text("Holds 2718 2818 2845 in its text or in a field.")
    loader.delete_document("field-holder")
    assert list_evidence() == ([], [])
    loader.put_document("field-holder", "a note", {"account": 271828182845})
    admin.change_policy(released_fields=released_fields)
    assert list_evidence() == ([], [])


def test_possible_holder_is_named_with_and_without_other_holders(cluster, open_console):
    cluster.create_client("site-02", "loader").put_document("bare", "paid into 161803398874")
    page, notice = open_console("site-00", "analyst"), "At site-02, a further document may hold"
    for query in ("ACC161803398874", "payments to CRD161803398874"):
        submit_query(page, query)
        expect(page.get_by_role("status")).to_contain_text(f"{notice} '{query.split()[-1]}'")
        assert page.get_by_text("No match").count() == page.get_by_text("None of the searched").count() == 0
        output = run_search(cluster, query).stdout
        assert f"NOTICE: {notice}" in output and "None of the searched" not in output
    cluster.create_client("site-01", "loader").put_document("prefixed", "paid into ACC161803398874")
    queries = ["card", "ACC161803398874", "161803398874", "ACC161803398875"]
    results = cluster.create_client("site-00").search_batch(queries, timeout_ms=TIMEOUT_MS)
    assert [len(result.response.identifier_sites) for result in results] == [0, 1, 2, 0]
    assert [len(result.response.notices) for result in results] == [0, 1, 0, 0]
    assert results[1].response.notices[0].detail.startswith(notice)


def test_two_quoted_identifiers_are_not_called_absent(cluster, open_console):
    page, query = open_console("site-00", "analyst"), f'"{CARD_NUMBER}" "55779911"'
    submit_query(page, query)
    expect(page.get_by_role("button", name="Ignore the quotes")).to_be_visible()
    assert page.get_by_text("No match").count() == page.get_by_text("None of the searched").count() == 0
    output = run_search(cluster, query).stdout
    assert "NOTICE: Quoted text is a required phrase" in output and "None of the searched" not in output


def test_name_of_stop_words_gets_a_notice_that_leads_to_its_document(cluster, open_console):
    cluster.create_client("site-01", "loader").put_document("name", "The account holder is An Do.")
    page = open_console("site-00", "analyst")
    submit_query(page, "An Do")
    expect(page.get_by_role("status")).to_contain_text("No word of the query was scored")
    submit_query(page, '"An Do"')
    expect(page.locator("li bdi")).to_have_text(["name"])
    expect(page.locator(".notice.good")).to_be_visible()
    assert "NOTICE: No word of the query was scored" in run_search(cluster, "Do The An").stdout
    assert "NOTICE" not in run_search(cluster, "An Do", "--ranking", "dense").stdout
