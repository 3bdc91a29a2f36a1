"""The inbox and the request list, when a request or its document changes while they are open."""

import pytest
from playwright.sync_api import expect

from tests.console.support import click_button, submit_query
from tests.support import wait_until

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


@pytest.mark.parametrize("button_name", ["Decline", "Withdraw approval"])
def test_request_can_be_declined_while_its_review_is_refused(cluster, open_console, request_id, button_name):
    page, approver = open_console(OWNER, "approver"), cluster.create_client(OWNER, "approver")
    if button_name == "Withdraw approval":
        revision = approver.review_access_request(request_id).document.revision
        approver.approve_access_request(request_id, revision, full_text=True)
        page.get_by_label("State").select_option("approved")
    problem = {"type": "about:blank", "title": "Forbidden", "status": 403, "code": "permission_denied"}
    problem["detail"] = "the site may hold deleted documents"
    page.route(f"**/{request_id}", lambda route: route.fulfill(status=403, json=problem))
    click_button(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text(problem["detail"])
    expect(page.get_by_role("button", name="Approve and release")).to_have_count(0)
    click_button(page, button_name)
    expect(page.locator("dialog")).to_have_count(0)
    assert approver.review_access_request(request_id).request.state == "declined"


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


def test_approval_without_a_response_is_not_shown_as_pending(open_console, request_id):
    page = open_console(OWNER, "approver")
    page.route("**/approval", lambda route: (route.fetch(), route.abort()))
    page.set_viewport_size({"width": 900, "height": 400})
    click_button(page, "Review")
    page.get_by_label("The full text").check()
    click_button(page, "Approve and release")
    expect(page.get_by_role("alert")).to_contain_text("may have taken effect")
    expect(page.get_by_role("alert")).to_be_in_viewport(ratio=0.9)
    click_button(page, "Decline")
    expect(page.get_by_role("alert")).to_contain_text("Its content is released")
    click_button(page, "Cancel")
    expect(page.get_by_text("No pending requests.")).to_be_visible()


def test_failure_is_shown_after_its_dialog_was_closed(open_console, request_id):
    page, routes = open_console(OWNER, "approver"), []
    page.route("**/denial", lambda route: routes.append(route))
    click_button(page, "Review")
    click_button(page, "Decline")
    page.keyboard.press("Escape")
    expect(page.locator("dialog")).to_have_count(0)
    wait_until(lambda: page.title() and routes)[0].abort()
    expect(page.get_by_role("alert")).to_contain_text("The decision was not confirmed")


def test_review_shows_the_new_text_of_a_changed_document(cluster, open_console, request_id):
    page = open_console(OWNER, "approver")
    click_button(page, "Review")
    page.get_by_label("The full text").check()
    cluster.create_client(OWNER, "loader").put_document("case", "corrected account")
    click_button(page, "Approve and release")
    expect(page.get_by_text("corrected account")).to_be_visible()
    expect(page.locator("dialog")).to_have_count(1)
    expect(page.get_by_role("alert")).to_contain_text("nothing was released")
    expect(page.get_by_label("The full text")).not_to_be_checked()


def test_older_requests_can_be_asked_for_again_after_a_failure(cluster, open_console, request_id):
    for index in range(50):
        cluster.create_client(REQUESTER).request_access(OWNER, "case", f"reason {index}")
    page = open_console(OWNER, "approver")
    page.route("**/v1/access-inbox?*cursor=*", lambda route: route.abort(), times=1)
    click_button(page, "Show older requests")
    expect(page.get_by_role("alert")).to_be_in_viewport()
    click_button(page, "Show older requests")
    expect(page.get_by_role("button", name="Review")).to_have_count(51)


def test_requester_sees_why_a_request_ended(cluster, open_console, request_id):
    cluster.create_client(OWNER, "loader").put_document("case", "text", private=True)
    page = open_console(REQUESTER, "analyst")
    page.get_by_role("link", name="My requests").click()
    expect(page.get_by_role("listitem").first).to_contain_text("The document was made private.")


def test_warning_about_a_changed_document_has_the_focus_and_keeps_the_note(cluster, open_console, request_id):
    cluster.create_client(REQUESTER).request_access(OWNER, "case", "a long reason\n" * 60)
    page = open_console(OWNER, "approver")
    page.set_viewport_size({"width": 1366, "height": 650})
    click_button(page, "Review")
    page.get_by_label("The full text").check()
    page.get_by_label("Note").fill("for case 81 only")
    cluster.create_client(OWNER, "loader").put_document("case", "corrected account")
    click_button(page, "Approve and release")
    expect(page.get_by_text("corrected account")).to_be_attached()
    expect(page.locator("dialog")).to_have_count(1)
    expect(page.get_by_role("alert")).to_be_focused()
    expect(page.get_by_role("alert")).to_be_in_viewport(ratio=0.9)
    expect(page.get_by_label("Note")).to_have_value("for case 81 only")


def test_response_of_a_proxy_is_not_a_decision(cluster, open_console, request_id):
    page = open_console(OWNER, "approver")
    for reply in (
        {"body": "<html>Sign in</html>"},
        {"status": 204},
        {"json": {}},
        {"body": "null"},
        {"json": {"state": "ok"}},
        {"status": 302, "headers": {"Location": "/v1/identity"}},
        {"status": 404, "json": {"status": 404, "code": "not_found", "detail": "no upstream"}},
    ):
        page.route("**/denial", lambda route, _, reply=reply: route.fulfill(**reply), times=1)
        click_button(page, "Review")
        click_button(page, "Decline")
        expect(page.get_by_role("alert")).to_contain_text("The response did not come from the gateway")
        click_button(page, "Cancel")
        expect(page.locator("dialog")).to_have_count(0)
    assert cluster.create_client(REQUESTER).get_access_request(request_id).state == "pending"


def test_review_shows_numbers_exactly(cluster, open_console, request_id):
    numbers = {"amount": 9999999999999.99, "account": 123456789012345678901234567}
    cluster.create_client(OWNER, "loader").put_document("case", "text", numbers)
    page = open_console(OWNER, "approver")
    click_button(page, "Review")
    for name, number in numbers.items():
        expect(page.get_by_role("dialog")).to_contain_text(f"{name} {number}")


def test_browser_without_the_source_of_a_number_marks_it_as_rounded(cluster, open_console, request_id):
    cluster.create_client(OWNER, "loader").put_document("case", "text", {"account": 10**26 + 1})
    page = open_console(OWNER, "approver")
    page.evaluate("""() => {
        const parse = JSON.parse;
        JSON.parse = (text, reviver) => parse(text, reviver && ((key, value) => reviver(key, value)));
    }""")
    click_button(page, "Review")
    expect(page.get_by_role("dialog")).to_contain_text("(this browser rounds it)")


def edit_unconfirmed_request(page):
    page.get_by_label("Justification").fill("first")
    click_button(page, "Send request")
    expect(page.get_by_role("alert")).to_contain_text("not confirmed")
    page.get_by_label("Justification").fill("edited")
    click_button(page, "Send request")
    expect(page.get_by_role("link", name="Access requested")).to_be_visible()


@pytest.mark.parametrize(("has_arrived", "expected_text"), [(True, "first"), (False, "edited")])
def test_edited_justification_makes_no_second_request(cluster, open_console, has_arrived, expected_text):
    document_id, loader = f"edit-{expected_text}", cluster.create_client(OWNER, "loader")
    loader.put_document(document_id, f"{expected_text} dugong")
    page = open_console(REQUESTER, "analyst")
    submit_query(page, f'"{expected_text} dugong"')
    click_button(page, "Request access")
    page.route("**/v1/access-requests", lambda route: (has_arrived and route.fetch(), route.abort()), times=1)
    edit_unconfirmed_request(page)
    expect(page.get_by_text("with your earlier justification")).to_have_count(int(has_arrived))
    requests = cluster.create_client(REQUESTER).list_access_requests(state="pending").requests
    loader.delete_document(document_id)
    assert [each.justification for each in requests if each.document_id == document_id] == [expected_text]


def test_review_of_a_deleted_document_says_so_in_its_row(cluster, open_console, request_id):
    page = open_console(OWNER, "approver")
    expect(page.get_by_role("button", name="Review")).to_be_visible()
    cluster.create_client(OWNER, "loader").delete_document("case")
    click_button(page, "Review")
    expect(page.get_by_role("listitem")).to_contain_text("The document was deleted.")
    expect(page.get_by_role("listitem")).to_contain_text("There is nothing to review")


def test_repeated_decision_is_confirmed(open_console, request_id):
    page = open_console(OWNER, "approver")
    page.route("**/denial", lambda route: route.abort(), times=1)
    click_button(page, "Review")
    click_button(page, "Decline")
    expect(page.get_by_role("alert")).to_contain_text("The decision was not confirmed")
    click_button(page, "Decline")
    expect(page.get_by_text("No pending requests.")).to_be_visible()
    expect(page.get_by_text("Declined.")).to_be_visible()


def test_excerpt_of_a_document_that_was_loaded_again_is_released(cluster, open_console, request_id):
    page = open_console(OWNER, "approver")
    click_button(page, "Review")
    page.get_by_label("An excerpt").check()
    page.get_by_label("Excerpt to release").fill("funds left")
    cluster.create_client(OWNER, "loader").put_document("case", "funds left within an hour")
    click_button(page, "Approve and release")
    expect(page.get_by_text("Approved. The content is released")).to_be_visible()
    assert cluster.create_client(REQUESTER).get_access_request(request_id).content.text == "funds left"


def test_empty_release_is_refused_in_the_words_of_the_form(open_console, request_id):
    page = open_console(OWNER, "approver")
    click_button(page, "Review")
    page.get_by_label("An excerpt").check()
    page.get_by_label("Excerpt to release").fill("[redacted]")
    click_button(page, "Approve and release")
    expect(page.get_by_role("alert")).to_contain_text("Select text or metadata")


def test_own_requests_have_no_empty_bank_list(open_console, request_id):
    page = open_console(REQUESTER, "analyst")
    page.get_by_role("link", name="My requests").click()
    expect(page.get_by_role("listitem").first).to_be_visible()
    expect(page.get_by_role("combobox")).to_have_count(2)


def test_reading_shows_its_progress_and_a_withdrawal(cluster, open_console, request_id):
    page, approver, routes = open_console(REQUESTER, "analyst"), cluster.create_client(OWNER, "approver"), []
    revision = approver.review_access_request(request_id).document.revision
    approver.approve_access_request(request_id, revision, full_text=True)
    page.route(f"**/{request_id}", lambda route: routes.append(route))
    page.get_by_role("link", name="My requests").click()
    click_button(page, "Read")
    expect(page.get_by_role("listitem").first).to_contain_text("Loading…")
    approver.decline_access_request(request_id)
    wait_until(lambda: page.title() and routes)[0].continue_()
    expect(page.get_by_role("listitem").first).to_contain_text("The content is no longer released.")


def test_edit_before_the_first_request_arrives_makes_no_second_request(cluster, open_console):
    loader, requests = cluster.create_client(OWNER, "loader"), []
    loader.put_document("delayed", "delayed manatee")
    page = open_console(REQUESTER, "analyst")
    submit_query(page, '"delayed manatee"')
    click_button(page, "Request access")
    page.route(
        "**/v1/access-requests", lambda route: (requests.append(route.request), route.abort()), times=1
    )
    edit_unconfirmed_request(page)
    assert page.request.fetch(requests[0]).status in (200, 201, 409)
    pending_requests = cluster.create_client(REQUESTER).list_access_requests(state="pending").requests
    loader.delete_document("delayed")
    assert [each.document_id for each in pending_requests].count("delayed") == 1


def test_two_tabs_send_one_request_and_another_after_a_denial(cluster, open_console):
    def list_states():
        requests = cluster.create_client(REQUESTER).list_access_requests().requests
        return {each.request_id: each.state for each in requests if each.document_id == "tabs"}

    cluster.create_client(OWNER, "loader").put_document("tabs", "tabbed narwhal")
    pages = [open_console(REQUESTER, "analyst") for _ in range(3)]
    for index, page in enumerate(pages):
        submit_query(page, '"tabbed narwhal"')
        click_button(page, "Request access")
        page.get_by_label("Justification").fill(f"reason {index}")
    for page in pages[:2]:
        click_button(page, "Send request")
        expect(page.get_by_role("link", name="Access requested")).to_be_visible()
    (first_id,) = list_states()
    cluster.create_client(OWNER, "approver").decline_access_request(first_id)
    click_button(pages[2], "Send request")
    expect(pages[2].get_by_role("link", name="Access requested")).to_be_visible()
    assert sorted(list_states().values()) == ["declined", "pending"]
    cluster.create_client(OWNER, "loader").delete_document("tabs")


def test_unanswered_approval_is_cancelled(cluster, open_console, request_id):
    page, requests = open_console(OWNER, "approver"), []
    page.route("**/approval", lambda route: (requests.append(route.request), route.abort()), times=1)
    click_button(page, "Review")
    page.get_by_label("An excerpt").check()
    page.get_by_label("Excerpt to release").fill("funds left")
    with page.expect_response("**/v1/cancellations") as cancellation:
        click_button(page, "Approve and release")
    assert cancellation.value.ok and page.request.fetch(requests[0]).status == 409
    assert cluster.create_client(REQUESTER).get_access_request(request_id).state == "pending"


def test_request_passes_a_gateway_of_the_previous_release(cluster, open_console):
    def rename_key(route):
        route.continue_(post_data=route.request.post_data.replace("request_key", "request_key_unknown"))

    cluster.create_client(OWNER, "loader").put_document("former", "former porpoise")
    page = open_console(REQUESTER, "analyst")
    submit_query(page, '"former porpoise"')
    click_button(page, "Request access")
    page.route("**/v1/access-requests", rename_key)
    page.get_by_label("Justification").fill("reason")
    click_button(page, "Send request")
    expect(page.get_by_role("link", name="Access requested")).to_be_visible()
    cluster.create_client(OWNER, "loader").delete_document("former")
