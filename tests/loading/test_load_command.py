import csv
import json
from dataclasses import replace

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.loading.loader import Loader
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import Row
from tests.loading.support import write_file
from tests.support.commands import run_json_command
from tests.support.documents import read_texts

PARAGRAPHS = [
    f"Paragraph {number} of the note, which says where the refund was sent to." for number in range(3)
]
LONG_TEXT = "\n\n".join(PARAGRAPHS)
CHUNK_OPTIONS = ("--chunk-size", 100)


def test_shorter_case_loses_its_old_rows_wherever_they_are(client, load_csv):
    load_csv("case_id,text\nA,a1\nB,b1\nA,a2\nC,c1\nA,a3\nB,b2\n", "--batch-size", 1)
    summary = load_csv("case_id,text\nA,new1\nB,b1\nA,new2\n", "--batch-size", 1, "--replace-cases")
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
    assert client.get_document("long#3").metadata == {"case_id": "long"}
    load_csv("id,text\nlong,short\n", "--chunk-size", 100)
    assert read_texts(client, "long", "long#2", "long#3") == ["short", None, None]


def test_append_keeps_the_other_documents_of_a_case(client, load_csv):
    load_csv("id,case_id,text\nd1,D,first\n")
    load_csv("id,case_id,text\nd2,D,second\n", "--append")
    assert read_texts(client, "d1", "d2") == ["first", "second"]


@pytest.mark.parametrize(
    ("bad_row", "expected_other_text"),
    [("e2,E,", None), (f"e2,E,{'x' * 300_000}", None), ("e2,E,a,b", "old")],
    ids=["rejected locally", "above a limit", "unknown case"],
)
def test_rejected_row_keeps_its_stored_copy(client, load_csv, tmp_path, bad_row, expected_other_text):
    load_csv("id,case_id,text\ne1,E,old\ne2,E,old\nf1,F,old\nf2,F,old\n")
    content = f"id,case_id,text\ne1,E,new\n{bad_row}\nf1,F,new\n"
    summary = load_csv(
        content, "--replace-cases", "--rejects", tmp_path / "rejects.csv", expected_exit_code=1
    )
    assert summary["incomplete_case_count"] == (2 if expected_other_text else 1)
    assert read_texts(client, "e1", "e2", "f2") == ["new", "old", expected_other_text]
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
    rows[0].values |= {"case_id": "H", "text": "x" * 300_000}
    options = LoadOptions(batch_size=2, concurrency=1, replace_cases=True)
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
    assert (summary.acknowledged, [rejection.id for rejection in rejections]) == (9, ["g0"])
    assert summary.resumed_count == 9 - len(recorder.sent_ids)
    assert read_texts(client, "g-old", *ids[1:]) == [None, *(row.values["text"] for row in rows[1:])]


def read_flags(client, *document_ids):
    return [client.get_document(document_id).private for document_id in document_ids]


def test_delta_load_keeps_the_case_unless_it_is_replaced(client, load_csv):
    load_csv(f'id,case_id,text\nk1,K,"{LONG_TEXT}"\nk2,K,second\nk3,K,"{LONG_TEXT}"\n', *CHUNK_OPTIONS)
    delta = f'id,case_id,text\nk3,K,"{LONG_TEXT}"\n'
    assert load_csv(delta, *CHUNK_OPTIONS)["deleted_count"] == 0
    assert load_csv(f"{delta}k4,K,new\n", "--replace-cases", "--dry-run")["deleted_count"] == 4
    assert read_texts(client, "k1#3", "k2", "k3#3", "k4") == [PARAGRAPHS[2], "second", PARAGRAPHS[2], None]
    assert load_csv(delta, *CHUNK_OPTIONS, "--replace-cases")["deleted_count"] == 4
    assert read_texts(client, "k1#3", "k2", "k3#3") == [None, None, PARAGRAPHS[2]]


def test_row_in_another_case_replaces_its_chunks_also_after_a_gap(client, load_csv):
    load_csv(f'id,case_id,text\nr1,R,"{LONG_TEXT}"\nr2,R,other\n', *CHUNK_OPTIONS)
    client.delete_documents(["r1", "r1#2"])
    load_csv("id,case_id,text\nr1,S,Withdrawn.\n")
    assert read_texts(client, "r1", "r1#3", "r2") == ["Withdrawn.", None, "other"]


def test_absent_flag_keeps_a_row_private_with_its_new_chunks(client, load_csv):
    client.put_documents(
        [{"id": "p1", "text": "a", "private": True}, {"id": "p1", "text": "b", "private": None}]
    )
    client.put_document("p1", "c")
    load_csv(f'id,text,private\np1,"{LONG_TEXT}",\np2,new,\n', *CHUNK_OPTIONS)
    assert read_flags(client, "p1", "p1#2", "p1#3", "p2") == [True, True, True, False]
    load_csv(f'id,text,private\np1,"{LONG_TEXT}",false\n', *CHUNK_OPTIONS)
    assert read_flags(client, "p1", "p1#2", "p1#3") == [False] * 3


@pytest.mark.parametrize("step", [1, -1])
def test_chunk_and_row_with_the_same_id_are_both_kept(client, load_csv, step):
    row_id = f"INV{step}"
    for row in [f"{row_id}#2,real", f'{row_id},"{LONG_TEXT}"'][::step]:
        load_csv(f"id,text\n{row}\n", *CHUNK_OPTIONS)
    ids = [row_id + suffix for suffix in ("", "#02", "#3", "#2")]
    assert read_texts(client, *ids) == [*PARAGRAPHS, "real"]
    load_csv(f"id,text\n{row_id},short\n")
    assert read_texts(client, *ids) == ["short", None, None, "real"]


@pytest.mark.parametrize("options", [(), ("--replace-cases",)])
def test_text_files_with_one_name_are_both_kept(client, cluster, tmp_path, options):
    def load_directories(*names):
        environment = {"TENBRIDGE_DIRECTORY": str(cluster.directory)}
        run_json_command("load", *(tmp_path / name for name in names), *options, environment=environment)

    for month in ("jan", "feb"):
        (tmp_path / month).mkdir()
        (tmp_path / month / "notes.txt").write_text(month)
    client.delete_documents(["feb/notes.txt"])
    if options:
        client.put_document("notes", "feb", {"case_id": "notes"}, private=True)
    else:
        client.put_document("notes", "jan", private=True)
    load_directories("jan", "feb")
    assert read_texts(client, "notes", "feb/notes.txt") == ["jan", "feb"]
    (tmp_path / "feb" / "notes.txt").write_text("changed")
    load_directories("feb", "jan")
    assert read_texts(client, "notes", "feb/notes.txt", "jan/notes.txt") == ["jan", "changed", None]
    document = client.get_document("feb/notes.txt")
    assert (document.private, document.metadata) == (True, {"case_id": "feb/notes.txt"})


def test_text_file_of_another_command_replaces_only_itself(client, cluster, tmp_path):
    def load_file(directory, text, *options, expected_exit_code=0):
        path = write_file(tmp_path / directory / "memo.txt", text)
        arguments = ("load", path.parent, *options, "--directory", cluster.directory)
        run_json_command(*arguments, expected_exit_code=expected_exit_code)
        return client.get_document("memo").text

    assert load_file("2023/jan", "first") == "first"
    assert load_file("2023/jan", "edited") == "edited"
    assert load_file("2024/jan", "unrelated", expected_exit_code=1) == "edited"
    assert load_file("moved", "edited") == "edited"
    assert load_file("moved", "edited again") == "edited again"
    assert load_file("2024/jan", "new version", "--replace-cases") == "new version"


def test_documents_are_read_in_several_responses(client):
    documents = [{"id": f"large{index}", "text": f"{index} " * 80_000} for index in range(20)]
    client.put_documents(documents)
    stored = client.read_documents(["unknown", *(document["id"] for document in documents)])
    assert sorted((each.id, each.text) for each in stored) == sorted(
        tuple(each.values()) for each in documents
    )
