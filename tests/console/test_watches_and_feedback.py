from playwright.sync_api import expect

from tests.console.support import click_button, submit_query
from tests.support import wait_until


def test_analyst_watches_a_search_and_acts_on_its_events(cluster, open_console):
    analyst, page = cluster.create_client(), open_console("site-00", "analyst")
    submit_query(page, "only ranked words")
    expect(page.get_by_text("No match at any bank.")).to_be_visible()
    expect(page.get_by_role("button", name="Watch for new matches")).to_have_count(0)
    submit_query(page, "account 48213907")
    click_button(page, "Watch for new matches")
    page.get_by_role("link", name="Watching for new matches").click()
    watches, events = (page.get_by_role("region", name=name) for name in ("Your watches", "New matches"))
    expect(watches).to_contain_text("account 48213907")
    expect(page.get_by_text("No new matches.")).to_be_visible()

    cluster.create_client("site-00", "loader").put_document("own/<b>", "<i>paid</i> to 4821 3907")
    cluster.create_client("site-01", "loader").put_document("foreign", "secret note on 48213907")
    wait_until(lambda: len(analyst.list_watch_events().events) == 2)
    cluster.create_client("site-02", "admin").change_policy(block_sites=["site-00"])
    wait_until(lambda: any(delay.reason == "refused" for delay in analyst.list_watches()[0].delays))
    click_button(page, "Refresh")
    expect(watches).to_contain_text("site-02 is closed to your bank")
    click_button(page, "Read")
    expect(events).to_contain_text("<i>paid</i> to 4821 3907")
    expect(events.get_by_role("listitem").filter(has_text="foreign")).to_contain_text("Request access")
    expect(events).not_to_contain_text("secret")

    click_button(page, "Delete")
    click_button(page, "Delete watch")
    expect(page.get_by_text("You have no watch.")).to_be_visible()
    expect(events.get_by_text("A watch that you have deleted")).to_have_count(2)
    assert analyst.list_watches() == []


def test_analyst_marks_own_hits(cluster, open_console):
    for site in ("site-00", "site-01"):
        cluster.create_client(site, "loader").put_document(f"{site}-hawala", "hawala transfers")
    page = open_console("site-00", "analyst")
    submit_query(page, '"hawala"')
    expect(page.get_by_text("site-01-hawala")).to_be_visible()
    buttons = [page.get_by_role("button", name=name, exact=True) for name in ("Relevant", "Not relevant")]
    for pressed, other, is_relevant in ((*buttons, True), (*buttons[::-1], False)):
        with page.expect_request("**/v1/feedback") as request:
            pressed.click()
        expect(pressed).to_have_attribute("aria-pressed", "true")
        expect(other).to_have_attribute("aria-pressed", "false")
        assert request.value.post_data_json == {
            "query": '"hawala"',
            "id": "site-00-hawala",
            "relevant": is_relevant,
        }

    cluster.create_client("site-00", "loader").delete_document("site-00-hawala")
    buttons[0].click()
    expect(page.get_by_role("alert")).to_contain_text("Your feedback was not confirmed")
    expect(buttons[0]).to_have_attribute("aria-pressed", "false")


def test_unanswered_feedback_is_cancelled_before_the_next(cluster, open_console):
    cluster.create_client("site-00", "loader").put_document("smurfing", "smurfing deposits")
    page, requests = open_console("site-00", "analyst"), []
    submit_query(page, '"smurfing"')
    page.route("**/v1/feedback", lambda route: (requests.append(route.request), route.abort()), times=1)
    refusal = {"type": "", "title": "", "status": 429, "code": "overloaded", "detail": "busy"}
    page.route("**/v1/cancellations", lambda route: route.fulfill(status=429, json=refusal), times=1)
    with page.expect_response("**/v1/cancellations"):
        page.get_by_role("button", name="Relevant", exact=True).click()
    (button := page.get_by_role("button", name="Not relevant")).click()
    expect(button).to_have_attribute("aria-pressed", "true")
    assert page.request.fetch(requests[0]).status == 409
