"""The inbox and the request list, when a request or its document changes while they are open."""

import pytest
from playwright.sync_api import expect

OWNER, REQUESTER = "site-01", "site-00"


@pytest.fixture
def request_id(cluster):
    loader = cluster.create_client(OWNER, "loader")
    loader.put_document("case", "funds left within an hour")
    yield cluster.create_client(REQUESTER).request_access(OWNER, "case", "reason").request_id
    loader.delete_document("case")


def test_declining_a_request_that_was_approved_meanwhile_changes_nothing(cluster, open_console, request_id):
    page, approver = open_console(OWNER, "approver"), cluster.create_client(OWNER, "approver")
    page.get_by_role("button", name="Review").click()
    expect(page.get_by_role("dialog")).to_be_visible()
    revision = approver.review_access_request(request_id).document.revision
    approved = approver.approve_access_request(request_id, revision, full_text=True, note="released")
    page.get_by_role("button", name="Decline").click()
    expect(page.get_by_role("alert")).to_contain_text("The request was approved after you opened it")
    assert cluster.create_client(REQUESTER).get_access_request(request_id) == approved


def test_excerpt_of_other_text_is_refused(open_console, request_id):
    page = open_console(OWNER, "approver")
    page.get_by_role("button", name="Review").click()
    page.get_by_label("An excerpt").check()
    page.get_by_label("Excerpt to release").fill("funds never left")
    page.get_by_role("button", name="Approve and release").click()
    expect(page.get_by_role("alert")).to_contain_text("excerpt is not text of the document")


def test_double_click_sends_one_review_and_opens_one_dialog(open_console, request_id):
    page, urls = open_console(OWNER, "approver"), []
    page.on("request", lambda request: urls.append(request.url))
    page.get_by_role("button", name="Review").evaluate("(button) => { button.click(); button.click(); }")
    page.get_by_role("button", name="Cancel").last.click()
    expect(page.locator("dialog")).to_have_count(0)
    assert sum(url.endswith(request_id) for url in urls) == 1


def test_requester_sees_why_a_request_ended(cluster, open_console, request_id):
    cluster.create_client(OWNER, "loader").put_document("case", "text", private=True)
    page = open_console(REQUESTER, "analyst")
    page.get_by_role("link", name="My requests").click()
    expect(page.get_by_role("listitem").first).to_contain_text("The document was made private.")
