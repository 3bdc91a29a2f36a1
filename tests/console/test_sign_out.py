"""After a sign-out, no tab, history entry or late response shows case data."""

import pytest
from playwright.sync_api import expect

from tests.console.support import click_button, submit_query
from tests.support.waiting import wait_until

CASE_TEXT = "okapi paid overnight"


@pytest.fixture(scope="module", autouse=True)
def create_access_request(cluster):
    cluster.create_client("site-00", "loader").put_document("case-1", CASE_TEXT)
    cluster.create_client("site-01").request_access("site-00", "case-1", "same account")


def open_search_results(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, "okapi")
    expect(page.get_by_text(CASE_TEXT)).to_be_visible()
    return page


def expect_sign_in_page(page):
    page.wait_for_function("() => document.querySelector('h1')?.textContent === 'Sign in'")
    assert CASE_TEXT not in page.evaluate("() => document.body.textContent")
    assert page.evaluate("() => sessionStorage.getItem('tenbridge-token')") is None


def hold_review_requests(page):
    routes = []
    page.route("**/v1/access-inbox/*", lambda route: routes.append(route))
    return routes


def release_requests(page, routes):
    # Playwright runs route handlers only during its own calls.
    wait_until(lambda: page.title() and routes)
    for route in routes:
        with page.expect_request_finished(lambda request, route=route: request == route.request):
            route.continue_()
    # The page handles the released responses before this later one.
    page.evaluate("async () => { await (await fetch('readyz')).text(); }")


def test_back_button_does_not_restore_a_signed_out_page(open_console):
    page = open_search_results(open_console)
    url = page.url
    page.evaluate("() => { window.isOriginalPage = true; }")
    page.goto(f"{url}readyz")
    page.goto(url)
    click_button(page, "Sign out")
    for _ in range(2):
        page.go_back(wait_until="commit")
    page.wait_for_function("() => window.isOriginalPage")
    expect_sign_in_page(page)


def test_back_button_shows_the_next_user_nothing_of_the_previous_one(cluster, open_console):
    token = cluster.create_client("site-00", "admin").create_token("next-user", "analyst").secret
    page = open_search_results(open_console)
    url = page.url
    page.evaluate("() => { window.isOriginalPage = true; }")
    page.goto(f"{url}readyz")
    page.goto(url)
    click_button(page, "Sign out")
    page.get_by_label("Token").fill(token)
    click_button(page, "Sign in")
    expect(page.get_by_text("next-user")).to_be_visible()
    for _ in range(2):
        page.go_back(wait_until="commit")
    page.wait_for_function("() => window.isOriginalPage && document.querySelector('[role=search]')")
    assert CASE_TEXT not in page.evaluate("() => document.body.textContent")
    assert page.evaluate("() => document.querySelector('[role=search]').elements[0].value") == ""


def test_failed_check_during_a_reload_keeps_the_token(open_console):
    page = open_search_results(open_console)
    page.route("**/v1/identity", lambda route: route.abort(), times=1)
    page.reload()
    click_button(page, "Retry")
    expect(page.get_by_label("Query")).to_be_visible()


def test_slow_review_does_not_open_over_another_page(open_console):
    page = open_console("site-00", "approver")
    routes = hold_review_requests(page)
    click_button(page, "Review")
    page.get_by_role("link", name="Consortium").click()
    expect(page.get_by_role("heading", level=1)).to_have_text("Consortium")
    release_requests(page, routes)
    assert page.locator("dialog").count() == 0


def test_sign_out_ends_the_session_of_every_tab(open_console):
    first_page, second_page, third_page = (open_search_results(open_console) for _ in range(3))
    third_page.goto(f"{first_page.url}readyz")
    click_button(first_page, "Sign out")
    expect_sign_in_page(second_page)
    open_search_results(open_console)
    third_page.goto(first_page.url)
    expect_sign_in_page(third_page)


def test_response_after_sign_out_opens_no_dialog(open_console):
    page = open_console("site-00", "approver")
    routes = hold_review_requests(page)
    click_button(page, "Review")
    click_button(page, "Sign out")
    release_requests(page, routes)
    expect_sign_in_page(page)


def test_double_click_opens_one_dialog(open_console):
    page = open_console("site-00", "approver")
    routes = hold_review_requests(page)
    page.get_by_role("button", name="Review").dblclick()
    release_requests(page, routes)
    expect(page.locator("dialog")).to_have_count(1)
    expect(page.locator("dialog")).to_contain_text(CASE_TEXT)
