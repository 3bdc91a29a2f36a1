"""Further pages, names, excluded terms and the export, in the browser."""

import csv
import io
import subprocess

import pytest
from playwright.sync_api import expect

from tests.console.support import click_button, export_rows, submit_query
from tests.support.commands import COMMAND

HOSTILE_ID = '=HYPERLINK("x")'


@pytest.fixture(scope="module", autouse=True)
def load_documents(cluster):
    for site in cluster.site_names:
        documents = [
            {"id": f"note-{index}", "text": "cash deposits" + ", resolved" * (index % 2)}
            for index in range(8)
        ]
        documents += [
            {"id": "customer", "text": "Visit by ROSSI, Maria"},
            {"id": "other", "text": "Maria Bianchi"},
        ]
        cluster.create_client(site, "loader").put_documents(documents)
    metadata = {"@note": "a;=1", "card": 4417123456789113999, "debit": -5, "tags": ["é"]}
    cluster.create_client("site-00", "loader").put_document(HOSTILE_ID, "+cash deposits\r\n-1", metadata)


def list_hits(page):
    return page.locator("ol.list > li")


def test_export_of_an_identifier_has_only_its_holders(cluster, open_console):
    documents = [{"id": f"holder-{index}", "text": "paid to 4821 3907"} for index in range(12)]
    cluster.create_client("site-00", "loader").put_documents(documents)
    page = open_console("site-00", "analyst")
    submit_query(page, "account 48213907")
    click_button(page, "Relevant")
    expect(marked_button := page.locator("[aria-pressed=true]")).to_have_count(1)
    click_button(page, "Show more")
    expect(page.get_by_text("Showing 12 of 12 documents")).to_be_visible()
    expect(marked_button).to_have_count(1)
    rows = export_rows(page, "Export all holders")[1]
    assert sorted(row["id"] for row in rows) == sorted(each["id"] for each in documents)


def test_pages_and_the_export_list_every_hit_once(cluster, open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, '"cash deposits"')
    expect(list_hits(page)).to_have_count(10)
    assert len(export_rows(page, "Export shown hits")[1]) == 10
    click_button(page, "Show more")
    expect(list_hits(page)).to_have_count(20)
    file_name, rows = export_rows(page, "Export all hits")
    arguments = ("search", '"cash deposits"', "--csv", "--all", "--directory", cluster.directory)
    output = subprocess.check_output([*COMMAND, *map(str, arguments)]).decode()
    expected = list(csv.DictReader(io.StringIO(output, newline="")))
    assert (file_name, len(rows), rows) == ("hits.csv", 25, expected)
    (hostile_row,) = [row for row in rows if row["id"] == f"'{HOSTILE_ID}"]
    assert (hostile_row["text"], hostile_row["metadata.@note"]) == ("'+cash deposits\r\n-1", "a;'=1")
    click_button(page, "Show more")
    expect(list_hits(page)).to_have_count(25)
    expect(page.get_by_role("button", name="Show more")).to_have_count(0)


def test_names_need_no_query_and_terms_are_excluded(open_console):
    page = open_console("site-00", "analyst")
    page.get_by_label("Names").fill("Maria Rossi; Absent Person")
    page.get_by_label("Names").press("Enter")
    expect(list_hits(page).locator(".name")).to_have_text(["customer"] * 3)
    page.get_by_label("Names").fill("Absent Person")
    page.get_by_label("Names").press("Enter")
    expect(page.get_by_text("No match at any bank.")).to_be_visible()
    page.get_by_label("Names").fill("")
    page.get_by_label("Exclude").fill("resolved, other words")
    page.get_by_label("Results").select_option("25")
    submit_query(page, '"cash deposits"')
    expect(list_hits(page)).to_have_count(13)


def test_an_export_without_a_bank_says_so(cluster, open_console):
    admin = cluster.create_client("site-02", "admin")
    admin.change_policy(serve_foreign=False)
    try:
        page = open_console("site-00", "analyst")
        submit_query(page, '"cash deposits"')
        file_name, rows = export_rows(page, "Export all hits")
    finally:
        admin.change_policy(serve_foreign=True)
    assert (file_name, len(rows)) == ("hits-incomplete.csv", 17)
    expect(page.get_by_text("Exported 17 hits, without those of some banks")).to_be_visible()


def test_a_cutover_offers_a_new_search(cluster, open_console):
    page, client = open_console("site-00", "analyst"), cluster.create_client()
    submit_query(page, "cash")
    expect(list_hits(page)).to_have_count(10)
    coordinator = cluster.create_coordinator_client()
    version = coordinator.publish_model(coordinator.download_weights(client.get_status().active_version))
    cluster.wait_until(lambda: client.search("cash", timeout_ms=30_000).model_version == version)
    click_button(page, "Show more")
    click_button(page, "Search again")
    expect(page.get_by_role("status")).to_contain_text(f"Model version {version}")
