"""Listing a site's records, and loading a directory of case files into it."""

import asyncio
import json

import pytest

from tenbridge import AsyncClient
from tenbridge.errors import ConflictError, InvalidRequestError
from tests.loading.office_files import create_docx, create_email, create_pdf, create_xlsx
from tests.loading.support import write_file
from tests.support.commands import run_command, run_json_command


@pytest.fixture
def client(client):
    client.delete_documents([each.id for each in client.iterate_documents()])
    assert client.list_documents().next_cursor is None
    return client


def put_notes(client, count):
    ids = [f"note/é {index}" for index in range(count)]
    client.put_documents({"id": each, "text": "cash", "private": each.endswith("7")} for each in ids)
    return ids


@pytest.mark.parametrize("limit", [1, 7, 1_200, 10_000])
def test_pages_are_full_and_list_each_record_once(client, limit):
    ids = put_notes(client, 1_198 if limit > 1 else 10)
    client.put_document("long", chunks=["first", "second"])
    client.put_documents(
        [{"id": "INV#2", "text": "invoice"}, {"id": "old#2", "text": "part", "is_chunk": True}]
    )
    pages = [client.list_documents(limit=limit)]
    while pages[-1].next_cursor is not None:
        assert len(pages[-1].documents) == limit
        pages.append(client.list_documents(pages[-1].next_cursor, limit))
    documents = [each for page in pages for each in page.documents]
    assert pages[-1].documents
    assert sorted(each.id for each in documents) == sorted([*ids, "long", "INV#2"])
    stored = {
        each.id: (each.revision, each.private)
        for each in client.read_documents(each.id for each in documents)
    }
    assert {each.id: (each.revision, each.private) for each in documents} == stored


def test_writes_between_pages_hide_no_record(client):
    ids = put_notes(client, 100)
    page = client.list_documents(limit=30)
    revisions = {each.id: each.revision for each in page.documents}
    deleted_id = min(set(ids) - revisions.keys())
    put_notes(client, 100)
    client.delete_document(deleted_id)
    for each in client.list_documents(page.next_cursor).documents:
        assert each.revision > revisions.get(each.id, 0)
        revisions[each.id] = each.revision
    assert revisions.keys() == set(ids) - {deleted_id}


def test_invalid_or_outdated_cursor_is_refused(client):
    for options in ({"cursor": "x"}, {"cursor": "2-0-0"}, {"limit": 0}, {"limit": 10_001}):
        with pytest.raises(InvalidRequestError):
            client.list_documents(**options)
    with pytest.raises(ConflictError, match="has lost data"):
        client.list_documents("0-17-0")


def test_every_interface_lists_the_same_records(cluster, client):
    ids = put_notes(client, 20)
    client.put_document("two\nlines", "cash")
    access, options = cluster.state.get_site("site-00"), ("--directory", cluster.directory)

    async def list_documents():
        async with AsyncClient(access.gateway_urls, access.tokens["loader"], cluster.state.ca_file) as loader:
            return [each async for each in loader.iterate_documents()]

    documents = list(client.iterate_documents())
    assert asyncio.run(list_documents()) == documents
    assert sorted(run_command("list", *options).stdout.splitlines()) == sorted([*ids, "two\\u000alines"])
    assert list(map(json.loads, run_command("list", "--json", *options).stdout.splitlines())) == [
        {"id": each.id, "revision": each.revision, "private": each.private} for each in documents
    ]


def test_case_files_load_with_opaque_ids(cluster, client, tmp_path):
    client.put_document("Rossi/report", "An unrelated row")
    files = {
        "Rossi/report.pdf": create_pdf("Account 4471882903"),
        "Rossi/report.txt.docx": create_docx("Account 4471882903"),
        "private=true/Rossi.eml": bytes(create_email("Account 4471882903", cte="base64")),
        "rows.xlsx": create_xlsx([["id", "text"], ["row-1", "Account 4471882903"]]),
        "locked.pdf": create_pdf("Secret", password="user"),
    }
    for name, content in files.items():
        write_file(tmp_path / name, content)
    for _ in range(2):
        report = run_json_command("load", tmp_path, "--directory", cluster.directory, expected_exit_code=1)
        assert report["acknowledged"] == 4 and "is encrypted" in report["errors"][0]["detail"]
    hits = cluster.create_client().search("4471882903", timeout_ms=30_000).identifier_hits
    assert {hit.metadata.get("source_path", hit.id) for hit in hits} == {*list(files)[:3], "row-1"}
    assert not any("Rossi" in hit.id for hit in hits)
    assert sorted(each.private for each in client.iterate_documents()) == [False] * 4 + [True]


def test_private_records_can_be_listed_alone(client):
    ids = put_notes(client, 1_198)
    private_ids = [each.id for each in client.iterate_documents(private_only=True)]
    assert sorted(private_ids) == sorted(each for each in ids if each.endswith("7"))


SPECIAL_IDS = [
    "4471\r",
    "2024\x96118",
    "A-7\nA-8",
    "A-7\\u000aA-8",
    "A-7\\u005cu000aA-8",
    "\ufeff9001",
    "\u202a4471\u202c",
    "C:\\u2024\\notes",
    "\x1b[2J\0",
    "tab\t\u2028\x85",
    " ",
]


def test_each_listed_id_can_be_deleted(cluster, client):
    client.put_documents({"id": each, "text": "cash"} for each in SPECIAL_IDS)
    options = ("--directory", cluster.directory)
    listing = run_command("list", *options).stdout
    assert listing.count("\n") == len(SPECIAL_IDS) and "\x1b" not in listing
    run_command("delete", "--ids-file", "-", *options, stdin=listing)
    assert not list(client.iterate_documents())


@pytest.mark.parametrize(("stored_id", "line"), [("A\nB", None), ("A\\u000aB", "A\\u000aB\n")])
def test_deletion_of_another_escaping_fails(cluster, client, stored_id, line):
    client.put_document(stored_id, "cash")
    arguments = ["--ids-file", "-"] if line else ["A\\u000aB"]
    result = run_command(
        "delete", *arguments, "--directory", cluster.directory, stdin=line or "", expected_exit_code=1
    )
    assert f"id={stored_id!r} is stored" in result.stderr


def test_reconciliation_deletes_only_the_rows_that_the_export_lacks(cluster, client, tmp_path):
    options = ("--directory", cluster.directory)
    kept_ids = ["kept", "\u202a12\u202c", "two\nlines"]
    client.put_documents({"id": each, "text": "cash", "private": True} for each in [*kept_ids, *SPECIAL_IDS])
    run_command("load", write_file(tmp_path / "memo.txt", "A memo"), *options)
    listing = write_file(tmp_path / "indexed.txt", run_command("list", *options).stdout)
    client.put_document("newer", "Saved after the listing")
    export = write_file(
        tmp_path / "a.csv", "id,text\r\n" + "".join(f'"{each}",cash\r\n' for each in kept_ids)
    )
    arguments = ("load", export, "--resume", "--reconcile", listing, *options)
    assert "--expect-rows" in run_command(*arguments, expected_exit_code=2).stderr
    assert "Nothing was saved" in run_command(*arguments, "--expect-rows", 4, expected_exit_code=1).stderr
    for extra_options, record_count in ((["--dry-run"], len(SPECIAL_IDS) + 5), ([], 5)):
        summary = run_json_command(*arguments, "--expect-rows", 3, *extra_options)
        assert (summary["orphan_count"], summary["kept_file_count"]) == (len(SPECIAL_IDS), 1)
        assert len(list(client.iterate_documents())) == record_count
    assert sorted(each.id for each in client.iterate_documents(private_only=True)) == sorted(kept_ids)
    assert run_json_command(*arguments, "--expect-rows", 3)["orphan_count"] == 0
    listing.write_text(run_command("list", "--json", *options).stdout)
    assert "--json" in run_command(*arguments, "--expect-rows", 3, expected_exit_code=2).stderr


def test_copy_of_a_private_text_is_rejected_unless_the_policy_hides_it(cluster, client, load_csv):
    client.put_document("old", "secret", private=True)
    assert load_csv("id,text\nnew,secret\n", expected_exit_code=1)["rejected_count"] == 1
    admin = cluster.create_client(role="admin")
    admin.change_policy(default_private=True)
    try:
        load_csv("id,text\nnew,secret\n")
    finally:
        admin.change_policy(default_private=False)
    assert client.get_document("new").private


def test_rejected_private_row_hides_its_stored_record(client, load_csv):
    client.put_document("note", chunks=["first", "second"], metadata={"amount": 12.5})
    summary = load_csv("id,text,amount,private\nnote,new,x,yes\n", "--number", "amount", expected_exit_code=1)
    assert (summary["rejected_count"], summary["hidden_count"]) == (1, 1)
    documents = client.read_documents(["note", "note#chunk=2"])
    assert sorted((each.text, each.metadata, each.private) for each in documents) == [
        ("first", {"amount": 12.5}, True),
        ("second", {"amount": 12.5}, True),
    ]


def test_deletion_of_a_file_path_fails_and_names_the_id(cluster, client, tmp_path):
    options = ("--directory", cluster.directory)
    path = write_file(tmp_path / "Rossi/report.PDF", create_pdf("A report"))
    run_command("load", tmp_path, *options)
    (file_id,) = (each.id for each in client.iterate_documents())
    client.put_documents({"id": each, "text": "A row"} for each in ("row.txt", "other"))
    with pytest.raises(ConflictError, match=file_id):
        client.delete_document("Rossi/report.PDF")
    with pytest.raises(ConflictError, match=file_id):
        client.delete_documents(["row.txt", "Rossi/report.PDF"])
    assert len(list(client.iterate_documents())) == 3
    client.delete_documents(["row.txt", "absent.txt"])
    for value in ("Rossi/report.PDF", path):
        assert file_id in run_command("delete", value, "other", *options, expected_exit_code=1).stderr
    assert [each.id for each in client.iterate_documents()] == [file_id]
    client.delete_documents(["Rossi/report.PDF", file_id])
    assert not list(client.iterate_documents())


@pytest.mark.parametrize("arguments", [["901"], ["901.0"], ["0901"], ["--case", "7"]])
def test_deletion_of_a_number_without_its_zeros_fails(cluster, client, arguments):
    client.put_document("000901", "cash", {"case_id": "007"})
    error = run_command("delete", *arguments, "--directory", cluster.directory, expected_exit_code=1).stderr
    assert "id='00" in error and client.read_documents(["000901"])


@pytest.mark.parametrize(
    ("stored_id", "line"),
    [
        ("441712000123", "4.41712E+11"),
        ("7", "#REF!"),
        ("2024-09", "'2024-09"),
        ("1234", "1,234"),
        ("N-9", "n-9"),
    ],
)
def test_deletion_of_a_damaged_id_fails(cluster, client, stored_id, line):
    client.put_document(stored_id, "cash")
    assert (
        "Not deleted: 1"
        in run_command("delete", line, "--directory", cluster.directory, expected_exit_code=1).stderr
    )
