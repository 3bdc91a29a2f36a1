"""An export holds the documents that its button names, with their text, and says what it may lack."""

import csv
import io
import json

import pytest
from playwright.sync_api import expect

from tests.console.support import click_button, export_rows, read_rows, submit_query
from tests.support import wait_until
from tests.support.commands import run_command

ACCOUNT, OTHER_ACCOUNT, BUSY_ACCOUNT = "4471882903", "5582993014", "6693004125"
ACCOUNT_LIST = [str(7_700_000_000 + 1_013 * index) for index in range(70)]
TEXT = (
    "Wombat:\n=====\n- first account(s)\n+ cash (EUR) | card!\n@anna\t-5\n"
    'Maria Rossi, +44 7700 900123; balance, -500 EUR; +44(0)20,"=2"'
)
# Each would start a formula in a spreadsheet that splits at semicolons or tabs instead of commas.
FORMULAS = [
    "a;=1+1;",
    "a\n==1",
    'a; "=1',
    "a\t@SUM(1)",
    "a\n-1+cmd|'/c x'!A0",
    "a;+hyperlink(A1)",
    "a;+LOG10(5)",
    "a;+HYPERLINK (A1)",
    "a;-1&",
    "a;===SUM(1)",
]


@pytest.fixture(scope="module", autouse=True)
def load_documents(cluster):
    def put_notes(site, prefix, texts):
        cluster.create_client(site, "loader").put_documents(
            {"id": f"{prefix}-{index}", "text": text} for index, text in enumerate(texts)
        )

    put_notes("site-00", "short", [ACCOUNT] * 12)
    put_notes("site-02", "long", [f"a long complaint about a late refund to the account {ACCOUNT}"] * 3)
    put_notes("site-02", "other", [f"paid to {OTHER_ACCOUNT}"] * 2)
    put_notes("site-01", "busy", [f"fee for {BUSY_ACCOUNT}"] * 1_020)
    put_notes("site-01", "listed", ACCOUNT_LIST)


def list_shown_ids(page):
    return page.locator("ol.hits li:visible bdi").all_inner_texts()


def list_exported_ids(page, button_name="Export shown hits"):
    return sorted(row["id"] for row in export_rows(page, button_name)[1])


def test_export_of_shown_hits_follows_the_selected_bank(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, ACCOUNT)
    click_button(page, "site-02: 3 documents")
    expect(page.get_by_text("Showing 3 of 3 documents at site-02.")).to_be_visible()
    assert list_exported_ids(page) == sorted(list_shown_ids(page)) == ["long-0", "long-1", "long-2"]
    expect(page.get_by_role("button", name="Show more")).to_have_count(0)
    click_button(page, "Show all banks")
    expect(page.get_by_text("Showing 10 of 15 documents")).to_be_visible()
    assert list_exported_ids(page) == sorted(list_shown_ids(page))


def test_further_page_continues_the_list_of_the_selected_bank(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, BUSY_ACCOUNT)
    click_button(page, "site-01: 1,020 documents")
    expect(page.get_by_text("Showing 1,000 of 1,020 documents at site-01.")).to_be_visible()
    click_button(page, "Show more")
    expect(page.get_by_text("Showing 1,020 of 1,020 documents at site-01.")).to_be_visible()
    expected = sorted(f"busy-{index}" for index in range(1_020))
    assert list_exported_ids(page) == list_exported_ids(page, "Export all holders") == expected


def test_holders_of_more_than_64_accounts_are_exported(open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, ", ".join(ACCOUNT_LIST))
    assert list_exported_ids(page, "Export all holders") == sorted(f"listed-{index}" for index in range(70))


def test_grouped_export_lists_a_case_once(cluster, open_console):
    for document_id, text in (("z1", "the long note that names 99887766 once"), ("z2", "zebu yak gnu")):
        cluster.create_client("site-00", "loader").put_document(document_id, text, {"case_id": "Z"})
    query = "zebu yak gnu 99887766"
    response = cluster.create_client().search(query, group_by="case_id", timeout_ms=30_000)
    assert (response.identifier_hits[0].id, response.hits[0].id) == ("z1", "z2")
    page = open_console("site-00", "analyst")
    page.get_by_label("Best hit of each case").check()
    submit_query(page, query)
    exported_ids = list_exported_ids(page)
    assert exported_ids == sorted(list_shown_ids(page)) and "z2" not in exported_ids


def test_export_of_all_holders_ignores_the_grouping(cluster, open_console):
    for document_id in ("y1", "y2"):
        cluster.create_client("site-00", "loader").put_document(document_id, "to 55443322", {"case_id": "Y"})
    page = open_console("site-00", "analyst")
    page.get_by_label("Best hit of each case").check()
    submit_query(page, "55443322")
    assert list_exported_ids(page, "Export all holders") == ["y1", "y2"]


def test_cells_keep_their_text(cluster, open_console):
    metadata = {"list": [1, -2, "+3"], "formula": "=1+1", "pair": "a;b"}
    metadata |= {f"hostile{index}": text for index, text in enumerate(FORMULAS)}
    cluster.create_client("site-00", "loader").put_document("a,-1", TEXT, metadata)
    page = open_console("site-00", "analyst")
    submit_query(page, '"wombat"')
    (row,) = export_rows(page, "Export shown hits")[1]
    assert (row["id"], row["text"], row["metadata.formula"]) == ("a,-1", TEXT, "'=1+1")
    assert json.loads(row["metadata.list"]) == metadata["list"] and "warning" not in row
    assert [row[f"metadata.hostile{index}"] for index in range(len(FORMULAS))] == [
        f"{text[:2]}'{text[2:]}" for text in FORMULAS
    ]
    arguments = ("search", '"wombat"', "--csv", "--all", "--directory", cluster.directory)
    output = run_command(*arguments).stdout
    assert list(csv.DictReader(io.StringIO(output))) == [row]
    # LibreOffice also splits at an unquoted semicolon.
    assert '"a;b"' in output


def test_file_names_missing_banks_and_notices(cluster, open_console):
    cluster.create_client("site-00", "loader").put_document("prefixed", "paid into ACC161803398874")
    cluster.create_client("site-01", "loader").put_document("bare", "paid into 161803398874")
    admin, page = cluster.create_client("site-02", "admin"), open_console("site-00", "analyst")
    admin.change_policy(serve_foreign=False)
    try:
        submit_query(page, "ACC161803398874")
        rows = export_rows(page, "Export all holders")[1]
        arguments = ("ACC161803398874", "--csv", "--timeout-ms", 30_000, "--directory", cluster.directory)
        output = run_command("search", *arguments, expected_exit_code=1).stdout
    finally:
        admin.change_policy(serve_foreign=True)
    assert [row["id"] for row in rows] == ["prefixed"]
    assert rows[0]["warning"].startswith("NOT SEARCHED: site-02 (refused). NOTICE: At site-01, a further")
    assert {row["warning"] for row in csv.DictReader(io.StringIO(output))} == {rows[0]["warning"]}


def test_export_continues_on_another_page(open_console):
    page, routes = open_console("site-00", "analyst"), []
    submit_query(page, '"fee"')
    expect(page.get_by_role("button", name="Export all hits")).to_be_visible()
    page.route("**/v1/search", lambda route: routes.append(route), times=1)
    click_button(page, "Export all hits")
    page.get_by_role("link", name="My requests").click()
    expect(page.get_by_role("heading", name="My requests")).to_be_visible()
    with page.expect_download() as download:
        wait_until(lambda: page.title() and routes)[0].continue_()
    assert len(read_rows(download.value)) == 1_020
    page.get_by_role("link", name="Search").click()
    expect(page.get_by_text("Exported 1,020 hits.")).to_be_visible()


def test_selected_identifier_outlasts_a_cutover(cluster, open_console):
    page, client = open_console("site-00", "analyst"), cluster.create_client()
    submit_query(page, f"{OTHER_ACCOUNT}, {ACCOUNT}")
    expect(page.get_by_role("button", name="site-02: 2 documents")).to_be_visible()
    coordinator = cluster.create_coordinator_client()
    version = coordinator.publish_model(coordinator.download_weights(client.get_status().active_version))
    cluster.wait_until(lambda: client.search("fee", timeout_ms=30_000).model_version == version)
    click_button(page, "site-02: 2 documents")
    expect(page.get_by_role("status")).to_contain_text(f"Model version {version}")
    expect(page.get_by_text("documents at site-02.")).to_be_visible()
    assert sorted(list_shown_ids(page)) == ["other-0", "other-1"]


def test_refused_page_names_the_missing_banks(cluster, open_console):
    page = open_console("site-00", "analyst")
    submit_query(page, '"fee"')
    expect(page.locator(".notice.good")).to_be_visible()
    cluster.kill(*cluster.list_names(site="site-01"), *cluster.list_names(site="site-02"))
    try:
        for button_name in ("Show more", "Export all hits"):
            with page.expect_response("**/v1/search"):
                click_button(page, button_name)
            expect(page.get_by_role("alert").locator("li b")).to_have_text(["site-01", "site-02"])
            expect(page.get_by_role("status")).to_contain_text("Incomplete: searched 1 of 3 banks")
        page.get_by_role("link", name="Consortium").click()
        expect(page.get_by_text("Searches are refused, because other banks are missing.")).to_be_visible()
        expect(page.get_by_text("not healthy")).to_have_count(0)
    finally:
        cluster.start()
