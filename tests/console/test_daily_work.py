"""Several accounts, repeated searches, a long inbox, blocks and errors, as their users meet them."""

import pytest
from playwright.sync_api import expect

from tests.console.support import add_filter, click_button, submit_query

OWN_SITE, OWNER, OTHER_SITE = "site-00", "site-01", "site-02"
ACCOUNTS = ["4471882903", "5582993014", "6693004125"]


@pytest.fixture(scope="module", autouse=True)
def load_documents(cluster):
    cluster.create_client(OWNER, "loader").put_document("first", "transfer to 44718 82903")
    cluster.create_client(OTHER_SITE, "loader").put_document("second", "refund to 5582993014")


@pytest.fixture
def document_id(cluster):
    loader = cluster.create_client(OWNER, "loader")
    loader.put_document("mule", "funds left within an hour")
    yield "mule"
    loader.delete_document("mule")


def test_holder_in_another_spelling_names_the_identifier(open_console):
    page = open_console(OWN_SITE, "analyst")
    submit_query(page, "4471-882-903")
    hit = page.get_by_role("region", name="Documents with this identifier").get_by_role("listitem")
    expect(hit).to_contain_text("Holds 4471-882-903 in its text or in a field.")
    expect(hit).not_to_contain_text("none of the scored words")


def test_each_pasted_account_has_one_line_with_its_holders(open_console):
    page = open_console(OWN_SITE, "analyst")
    submit_query(page, "\n".join(ACCOUNTS))
    table = page.get_by_role("region", name="Holders of each identifier")
    expect(table.get_by_role("rowheader")).to_have_text(ACCOUNTS)
    expect(table.get_by_role("cell")).to_have_text(
        [f"{OWNER}: 1 document", f"{OTHER_SITE}: 1 document", "Not held at any bank that was searched."]
    )
    hits = page.get_by_role("region", name="Documents with this identifier").get_by_role("listitem")
    expect(hits.filter(has_text="first")).to_contain_text(f"Holds {ACCOUNTS[0]} in")
    click_button(page, f"{OTHER_SITE}: 1 document")
    expect(hits).to_have_count(1)
    expect(hits).to_contain_text(f"Holds {ACCOUNTS[1]} in")


def test_account_that_could_not_be_searched_is_not_shown_as_absent(open_console):
    page = open_console(OWN_SITE, "analyst")
    page.route("**/v1/search/batch", lambda route: route.abort())
    submit_query(page, "\n".join(ACCOUNTS))
    expect(page.get_by_role("cell", name="Unknown: not searched.")).to_have_count(3)


def test_repeated_search_shows_the_state_of_the_request(cluster, open_console, document_id):
    page, approver = open_console(OWN_SITE, "analyst"), cluster.create_client(OWNER, "approver")
    request_id = cluster.create_client(OWN_SITE).request_access(OWNER, document_id, "Case 7").request_id
    hit = page.get_by_role("listitem").filter(has_text=document_id)
    submit_query(page, '"funds left"')
    expect(hit.get_by_role("link")).to_have_text("Access requested")
    expect(hit.get_by_role("button", name="Request")).to_have_count(0)
    approver.decline_access_request(request_id)
    submit_query(page, '"funds left"')
    expect(hit.get_by_role("link")).to_have_text("Access declined")
    click_button(page, "Request again")
    page.get_by_label("Justification").fill("New evidence")
    click_button(page, "Send request")
    expect(hit.get_by_role("link")).to_have_text("Access requested")


def test_long_inbox_is_counted_filtered_and_keeps_its_position(cluster, open_console, document_id):
    for site, count in ((OWN_SITE, 60), (OTHER_SITE, 2)):
        analyst = cluster.create_client(site)
        for index in range(count):
            analyst.request_access(OWNER, document_id, f"{site} reason {index}.")
    page = open_console(OWNER, "approver")
    expect(page.get_by_text("62 pending requests")).to_be_visible()
    click_button(page, "Show older requests")
    item = page.get_by_role("listitem").filter(has_text=f"{OWN_SITE} reason 3.")
    item.get_by_role("button", name="Review").click()
    click_button(page, "Decline")
    expect(item.get_by_role("status")).to_have_text("Declined.")
    expect(item).to_be_in_viewport()
    expect(page.get_by_text("61 pending requests")).to_be_attached()

    page.get_by_label("Order").select_option("oldest")
    expect(page.get_by_role("listitem").first).to_contain_text(f"{OWN_SITE} reason 0.")
    click_button(page, "Show newer requests")
    expect(page.get_by_role("button", name="Review")).to_have_count(61)
    page.get_by_label("Bank").select_option(OTHER_SITE)
    expect(page.get_by_role("listitem")).to_contain_text(
        [f"{OTHER_SITE} reason 0.", f"{OTHER_SITE} reason 1."]
    )
    expect(page.get_by_role("listitem")).to_have_count(2)
    expect(page.get_by_text("2 pending requests")).to_be_visible()


def test_review_warns_of_a_blocked_bank(cluster, open_console, document_id):
    cluster.create_client(OWN_SITE).request_access(OWNER, document_id, "Case 7")
    admin, page = cluster.create_client(OWNER, "admin"), open_console(OWNER, "approver")
    admin.change_policy(block_sites=[OWN_SITE])
    click_button(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(f"Your bank has blocked {OWN_SITE}.")
    click_button(page, "Cancel")
    admin.change_policy(unblock_sites=[OWN_SITE])
    click_button(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text("Case 7")
    expect(page.get_by_role("dialog")).not_to_contain_text("blocked")


def test_overdue_cutover_names_the_late_and_the_blocking_bank(open_console):
    def change_overview(route):
        overview = route.fetch().json()
        for site in overview["sites"][:2]:
            site["builds"].append({"version": 2, "ready": True, "fraction": 1, "estimated_remaining_s": 0})
        route.fulfill(json=overview | {"building_version": 2, "refusing_sites": [OWNER]})

    page = open_console(OWN_SITE, "analyst")
    page.route("**/v1/consortium", change_overview)
    page.get_by_role("link", name="Consortium").click()
    expect(page.get_by_text(f"The cutover waits for {OTHER_SITE}")).to_contain_text(f"blocked at {OWNER}")
    page.unroute_all(behavior="ignoreErrors")


def test_errors_name_no_parameter_of_the_api(cluster, open_console, document_id):
    page, approver = open_console(OWN_SITE, "analyst"), cluster.create_client(OWNER, "approver")
    add_filter(page, "opened", "at least", "2024-12-31")
    add_filter(page, "opened", "at most", "2024-01-01")
    submit_query(page, "funds")
    expect(page.get_by_role("status")).to_contain_text("The filter on opened is an empty range")
    expect(page.get_by_role("status")).not_to_contain_text("=")

    request_id = cluster.create_client(OWN_SITE).request_access(OWNER, document_id, "Case 7").request_id
    revision = approver.review_access_request(request_id).document.revision
    approver.approve_access_request(request_id, revision, full_text=True)
    page.get_by_role("link", name="My requests").click()
    expect(page.get_by_role("button", name="Read")).to_be_visible()
    cluster.kill(*cluster.list_names("node", OWNER))
    click_button(page, "Read")
    expect(page.get_by_role("alert")).to_contain_text("did not answer")
    expect(page.get_by_role("alert")).not_to_contain_text("=")
    cluster.restart(*cluster.list_names("node", OWNER))
