import ssl
from contextlib import contextmanager

import httpx
import pytest
from playwright.sync_api import expect

from tenbridge.cli.demo_data import create_site_data
from tenbridge.errors import UnavailableError
from tests.console.support import add_filter, click_button, submit_query
from tests.support.commands import run_command

MARKUP = '<img src="x"><b>bold</b>'


@pytest.fixture(scope="module", autouse=True)
def load_documents(cluster):
    for index, site in enumerate(cluster.site_names):
        client, data = cluster.create_client(site, "loader"), create_site_data(index, 3)
        client.put_documents(data.documents)
        client.put_training_pairs(data.training_pairs)
    metadata = {MARKUP: MARKUP, "account": 12345678901234567891}
    cluster.create_client("site-00", "loader").put_document(MARKUP, f"zebra crossing {MARKUP}", metadata)
    cluster.create_client("site-01", "loader").put_document(
        "secret-1", "okapi paid into 0044123456 overnight", {"branch": "north", "customer": "Doe"}
    )


@contextmanager
def stop_processes(cluster, names):
    cluster.kill(*names)
    try:
        yield
    finally:
        cluster.start()


def test_files_are_served_under_a_strict_policy(cluster):
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    url = cluster.state.get_site("site-00").gateway_urls[0]
    with httpx.Client(base_url=url, verify=context, trust_env=False) as client:
        policy = client.get("/").headers["Content-Security-Policy"]
        assert "default-src 'none'" in policy and "unsafe" not in policy
        assert client.get("/console/missing.js").status_code == 404
        assert client.get("/v1/consortium").status_code == 401


def test_sign_in_survives_a_reload_and_ends_with_the_token(cluster, open_console):
    expect(open_console("site-00", token="wrong").get_by_role("alert")).to_contain_text("Not signed in")
    admin = cluster.create_client(role="admin")
    page = open_console("site-00", token=admin.create_token("maria", "analyst").secret)
    expect(page.get_by_role("link")).to_have_text(["Search", "Watches", "My requests", "Consortium"])
    page.reload()
    expect(page.get_by_role("banner")).to_contain_text("maria · analyst at site-00")
    admin.revoke_token("maria")
    submit_query(page, "zebra")
    expect(page.get_by_role("alert")).to_contain_text("expired or was revoked")


def test_document_content_stays_text(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, "zebra crossing")
    hit = page.get_by_role("listitem").filter(has_text="zebra")
    expect(hit).to_contain_text("12345678901234567891")
    assert hit.inner_text().count(MARKUP) == 4
    assert hit.locator("img, b").count() == 0
    expect(page.get_by_role("status")).to_contain_text("Searched 3 of 3 banksModel version")


def test_phrases_and_identifiers(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, "animals “zebra crossing”")
    expect(page.get_by_role("listitem")).to_have_count(1)
    submit_query(page, '"crossing zebra"')
    expect(page.get_by_text("No match at any bank.")).to_be_visible()
    submit_query(page, "0044-123-456")
    identifier_hits = page.get_by_role("region", name="Documents with this identifier").get_by_role(
        "listitem"
    )
    expect(identifier_hits).to_contain_text(["secret-1"])


def test_filters_and_grouping(cluster, open_console):
    rows = [("a", "81", 100), ("b", 81, 200), ("c", 81, 300), ("d", 82, 400)]
    cluster.create_client("site-00", "loader").put_documents(
        {"id": f"llama-{name}", "text": "llama", "metadata": {"case_id": case_id, "amount": amount}}
        for name, case_id, amount in rows
    )
    page = open_console("site-00", "analyst")
    hit_ids = page.locator("li bdi")
    page.get_by_label("Banks").fill("site-00")
    add_filter(page, "case_id", "is", "81")
    submit_query(page, "llama")
    expect(hit_ids).to_have_text(["llama-a", "llama-b", "llama-c"])
    expect(page.get_by_role("status")).to_contain_text("Searched 1 of 1 selected bank")

    add_filter(page, "case_id", "is", "82")
    add_filter(page, "amount", "above", "100")
    page.get_by_label("Best hit of each case").check()
    submit_query(page, "llama")
    expect(hit_ids).to_have_text(["llama-b", "llama-d"])

    add_filter(page, "amount", "above", "200")
    submit_query(page, "llama")
    expect(page.get_by_role("status")).to_contain_text('amount has two "above" filters')
    for _ in range(4):
        click_button(page, "Remove")
    add_filter(page, "account", "is", "12345678901234567891")
    submit_query(page, "llama")
    expect(hit_ids).to_have_text([MARKUP])


def test_bank_that_withholds_a_filter_field_counts_as_not_searched(open_console):
    page = open_console("site-00", "analyst")
    add_filter(page, "branch", "is", "north")
    submit_query(page, "okapi")
    expect(page.get_by_role("status")).to_contain_text("Incomplete: searched 1 of 3 banks")
    expect(page.get_by_role("status")).to_contain_text("site-01 does not release a field of the filter")
    expect(page.get_by_text("Unknown for site-01, site-02: not searched.")).to_be_visible()


def test_access_request_releases_only_the_selected_content(open_console):
    analyst = open_console("site-00", "analyst")
    submit_query(analyst, "okapi paid overnight")
    analyst.get_by_role("listitem").filter(has_text="secret-1").get_by_role("button").click()
    analyst.get_by_label("Justification").fill(MARKUP)
    click_button(analyst, "Send request")
    analyst.get_by_role("link", name="Access requested").click()
    expect(analyst.get_by_role("listitem")).to_contain_text(["pending"])

    approver = open_console("site-01", "approver")
    click_button(approver, "Review")
    expect(approver.get_by_role("dialog")).to_contain_text(MARKUP)
    click_button(approver, "Approve and release")
    expect(approver.get_by_role("alert")).to_contain_text("Select text or metadata")
    approver.get_by_label("An excerpt").check()
    approver.get_by_label("Excerpt to release").fill("okapi paid")
    approver.get_by_label("branch north").check()
    approver.keyboard.press("Enter")
    click_button(approver, "Approve and release")
    expect(approver.get_by_text("No pending requests.")).to_be_visible()

    click_button(analyst, "Refresh")
    click_button(analyst, "Read")
    expect(analyst.get_by_role("dialog")).to_contain_text("Excerptokapi paidbranchnorth")
    assert "overnight" not in analyst.content() and "Doe" not in analyst.content()
    click_button(analyst, "Close")

    approver.get_by_label("State").select_option("approved")
    click_button(approver, "Review")
    click_button(approver, "Withdraw approval")
    expect(approver.get_by_text("No approved requests.")).to_be_visible()
    click_button(analyst, "Read")
    expect(analyst.get_by_role("listitem")).to_contain_text(["declined"])
    expect(analyst.get_by_role("listitem")).to_contain_text(["An approval was withdrawn"])


def test_bank_that_was_not_searched_never_looks_like_no_match(cluster, open_console):
    page = open_console("site-00", "analyst")
    with stop_processes(cluster, cluster.list_names(site="site-01")):
        submit_query(page, '"okapi"')
        expect(page.get_by_role("status")).to_contain_text("Incomplete: searched 2 of 3 banks")
        expect(page.get_by_text("Unknown for site-01: not searched.")).to_be_visible()
        page.get_by_role("link", name="My requests").click()
        expect(page.get_by_role("status")).to_contain_text("these banks are not shownsite-01")
        page.get_by_role("link", name="Search").click()

        cluster.kill(*cluster.list_names(site="site-02"))
        submit_query(page, '"okapi"')
        expect(page.get_by_role("status")).to_contain_text("Only 1 of 3 banks answered")
        expect(page.get_by_text("No match")).to_have_count(0)

        cluster.kill(*cluster.list_names("gateway", "site-00"))
        submit_query(page, '"okapi"')
        expect(page.get_by_role("status")).to_contain_text("The gateway did not answer.")


def test_consortium_view_follows_a_round_and_a_coordinator_outage(cluster, open_console):
    page = open_console("site-00", "loader")
    expect(page.get_by_role("region", name="Banks")).to_contain_text("site-02")
    run_command("round", "--directory", cluster.directory, "--wait")
    expect(page.get_by_role("region", name="Rounds")).to_contain_text("3 banksVersion 2")
    expect(page.get_by_role("region", name="Quality by version")).to_contain_text("2activeRound 1")
    client = cluster.create_client(read_retry_timeout_s=0)
    assert [model.version for model in client.get_consortium().models] == [2, 1]
    assert "Active version: 2" in run_command("consortium", "--directory", cluster.directory).stdout

    with stop_processes(cluster, cluster.list_names("coordinator")):
        expect(page.get_by_role("status")).to_contain_text("may be out of date")
        page.reload()
        expect(page.get_by_role("status")).to_contain_text("The coordinator is unavailable")
        expect(page.get_by_text("Your bank, site-00, is healthy. Active version: 2.")).to_be_visible()
        with pytest.raises(UnavailableError, match="no coordinator answered"):
            client.get_consortium()


def test_bank_without_a_ready_index_is_not_shown_as_current(open_console):
    page = open_console("site-00", "loader")
    banks = page.get_by_role("region", name="Banks")
    expect(banks).to_contain_text("current")
    with page.expect_response("**/v1/consortium") as response:
        pass
    overview = response.value.json()
    for site in overview["sites"]:
        site["builds"][0]["ready"] = False
    page.route("**/v1/consortium", lambda route: route.fulfill(json=overview))
    page.reload()
    expect(banks).to_contain_text("not ready")
    expect(banks.get_by_text("current", exact=True)).to_have_count(0)
