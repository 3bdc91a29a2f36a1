"""Cursors, excluded terms, names, CSV export and `tenbridge screen`, on a real cluster."""

import asyncio
import csv
import io

import openpyxl
import pytest

from tenbridge.client import AsyncClient
from tenbridge.errors import CursorExpiredError, InvalidRequestError
from tests.support import LocalCluster
from tests.support.commands import run_command, run_json_command

OWN, FOREIGN, THIRD = SITES = "site-00", "site-01", "site-02"
OPTIONS = {"timeout_ms": 30_000, "min_coverage": 1}
ACCOUNT, IBAN = "4417 1234 5678 9113", "GB29 NWBK 6016 1331 9268 19"
FORMULAS = ["=1+1", "+1", "-2+3", "@SUM(A1)", "\t=1", "a;=1", "a\n=1"]
CUSTOMERS = f"""Customers of branch 7

Full Name;Account No;Segment
Maria Rossi;;retail

Nobody Known;{IBAN.replace(" ", "")};retail
Absent Person;11223344556;retail
"Rossi, Maria";4417123456789113;private banking
"""


def create_documents():
    documents = [
        {
            "id": f"alert/{index}",
            "text": f"cash deposits {'yz'[index % 2]} "
            + ("resolved", "false positive", "positive, not false")[index % 3],
            "metadata": {"case_id": [f"c{index % 20}", index % 20, "2024-01-02", None][index % 20 % 4]},
        }
        for index in range(120)
    ]
    return [
        *documents,
        {"id": "long", "chunks": [f"cash deposits, part {index}" for index in range(5)]},
        {"id": "exact", "text": f"Maria Rossi paid to {ACCOUNT}"},
        {"id": "variant", "text": f"ROSSI, Maria A.: card {ACCOUNT}, resolved"},
        {"id": "fuzzy", "text": "Call from Maria Rosi"},
        {"id": "apart", "text": "Maria Bianchi paid Paolo Rossi"},
        {"id": "secret", "text": f"Maria Rossi, {ACCOUNT}", "private": True},
        {"id": "field", "text": "Transfer", "metadata": {"account": IBAN}},
        {"id": "padded", "text": "Account 0099887766554"},
    ]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {"encoder_buckets": 4096}
    with LocalCluster(tmp_path_factory.mktemp("paging") / "cluster", settings, sites=3, shards=2) as cluster:
        for site in SITES:
            assert cluster.create_client(site, "loader").put_documents(create_documents()).errors == []
        cluster.create_client(FOREIGN, "admin").change_policy(released_fields=["case_id"])
        client = cluster.create_client(OWN)
        cluster.wait_until(lambda: len(client.search("cash", 1000, **OPTIONS).hits) == 3 * 131 + 1)
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.create_client(OWN)


def list_keys(hits):
    return [(hit.site, hit.id) for hit in hits]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"ranking": "dense"},
        {"terms": ["false positive"]},
        {"exclude_terms": ["false positive", "y"]},
        {"group_by": "case_id"},
        {"filter": {"site": [FOREIGN, THIRD]}, "exact": True},
    ],
)
def test_pages_equal_the_whole_list(client, options):
    whole = client.search("cash deposits y", 1000, **OPTIONS, **options)
    pages = list(client.search_pages("cash deposits y", 17, **OPTIONS, **options))
    assert list_keys(hit for page in pages for hit in page.hits) == list_keys(whole.hits)
    assert (whole.next_cursor, len(pages)) == (None, len(whole.hits) // 17 + 1)


def list_pages_around(client, change, **options):
    """Return the keys of all hits. `change` runs after the second page."""
    keys = []
    for index, page in enumerate(client.search_pages("cash deposits part", 4, **OPTIONS, **options)):
        keys += list_keys(page.hits)
        if index == 1:
            change()
    assert len(keys) == len(set(keys))
    return keys


def test_pages_list_the_best_hits_of_a_site_that_stops_withholding(cluster, client):
    admin = cluster.create_client(THIRD, "admin")
    options = {"filter": {"case_id": "c0"}}
    try:
        keys = list_pages_around(client, lambda: admin.change_policy(released_fields=["case_id"]), **options)
    finally:
        admin.change_policy(released_fields=[])
    assert sorted(keys) == sorted((site, f"alert/{index}") for site in SITES for index in range(0, 120, 20))


@pytest.mark.parametrize(("before", "after"), [([], ["case_id"]), (["case_id"], [])])
def test_grouped_pages_repeat_no_hit_when_a_site_changes_its_release(cluster, client, before, after):
    admin, loader = cluster.create_client(THIRD, "admin"), cluster.create_client(THIRD, "loader")
    documents = [
        {"id": f"record/{index}", "chunks": ["other", "regrouped"], "metadata": {"case_id": f"r{index}"}}
        for index in range(12)
    ]
    try:
        loader.put_documents(documents)
        admin.change_policy(released_fields=before)
        keys = list_pages_around(
            client,
            lambda: admin.change_policy(released_fields=after),
            terms=["regrouped"],
            group_by="case_id",
        )
    finally:
        admin.change_policy(released_fields=[])
        loader.delete_documents([each["id"] for each in documents])
    assert sorted(keys) == sorted((THIRD, f"{each['id']}#chunk=2") for each in documents)


def test_grouped_pages_repeat_no_record_that_changes_its_case(cluster, client):
    loader, ids = cluster.create_client(OWN, "loader"), [f"moved/{index}" for index in range(12)]

    def put_documents(prefix):
        loader.put_documents(
            {"id": each, "text": "moved", "metadata": {"case_id": prefix + each}} for each in ids
        )

    try:
        put_documents("first")
        keys = list_pages_around(client, lambda: put_documents("second"), terms=["moved"], group_by="case_id")
    finally:
        loader.delete_documents(ids)
    assert sorted(keys) == sorted((OWN, each) for each in ids)


def test_a_cursor_continues_identifier_hits_with_the_async_client(cluster, client):
    async def list_pages():
        site = cluster.state.get_site(OWN)
        async with AsyncClient(site.gateway_urls, site.tokens["analyst"], cluster.state.ca_file) as each:
            return [page async for page in each.search_pages(ACCOUNT, 2, terms=iter(["maria"]), **OPTIONS)]

    pages, whole = asyncio.run(list_pages()), client.search(ACCOUNT, 100, terms=["maria"], **OPTIONS)
    assert list_keys(hit for page in pages for hit in page.identifier_hits) == list_keys(
        whole.identifier_hits
    )
    assert list_keys(hit for page in pages for hit in page.hits) == list_keys(whole.hits)
    assert all((page.identifier_sites, page.notices) == (whole.identifier_sites, []) for page in pages)


@pytest.mark.parametrize(
    ("exclude_terms", "remainders"),
    [
        (["RESOLVED"], {1, 2}),
        (["false positive"], {0, 2}),
        (["resolved", "not false"], {1}),
        (["cash"], set()),
    ],
)
def test_excluded_words_and_phrases(client, exclude_terms, remainders):
    hits = client.search(
        "cash", 1000, terms=["deposits"], exclude_terms=[*exclude_terms, "part"], **OPTIONS
    ).hits
    expected = [(site, f"alert/{index}") for site in SITES for index in range(120) if index % 3 in remainders]
    assert sorted(list_keys(hits)) == sorted(expected)


@pytest.mark.parametrize("term", ["resolved", "Maria A"])
def test_excluded_terms_apply_to_identifier_hits_and_counts(client, term):
    response = client.search(ACCOUNT, exclude_terms=[term], **OPTIONS)
    assert sorted(list_keys(response.identifier_hits)) == sorted(
        [(OWN, "secret"), *[(site, "exact") for site in SITES]]
    )
    assert [each.document_count for each in response.identifier_sites] == [2, 1, 1]


def test_names_give_only_matches_and_no_foreign_private_document(client):
    hits = client.search("cash", 100, names=["Absent Person", "Maria Rossi"], **OPTIONS).hits
    expected = {(site, kind): kind for site in SITES for kind in ("exact", "variant", "fuzzy")}
    assert {(hit.site, hit.id): hit.name_match for hit in hits} == expected | {(OWN, "secret"): "exact"}
    assert all(hit.matched_names == {"Maria Rossi": hit.name_match} for hit in hits)
    response = client.search("", names=['"Absent" -Person 123456'], **OPTIONS)
    assert (response.hits, response.notices, response.next_cursor) == ([], [], None)
    response = client.search(
        ACCOUNT, names="Maria Rossi", exclude_terms="paid", filter={"site": THIRD}, **OPTIONS
    )
    assert [(hit.id, hit.name_match) for hit in response.identifier_hits] == [("variant", "variant")]


def test_identifiers_name_their_holders_and_possible_matches(client):
    response = client.search("cash", 100, identifiers=["99887766554", IBAN, "4417123456789113"], **OPTIONS)
    expected = {(site, each): ["4417123456789113"] for site in SITES for each in ("exact", "variant")}
    expected |= {(OWN, "secret"): ["4417123456789113"], (OWN, "field"): [IBAN]}
    assert {(hit.site, hit.id): hit.matched_identifiers for hit in response.hits} == expected
    (notice,) = response.notices
    assert f"At {', '.join(SITES)}, a further document may hold '99887766554'" in notice.detail


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"names": ["?"]}, r"names\[0\]"),
        ({"names": ["a b"] * 65}, "names"),
        ({"names": ["ab" * 50] * 21}, "spellings of names need more than"),
        ({"names": []}, "nothing can match"),
        ({"identifiers": ["123"]}, r"identifiers\[0\]"),
        ({"exclude_terms": ["a", "-"]}, r"exclude_terms\[1\]"),
    ],
)
def test_an_invalid_condition_names_its_cause(client, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        client.search("cash", **options)


def run_search(cluster, *arguments, **options):
    return run_command(
        "search", "--directory", cluster.directory, "--timeout-ms", 30_000, *arguments, **options
    )


def test_the_command_pages_and_exports_text_as_text(cluster, client):
    documents = [
        {
            "id": text,
            "text": f"{text} hostile",
            "metadata": {text: text, "debit": -5, "card": 4417123456789110},
        }
        for text in [*FORMULAS[:4], "00123"]
    ]
    documents += [{"id": str(index), "text": f"{text} hostile"} for index, text in enumerate(FORMULAS[4:])]
    loader = cluster.create_client(OWN, "loader")
    assert loader.put_documents(documents).errors == []
    try:
        cluster.wait_until(lambda: len(client.search("x", terms=["hostile"], **OPTIONS).hits) == 8)
        output = run_search(cluster, '"hostile"', "--csv", "--all", "-k", 3).stdout
    finally:
        loader.delete_documents([document["id"] for document in documents])
    rows = list(csv.DictReader(io.StringIO(output)))
    assert sorted(row["id"] for row in rows) == sorted(
        ["'00123", "0", "1", "2", *[f"'{each}" for each in FORMULAS[:4]]]
    )
    assert {(row["site"], row["metadata.debit"], row["metadata.card"]) for row in rows} == {
        (OWN, "-5", "'4417123456789110"),
        (OWN, "", ""),
    }
    assert [float(row["score"]) for row in rows] == sorted(
        (float(row["score"]) for row in rows), reverse=True
    )
    for delimiter in ",;\t":
        cells = [cell for row in csv.reader(io.StringIO(output), delimiter=delimiter) for cell in row]
        assert [
            cell for cell in cells if cell.lstrip()[:1] in tuple("=+-@") and not cell[1:2].isdigit()
        ] == []
        assert "-2+3" not in cells


def test_the_command_takes_names_exclusions_and_cursors(cluster):
    arguments = ("--name", "Maria Rossi", "--exclude", "resolved", "--only-site", THIRD, "-k", 1)
    assert "--all lists them" in run_search(cluster, *arguments).stdout
    first = run_json_command("search", "--directory", cluster.directory, *arguments)
    output = run_search(cluster, *arguments, "--cursor", first["next_cursor"]).stdout
    assert (first["hits"][0]["name_match"], "Maria Rossi (fuzzy)" in output) == ("exact", True)


def run_screen(cluster, tmp_path, *arguments, content=CUSTOMERS, **options):
    (path := tmp_path / "customers.csv").write_text(content, "utf-16")
    output = tmp_path / "matches.csv"
    columns = ("--name", "full name", "--identifier", "Account No")
    result = run_command(
        "screen", path, *columns, "--output", output, "--directory", cluster.directory, *arguments, **options
    )
    rows = csv.DictReader(io.StringIO(output.read_text())) if output.exists() else ()
    return [(int(row["row"]), row["site"], row["id"], row["match"]) for row in rows], result.stderr


def list_expected_matches(*sites):
    matches = [(1, site, kind, kind) for site in sites for kind in ("exact", "variant", "fuzzy")]
    matches += [(4, site, each, "identifier") for site in sites for each in ("exact", "variant")]
    matches += [(4, site, "fuzzy", "fuzzy") for site in sites]
    return sorted(
        [
            *matches,
            (1, OWN, "secret", "exact"),
            (2, OWN, "field", "identifier"),
            (4, OWN, "secret", "identifier"),
        ]
    )


def test_screening_lists_each_match_of_each_row(cluster, tmp_path):
    matches, diagnostics = run_screen(cluster, tmp_path)
    assert (matches, diagnostics) == (list_expected_matches(*SITES), "")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["customers.csv", "matches.csv"]


def test_screening_fails_for_a_possible_match_and_names_its_row(cluster, tmp_path):
    content = CUSTOMERS.replace("11223344556", "99887766554")
    matches, diagnostics = run_screen(cluster, tmp_path, content=content, expected_exit_code=1)
    assert matches == list_expected_matches(*SITES)
    (line,) = (tmp_path / "matches.csv.log").read_text().splitlines()
    assert line in diagnostics and line.startswith("NOTICE: row 3: ") and "may hold '99887766554'" in line


def test_screening_fails_for_a_name_that_a_document_has_with_an_initial(cluster, tmp_path):
    loader = cluster.create_client(SITES[-1], "loader")
    loader.put_document("initial", "Paid to Q. Abernathy")
    try:
        content = "full_name,account_no\nNobody Known,\nQuentin Abernathy,\n"
        matches, diagnostics = run_screen(cluster, tmp_path, content=content, expected_exit_code=1)
    finally:
        loader.delete_document("initial")
    assert not matches and f"NOTICE: row 2: At {SITES[-1]}, a further document may hold" in diagnostics


@pytest.mark.parametrize("content", ["", "full_name,account_no\n"])
def test_screening_fails_without_rows_and_removes_the_earlier_output(cluster, tmp_path, content):
    assert run_screen(cluster, tmp_path)[0]
    matches, diagnostics = run_screen(cluster, tmp_path, content=content, expected_exit_code=1)
    assert not matches and "has no rows" in diagnostics


def test_screening_fails_for_a_skipped_sheet(cluster, tmp_path):
    workbook, path = openpyxl.Workbook(), tmp_path / "customers.xlsx"
    for sheet, cells in (
        (workbook.active, ["name", "Ann Lee"]),
        (workbook.create_sheet("B"), ["firm", "Fjell"]),
    ):
        for cell in cells:
            sheet.append([cell])
    workbook.save(path)
    options = ("--name", "name", "--output", tmp_path / "matches.csv", "--directory", cluster.directory)
    assert f"NOT SEARCHED: {path}[B]" in run_command("screen", path, *options, expected_exit_code=1).stderr


def test_an_ambiguous_element_of_identifiers_gives_a_notice(client):
    response = client.search("cash", identifiers=[IBAN, "1234567 / 7654321"], **OPTIONS)
    assert [notice.code for notice in response.notices] == ["ambiguous_identifier"]


def test_screening_fails_for_an_unsearched_site_and_resumes_there(cluster, tmp_path):
    admins = {site: cluster.create_client(site, "admin") for site in (FOREIGN, THIRD)}
    admins[THIRD].change_policy(serve_foreign=False)
    try:
        matches, diagnostics = run_screen(cluster, tmp_path, expected_exit_code=1)
        assert matches == list_expected_matches(OWN, FOREIGN)
        assert f"NOT SEARCHED: {THIRD} (refused) for 4 rows: 1-4" in diagnostics
        _, diagnostics = run_screen(
            cluster, tmp_path, "--resume", content=f"{CUSTOMERS}A B;;\n", expected_exit_code=1
        )
        assert "omit --resume" in diagnostics
        with (tmp_path / "matches.csv.progress").open("a") as file:
            file.write('[0,["site-02"],[')
        admins[THIRD].change_policy(serve_foreign=True)
        # The resumed run needs only the site that is left.
        admins[FOREIGN].change_policy(serve_foreign=False)
        assert run_screen(cluster, tmp_path, "--resume")[0] == list_expected_matches(*SITES)
    finally:
        for admin in admins.values():
            admin.change_policy(serve_foreign=True)


def test_screening_fails_for_a_value_that_cannot_be_searched(cluster, tmp_path):
    content = "full_name,account_no\nMaria Rosi,4.41712E+15\n-,n/a\nAbsent Person,12345\n"
    matches, diagnostics = run_screen(cluster, tmp_path, content=content, expected_exit_code=1)
    assert {match[0] for match in matches} == {1}
    for text in (
        "row 1: identifier='4.41712E+15' was rounded",
        "row 3: identifier='12345'",
        "row 2: it has no name or identifier",
    ):
        assert text in diagnostics
    assert (
        "with --name and --identifier"
        in run_screen(cluster, tmp_path, content="a,b\n", expected_exit_code=1)[1]
    )


def test_screening_fails_for_a_rounded_account_in_any_column_of_a_workbook(cluster, tmp_path):
    """A spreadsheet stores `ACCOUNT` as a number with 15 digits and a zero, which no document holds."""
    workbook, path = openpyxl.Workbook(), tmp_path / "customers.xlsx"
    for row in (
        ["name", "account"],
        ["Absent Person", 4417123456789110],
        ["No Body", "4417123456789110"],
        ["A B", "4417123456789113"],
    ):
        workbook.active.append(row)
    workbook.save(path)
    options = ("--name", "name", "--identifier", "account", "--output", tmp_path / "matches.csv")
    result = run_command("screen", path, *options, "--directory", cluster.directory, expected_exit_code=1)
    assert "row 1: identifier='4.41712345678911E+15' was rounded" in result.stderr
    assert "row 2" not in result.stderr


def test_a_cursor_expires_at_a_cutover(cluster, client):
    first = client.search("cash", **OPTIONS)
    coordinator = cluster.create_coordinator_client()
    version = coordinator.publish_model(coordinator.download_weights(first.model_version))
    cluster.wait_until(lambda: client.search("cash", **OPTIONS).model_version == version)
    with pytest.raises(CursorExpiredError) as raised:
        client.search("cash", cursor=first.next_cursor, **OPTIONS)
    assert (raised.value.code, raised.value.http_status) == ("cursor_expired", 409)
