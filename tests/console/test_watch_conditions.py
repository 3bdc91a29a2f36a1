"""The fields "Names" and "Exclude", and the watches that a search creates."""

import pytest
from playwright.sync_api import expect

from tests.console.support import add_filter, click_button, submit_query
from tests.support import wait_until

WATCH_BUTTON, WATCH_LINK = "Watch for new matches", "Watching for new matches"


@pytest.fixture
def analyst(cluster):
    client = cluster.create_client()
    yield client
    for watch in client.list_watches():
        client.delete_watch(watch.watch_id)


def submit_names(page, names):
    page.get_by_label("Names").fill(names)
    page.get_by_label("Names").press("Enter")


def create_watch(page):
    click_button(page, WATCH_BUTTON)
    expect(page.get_by_role("link", name=WATCH_LINK)).to_be_visible()


def put_new_match(cluster, analyst, site, document_id, text):
    wait_until(lambda: all(watch.status == "current" for watch in analyst.list_watches()))
    cluster.create_client(site, "loader").put_document(document_id, text)
    wait_until(lambda: document_id in [event.id for event in analyst.list_watch_events().events])


@pytest.mark.parametrize(
    ("names", "name"),
    [("Olga Petrova (customer 4471123)", "Olga Petrova"), ("Ivan Horvat; ABC2020 Ltd", "Ivan Horvat")],
)
def test_number_in_a_name_is_not_required(cluster, open_console, analyst, names, name):
    page = open_console("site-00", "analyst")
    submit_names(page, names)
    create_watch(page)
    assert analyst.list_watches()[0].search == {"names": names.split("; ")}
    put_new_match(cluster, analyst, "site-01", name, f"Report about {name}")


def test_stored_watch_that_requires_the_number_is_replaced(cluster, open_console, analyst):
    name = "Petra Novak (customer 4471123)"
    analyst.create_watch(name, names=[name], purpose="case 7")
    page = open_console("site-00", "analyst")
    page.get_by_role("link", name="Watches").click()
    watches = page.get_by_role("region", name="Your watches")
    expect(watches).to_contain_text("This watch misses documents")
    expect(watches.locator(".badge.good")).to_have_count(0)
    click_button(page, "Watch only the names")
    expect(watches.locator("bdi")).to_have_text([f"Holds the name “{name}”"])
    assert [watch.search for watch in analyst.list_watches()] == [{"names": [name], "purpose": "case 7"}]
    put_new_match(cluster, analyst, "site-01", "petra", "Report about Petra Novak")


def test_label_states_the_condition(open_console, analyst):
    analyst.create_watch("Maria Rossi", names=["Maria Rossi"])
    analyst.create_watch("ignored words", terms=["hawala"], filter={"amount": {"gte": 5, "lt": 9}})
    page = open_console("site-00", "analyst")
    page.get_by_label("Names").fill("Ann Lee; Bo Chen")
    add_filter(page, "code", "is", "81")
    submit_query(page, "5500 2211 7788 3344")
    label = (
        "Holds any identifier in “5500 2211 7788 3344” and either the name “Ann Lee” or the name “Bo Chen”"
        " · code is 81"
    )
    expect(page.get_by_text(label)).to_be_visible()
    create_watch(page)
    page.get_by_role("link", name=WATCH_LINK).click()
    expect(page.get_by_role("region", name="Your watches").locator("bdi")).to_have_text(
        [label, "Holds “hawala” · amount at least 5 and below 9", "Holds the name “Maria Rossi”"]
    )


def test_repeated_search_has_one_watch_until_it_is_deleted(open_console, analyst):
    page = open_console("site-00", "analyst")
    add_filter(page, "amount", "above", "9.50")
    for query in ('"smurfing"', 'cases of "smurfing"'):
        submit_query(page, query)
        create_watch(page)
    assert len(analyst.list_watches()) == 1
    for _ in range(2):
        page.get_by_role("link", name=WATCH_LINK).click()
        click_button(page, "Delete")
        click_button(page, "Delete watch")
        expect(page.get_by_text("You have no watch.")).to_be_visible()
        page.get_by_role("link", name="Search").click()
        create_watch(page)
        assert len(analyst.list_watches()) == 1


def test_notices_of_a_new_watch_are_shown(open_console, analyst):
    def add_notice(route):
        response = route.fetch()
        notices = [{"code": "unknown_field", "detail": "No document has the field."}]
        route.fulfill(status=response.status, json=response.json() | {"notices": notices})

    page = open_console("site-00", "analyst")
    page.route("**/v1/watches", add_notice)
    submit_query(page, '"layering"')
    create_watch(page)
    expect(page.get_by_role("alert")).to_contain_text("No document has the field.")


def test_open_page_shows_new_events_and_failures(cluster, open_console, analyst):
    analyst.create_watch("", terms=["quokka"])
    put_new_match(cluster, analyst, "site-00", "..", "the first quokka")
    page = open_console("site-00", "analyst")
    page.clock.install()
    page.get_by_role("link", name="Watches").click()
    click_button(page, "Read")
    expect(page.get_by_text("the first quokka")).to_be_visible()
    put_new_match(cluster, analyst, "site-01", "second", "another quokka")
    page.clock.fast_forward(10_000)
    expect(page.get_by_role("region", name="New matches").locator("bdi.name").first).to_have_text("second")
    expect(page.get_by_text("the first quokka")).to_be_visible()
    page.route("**/v1/watches", lambda route: route.abort())
    page.clock.fast_forward(10_000)
    expect(page.get_by_role("alert")).to_contain_text("Your watches could not be loaded")
    expect(page.get_by_text("Updated ")).to_be_visible()


def test_second_row_of_a_document_sends_no_second_request(cluster, open_console, analyst):
    for term in ("numbat", "bilby"):
        analyst.create_watch("", terms=[term])
    put_new_match(cluster, analyst, "site-01", "twice", "numbat and bilby")
    page = open_console("site-00", "analyst")
    page.get_by_role("link", name="Watches").click()
    rows = page.get_by_role("listitem").filter(has_text="twice")
    expect(rows).to_have_count(2)
    rows.first.get_by_role("button").click()
    page.get_by_label("Justification").fill("Case 7")
    click_button(page, "Send request")
    expect(rows.first.get_by_role("link")).to_have_text("Access requested")
    rows.last.get_by_role("button").click()
    expect(rows.last.get_by_role("link")).to_have_text("Access requested")
    expect(page.get_by_role("dialog")).to_have_count(0)


@pytest.mark.parametrize(
    ("label", "text", "expected_values", "expected_notice"),
    [
        ("Names", "Eva Berg, Nordvik Trading", ["Eva Berg, Nordvik Trading"], "was searched as one name"),
        ("Names", '"Berg, Eva"; Nordvik', ["Berg, Eva", "Nordvik"], None),
        ("Names", "Eva Berg\tNordvik Trading", ["Eva Berg", "Nordvik Trading"], None),
        ("Names", "Eva Berg and Nordvik Ltd", ["Eva Berg and Nordvik Ltd"], "was searched as one name"),
        ("Exclude", '"resolved" "false positive"', ["resolved", "false positive"], None),
        ("Exclude", "resolved,false positive", ["resolved", "false positive"], "was excluded separately"),
        ("Exclude", "Rossi, Maria", ["Rossi", "Maria"], "Each of “Rossi” and “Maria”"),
        ("Exclude", "4471882903,5582993014", ["4471882903", "5582993014"], "was excluded separately"),
        ("Exclude", "“Rossi, Maria”; $9,500", ["Rossi, Maria", "$9,500"], None),
    ],
)
def test_ambiguous_comma_gives_a_notice(open_console, label, text, expected_values, expected_notice):
    page = open_console("site-00", "analyst")
    page.get_by_label(label).fill(text)
    with page.expect_request("**/v1/search") as request:
        submit_query(page, "report")
    assert request.value.post_data_json["names" if label == "Names" else "exclude_terms"] == expected_values
    expect(page.get_by_role("status")).to_contain_text(expected_notice or "Searched 3 of 3 banks")
    expect(page.locator(".notice.good")).to_have_count(0 if expected_notice else 1)


@pytest.mark.parametrize(
    ("label", "text", "expected_text"),
    [
        ("Names", "; ".join(f"Ann Lee{index}" for index in range(65)), "Names can have at most 64 entries."),
        ("Exclude", "???", "Exclude: '???' has no letter or digit"),
        ("Exclude", "word " * 129, "Exclude has 129 words"),
    ],
    ids=["many names", "no letter", "many words"],
)
def test_errors_name_the_fields_of_the_form(open_console, label, text, expected_text):
    page = open_console("site-00", "analyst")
    page.get_by_label(label).fill(text)
    submit_query(page, "report")
    expect(page.get_by_role("status")).to_contain_text(expected_text)


def test_watch_of_joined_names_is_not_called_current(cluster, open_console):
    analyst = cluster.create_client()
    watch = analyst.create_watch(names=["Ida Voss, Kestrel Trading"])
    try:
        page = open_console("site-00", "analyst")
        page.get_by_role("link", name="Watches").click()
        item = page.get_by_role("listitem").filter(has_text="Ida Voss")
        expect(item).to_contain_text("may be watched as one name")
        expect(item).not_to_contain_text("current")
    finally:
        analyst.delete_watch(watch.watch_id)


def test_two_tabs_create_one_watch(open_console, analyst):
    first_page, second_page = (open_console("site-00", "analyst") for _ in range(2))
    routes = []
    first_page.route(
        "**/v1/watches",
        lambda route: routes.append(route) if route.request.method == "POST" else route.continue_(),
    )
    for page in (first_page, second_page):
        submit_query(page, '"structuring"')
    click_button(first_page, WATCH_BUTTON)
    wait_until(lambda: first_page.title() and routes)
    create_watch(second_page)
    routes[0].continue_()
    expect(first_page.get_by_role("link", name=WATCH_LINK)).to_be_visible()
    watches = analyst.list_watches()
    assert len(watches) == 1
