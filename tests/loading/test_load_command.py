import csv
import json
import socket
from dataclasses import replace
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from tenbridge.cli import load
from tenbridge.client import drivers, session
from tenbridge.errors import UnavailableError
from tenbridge.loading.loader import Loader
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import Row
from tenbridge.node.documents.load_lookups import MAX_PAGE_ROWS
from tests.loading.support import write_file
from tests.support.commands import run_command, run_json_command
from tests.support.documents import read_texts

PARAGRAPHS = [
    f"Paragraph {number} of the note, which says where the refund was sent to." for number in range(3)
]
LONG_TEXT = "\n\n".join(PARAGRAPHS)
CHUNK_OPTIONS = ("--chunk-size", 100)


def test_shorter_case_loses_its_old_rows_wherever_they_are(client, load_csv):
    options = ("--batch-size", 1, "--default-flag", "false")
    load_csv("case_id,text\nA,a1\nB,b1\nA,a2\nC,c1\nA,a3\nB,b2\n", *options)
    summary = load_csv(
        "case_id,text\nA,new1\nB,b1\nA,new2\n", *options, "--replace-cases", "--expect-rows", 3
    )
    assert (summary["replaced_case_count"], summary["deleted_count"]) == (2, 2)
    assert read_texts(client, "A/1", "A/2", "A/3", "B/1", "B/2", "C/1") == [
        "new1",
        "new2",
        None,
        "b1",
        None,
        "c1",
    ]


def test_shorter_text_loses_its_old_chunks(client, load_csv):
    assert load_csv(f'id,text\nlong,"{LONG_TEXT}"\n', "--chunk-size", 100)["acknowledged"] == 3
    assert client.get_document("long#chunk=3").metadata == {}
    load_csv("id,text\nlong,short\n", "--chunk-size", 100)
    assert read_texts(client, "long", "long#chunk=2", "long#chunk=3") == ["short", None, None]


def test_append_keeps_the_other_documents_of_a_case(client, load_csv):
    load_csv("id,case_id,text\nd1,D,first\n")
    load_csv("id,case_id,text\nd2,D,second\n", "--append")
    assert read_texts(client, "d1", "d2") == ["first", "second"]


@pytest.mark.parametrize("bad_row", ["e2,E,", f"e2,E,{'x' * 300_000}"], ids=["empty", "above a limit"])
def test_rejected_row_keeps_its_stored_copy(client, load_csv, tmp_path, bad_row):
    load_csv("id,case_id,text\ne1,E,old\ne2,E,old\nf1,F,old\nf2,F,old\n")
    content = f"id,case_id,text\ne1,E,new\n{bad_row}\nf1,F,new\n"
    summary = load_csv(
        content, "--replace-cases", "--rejects", tmp_path / "rejects.csv", expected_exit_code=1
    )
    assert summary["incomplete_case_count"] == 2
    assert read_texts(client, "e1", "e2", "f2") == ["new", "old", "old"]
    with (tmp_path / "rejects.csv").open(encoding="utf-8-sig") as file:
        assert [row["line"] for row in csv.DictReader(file)] == ["3"]


def test_last_row_with_an_id_wins_across_concurrent_batches(client, load_csv):
    summary = load_csv("id,text\n" + "".join(f"same,v{index}\n" for index in range(40)), "--batch-size", 1)
    assert (summary["duplicate_count"], read_texts(client, "same")) == (39, ["v39"])


class InterruptedClient:
    """Fails the batch that holds `failing_id`, and records the ids of all other batches."""

    def __init__(self, client, failing_id=None):
        self.sent_ids = []
        self._client = client
        self._failing_id = failing_id

    def __getattr__(self, name):
        return getattr(self._client, name)

    def put_documents(self, lines):
        ids = [json.loads(line)["id"] for line in lines]
        if self._failing_id in ids:
            raise UnavailableError("the site is down")
        self.sent_ids += ids
        return self._client.put_documents(lines)


@pytest.mark.parametrize("change", [None, "input", "lost", "overwritten"])
def test_resumed_load_sends_only_what_is_missing_or_changed(client, change):
    client.delete_cases(["G"])
    client.put_document("g-old", "old", {"case_id": "G"})
    ids = [f"g{index}" for index in range(10)]
    rows = [Row("a.csv", 1, {"id": each, "case_id": "G", "text": "first", "private": True}) for each in ids]
    options = LoadOptions(batch_size=2, concurrency=1, replace_cases=True, expected_row_count=10)
    with pytest.raises(UnavailableError):
        Loader(InterruptedClient(client, "g7"), options, lambda _: None).load_rows(rows)
    assert read_texts(client, "g-old") == ["old"]

    if change == "input":
        rows[3].values["text"] = "changed"
    elif change == "lost":
        client.delete_document("g3")
    elif change == "overwritten":
        client.put_document("g3", "first", {"case_id": "G"}, private=False)
    recorder, rejections = InterruptedClient(client), []
    summary = Loader(recorder, replace(options, resume=True), rejections.append).load_rows(rows)
    assert recorder.sent_ids == ["g3"] * bool(change) + ids[6:]
    assert (summary.acknowledged, [rejection.id for rejection in rejections]) == (10, [])
    assert summary.resumed_count == 10 - len(recorder.sent_ids)
    assert read_texts(client, "g-old", *ids) == [None, *(row.values["text"] for row in rows)]


def read_flags(client, *document_ids):
    return [client.get_document(document_id).private for document_id in document_ids]


def test_delta_load_keeps_the_case_unless_it_is_replaced(client, load_csv):
    load_csv(f'id,case_id,text\nk1,K,"{LONG_TEXT}"\nk2,K,second\nk3,K,"{LONG_TEXT}"\n', *CHUNK_OPTIONS)
    delta = f'id,case_id,text\nk3,K,"{LONG_TEXT}"\n'
    assert load_csv(delta, *CHUNK_OPTIONS)["deleted_count"] == 0
    options = ("--replace-cases", "--expect-rows")
    assert load_csv(f"{delta}k4,K,new\n", *options, 2, "--dry-run")["deleted_count"] == 4
    assert read_texts(client, "k1#chunk=3", "k2", "k3#chunk=3", "k4") == [
        PARAGRAPHS[2],
        "second",
        PARAGRAPHS[2],
        None,
    ]
    assert load_csv(delta, *CHUNK_OPTIONS, *options, 1)["deleted_count"] == 4
    assert read_texts(client, "k1#chunk=3", "k2", "k3#chunk=3") == [None, None, PARAGRAPHS[2]]


def test_row_in_another_case_replaces_its_chunks(client, load_csv):
    load_csv(f'id,case_id,text\nr1,R,"{LONG_TEXT}"\nr2,R,other\n', *CHUNK_OPTIONS)
    load_csv("id,case_id,text\nr1,S,Withdrawn.\n")
    assert read_texts(client, "r1", "r1#chunk=3", "r2") == ["Withdrawn.", None, "other"]


def test_absent_flag_keeps_a_row_private_with_its_new_chunks(client, load_csv):
    client.put_documents(
        [{"id": "p1", "text": "a", "private": True}, {"id": "p1", "text": "b", "private": None}]
    )
    client.put_document("p1", "c")
    load_csv(f'id,text,private\np1,"{LONG_TEXT}",\np2,new,\n', *CHUNK_OPTIONS)
    assert read_flags(client, "p1", "p1#chunk=2", "p1#chunk=3", "p2") == [True, True, True, False]
    load_csv(f'id,text,private\np1,"{LONG_TEXT}",false\n', *CHUNK_OPTIONS)
    assert read_flags(client, "p1", "p1#chunk=2", "p1#chunk=3") == [False] * 3


@pytest.mark.parametrize("step", [1, -1])
def test_split_row_and_row_that_is_named_like_its_chunk_are_both_kept(client, load_csv, step):
    row_id = f"INV{step}"
    for row in [f"{row_id}#2,real", f'{row_id},"{LONG_TEXT}"'][::step]:
        load_csv(f"id,text\n{row}\n", *CHUNK_OPTIONS)
    ids = [row_id + suffix for suffix in ("", "#chunk=2", "#chunk=3", "#2")]
    assert read_texts(client, *ids) == [*PARAGRAPHS, "real"]
    load_csv(f"id,text\n{row_id},short\n")
    assert read_texts(client, *ids) == ["short", None, None, "real"]


def test_other_site_learns_no_path_and_a_reload_finds_the_file(start_cluster, tmp_path):
    cluster = start_cluster(sites=2, shards=2, replicas=1, nodes_per_site=1)
    owner, member = (
        cluster.create_client("site-00", role="loader"),
        cluster.create_client("site-01", role="analyst"),
    )
    cluster.create_client("site-00", role="admin").change_policy(released_fields=["case_id"])
    relative_path = "Okafor 55817342/SAR filed.txt"

    def load_file(directory, text, site="site-00"):
        write_file(tmp_path / directory / relative_path, text)
        run_json_command(
            "load", tmp_path / directory, *CHUNK_OPTIONS, "--site", site, "--directory", cluster.directory
        )

    def find_hits():
        return member.search("refund", terms=["refund"], filter={"site": "site-00"}, exact=True).hits

    load_file("first", LONG_TEXT)
    hits = find_hits()
    assert len(hits) == 3 and "Okafor" not in str(hits) and "SAR" not in str(hits)
    file_id = min(hit.id for hit in hits)
    assert owner.get_document(file_id).metadata == {"source_path": relative_path}
    # With the exact path, the member still derives another id.
    load_file("first", "guess", "site-01")
    assert (
        cluster.create_client("site-01", role="loader").list_file_documents([relative_path])[0].id != file_id
    )

    load_file("moved", LONG_TEXT)
    owner.put_document(file_id, "redacted", owner.get_document(file_id).metadata, private=True)
    load_file("first", "edited refund")
    assert not find_hits() and read_texts(owner, file_id) == ["edited refund"]
    assert owner.get_status().document_count == owner.count_private_documents() == 1


def test_files_are_listed_in_several_pages(client):
    ids = [f"listed-{index:04}" for index in range(3 * MAX_PAGE_ROWS)]
    client.put_documents(
        {"id": each, "chunks": ["a", "b"], "metadata": {"source_path": "a.txt"}} for each in ids
    )
    client.put_document("other", "a", {"source_path": ["a.txt"]})
    assert sorted(each.id for each in client.list_file_documents(["a.txt", "absent.txt"])) == ids


def test_malformed_input_saves_nothing(cluster, client):
    lines = '{"id": "m1", "text": "secret"}\n{"id": "m1", "text": "secret", "private": true\n'
    arguments = ("load", "-", "--batch-size", 1, "--directory", cluster.directory)
    error = run_command(*arguments, stdin=lines, expected_exit_code=1).stderr
    assert "-:2" in error and "Nothing was saved" in error and read_texts(client, "m1") == [None]


def test_options_that_a_refusal_names_complete_the_load(cluster, client, load_csv, tmp_path):
    client.put_document("withdrawn", "secret", {"case_id": "N"}, private=True)
    client.put_document("N/1#2", "edited chunk")
    path = write_file(tmp_path / "a.csv", "case_id,text,private\nN,first,true\nN,second,\n")
    arguments = ["load", path, "--replace-cases", "--directory", cluster.directory]
    for option, value in (("--legacy-chunks", "delete"), ("--default-flag", "false"), ("--expect-rows", 2)):
        assert option in run_command(*arguments, expected_exit_code=1).stderr
        assert read_texts(client, "N/1", "N/1#2", "withdrawn") == [None, "edited chunk", "secret"]
        arguments += [option, value]
    run_command(*arguments)
    assert read_texts(client, "N/1#2", "withdrawn") == [None, None]
    assert read_flags(client, "N/1", "N/2") == [True, False]


def test_legacy_row_is_kept_until_it_changes(client, load_csv):
    ids = ["legacy", "legacy#2", "legacy#3"]
    client.put_documents(
        {"id": each, "text": text, "metadata": {"case_id": "legacy"}, "source": "row"}
        | ({"chunk_count": 3} if each == "legacy" else {"is_chunk": True})
        for each, text in zip(ids, PARAGRAPHS, strict=True)
    )
    assert load_csv(f'id,text\nlegacy,"{LONG_TEXT}"\n', *CHUNK_OPTIONS)["resumed_count"] == 3
    assert read_texts(client, *ids) == PARAGRAPHS
    load_csv(f'id,text,private\nlegacy,"{LONG_TEXT}",true\n', *CHUNK_OPTIONS)
    assert read_texts(client, *ids[1:]) == [None, None] and read_flags(client, "legacy#chunk=3") == [True]


def test_documents_are_read_in_several_responses(client):
    documents = [{"id": f"large{index}", "text": f"{index} " * 80_000} for index in range(20)]
    client.put_documents(documents)
    stored = client.read_documents(["unknown", *(document["id"] for document in documents)])
    assert sorted((each.id, each.text) for each in stored) == sorted(
        tuple(each.values()) for each in documents
    )


def test_ragged_rows_and_a_trailer_load_with_their_options(client, load_csv):
    content = "id,text,private,note\nragged,a,true\n(1 row)\n"
    assert load_csv(content, "--allow-ragged-rows", "--skip-footer", 1)["acknowledged"] == 1
    assert client.get_document("ragged").private


def test_dry_run_rejects_the_pairs_that_a_load_rejects(client, load_csv):
    client.put_document("paired", chunks=["first", "second"])
    content = "query,document_id\na,paired\nb,absent\nc,paired#chunk=2\nd,paired#chunk=3\n"
    for options in (["--dry-run"], []):
        summary = load_csv(content, "--training-pairs", *options, expected_exit_code=1)
        assert [(each["line"], each["code"]) for each in summary["errors"]] == [
            (3, "not_found"),
            (5, "not_found"),
        ]


def test_load_waits_for_its_first_connection(tmp_path, monkeypatch):
    sleeps_s = []
    clock = SimpleNamespace(sleep=sleeps_s.append, monotonic=lambda: sum(sleeps_s))
    for module in (drivers, session):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    (path := tmp_path / "rows.csv").write_text("id,text\na,note\n")
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{closed_socket.getsockname()[1]}"
        result = CliRunner().invoke(load.app, [str(path), "--url", url, "--token", "token"])
    assert isinstance(result.exception, UnavailableError) and 115 <= sum(sleeps_s) <= 120
