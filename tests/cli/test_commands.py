import gzip
import json
from contextlib import suppress
from importlib.metadata import version
from unittest.mock import MagicMock, Mock

import pytest
from typer.testing import CliRunner

from tenbridge.cli import watches
from tenbridge.cli.connection import Connection
from tenbridge.cli.status import print_rollout, print_sites
from tenbridge.protocol.api import StatusResponse
from tenbridge.protocol.coordinator_api import CoordinatorStatus
from tenbridge.protocol.status import BuildProgress
from tenbridge.protocol.watch_api import Watch, WatchDelay
from tests.support import LocalCluster, wait_until
from tests.support.commands import run_command, run_json_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("cli"), sites=2, shards=2, replicas=1, nodes_per_site=1
    ) as cluster:
        yield cluster


@pytest.fixture
def directory(cluster):
    return "--directory", cluster.directory


def wait_for_status(*arguments, **options):
    """On a busy machine, a site can report a problem for a moment."""

    def read_status():
        with suppress(AssertionError):
            return run_command("status", *arguments, **options).stdout

    return wait_until(read_status)


def test_version_is_printed():
    assert run_command("--version").stdout.split() == ["tenbridge", version("tenbridge")]


def test_column_spelling_in_a_filter_gets_a_warning(directory):
    assert "as 'account_no'" in run_command("search", *directory, "x", "--filter", "Account No=1").stderr
    assert run_command("search", *directory, "x", "--filter", "account_no=1").stderr == ""


def test_trace_lists_the_stages_and_the_sites(directory):
    assert "Stages" not in run_command("search", *directory, "x").stdout
    output = run_command("search", *directory, "x", "--trace").stdout
    stages, header, *rows = output.partition("Stages in ms: ")[2].splitlines()
    assert "scatter" in stages and "ROUND TRIP MS" in header
    assert "site-00" in [row.split()[0] for row in rows]


def test_character_that_the_output_encoding_lacks_is_escaped(directory):
    run_command("load", *directory, "-", stdin=r'{"id": "accent", "text": "caf\u00e9"}')
    result = run_command("get", *directory, "accent", environment={"PYTHONIOENCODING": "ascii"})
    document = run_json_command("get", *directory, "accent", environment={"PYTHONIOENCODING": "ascii"})
    run_command("delete", *directory, "accent")
    assert document["text"] == "caf\u00e9"
    assert r"caf\xe9" in result.stdout


def test_get_shows_the_private_flag(directory):
    run_command("load", *directory, "-", stdin='{"id": "hidden", "text": "x", "private": true}')
    assert run_command("get", *directory, "hidden").stdout.splitlines()[1].split()[2] == "yes"
    assert run_command("delete", *directory, "hidden").stdout == "Documents deleted or already absent: 1\n"


def test_load_saves_valid_lines_and_locates_the_others(directory, tmp_path):
    lines = [
        '\ufeff{"id": "..", "text": "dots"}',
        "",
        '{"id": "empty", "text": ""}',
        '{"id": 7.5, "text": "x"}',
        '{"id": "a/%2F", "text": "b"}',
    ]
    path = tmp_path / "cases.jsonl.gz"
    path.write_bytes(gzip.compress("\r\n".join(lines).encode()))
    report = run_json_command("load", *directory, path, "--batch-size", 2, expected_exit_code=1)
    assert (report["acknowledged"], [error["line"] for error in report["errors"]]) == (2, [3, 4])
    assert f"{path}:4: id=7" in run_command("load", *directory, path, expected_exit_code=1).stderr
    assert run_json_command("get", *directory, "..")["text"] == "dots"
    assert run_json_command("get", *directory, "a/%2F")["text"] == "b"
    assert run_json_command("delete", *directory, "..", "--ids-file", "-", stdin="a/%2F\r\n\r\n") == {
        "acknowledged": 2
    }
    assert "names no document" in run_command("get", *directory, "a/%2F", expected_exit_code=1).stderr


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("a.json", b'[{"id": "a"}]', "JSON array"),
        ("a.jsonl", '{"id": "a"}'.encode("utf-16-le"), "UTF-16"),
        ("a.gz", gzip.compress(b"{}")[:-4], "invalid gzip"),
    ],
    ids=["array", "utf-16", "truncated"],
)
def test_unreadable_file_gets_one_line(directory, tmp_path, name, content, expected_message):
    (tmp_path / name).write_bytes(content)
    (line,) = run_command("load", *directory, tmp_path / name, expected_exit_code=1).stderr.splitlines()
    assert name in line and expected_message in line


def test_document_text_is_neither_markup_nor_escapes(cluster, directory):
    document_id, text = "[/b]\x1b[2J", "[bold]zebra[/red] :smile: \x1b]0;x\x07 \x9b1m \u202e"
    cluster.create_client(role="loader").put_document(document_id, text)
    for arguments in (["search", "zebra"], ["get", document_id], ["get", document_id, "--json"]):
        output = run_command(*arguments, *directory).stdout
        assert "[bold]zebra[/red] :smile:" in output
        assert not set(output) & set("\x1b\x07\x9b\u202e")
    assert json.loads(output)["text"] == text


def test_environment_selects_the_gateway(cluster, directory):
    site = cluster.state.get_site("site-01")
    environment = {
        "TENBRIDGE_URL": site.gateway_urls[0],
        "TENBRIDGE_TOKEN": site.tokens["analyst"],
        "TENBRIDGE_CA_FILE": cluster.state.ca_file,
    }
    assert json.loads(wait_for_status("--json", environment=environment))["sites"][0]["site"] == "site-01"
    status = json.loads(wait_for_status("--json", *directory, "--site", "site-00", environment=environment))
    assert [site["site"] for site in status["sites"]] == ["site-00"]
    assert "role" in run_command("delete", "a", environment=environment, expected_exit_code=1).stderr
    assert "--directory or --url" in run_command("search", "q", expected_exit_code=1).stderr


def test_round_rollback_and_publication(cluster, directory, tmp_path):
    for site in cluster.site_names:
        cluster.create_client(site, role="admin").change_policy(train=False)
    assert "round=1 failed" in run_command("round", *directory, "--wait", expected_exit_code=1).stderr
    documents = "\n".join(
        json.dumps({"id": word, "text": f"{word} case"}) for word in ("mule", "loan", "card")
    )
    pairs = "\n".join(json.dumps({"query": word, "document_id": word}) for word in ("mule", "loan", "card"))
    for site in cluster.site_names:
        cluster.create_client(site, role="admin").change_policy(train=True)
        run_command("load", *directory, "--site", site, "-", stdin=documents)
        run_command("load", *directory, "--site", site, "--training-pairs", "-", stdin=pairs)
    assert run_json_command("round", *directory, "--wait")["model_version"] == 2
    assert run_json_command("rollback", 1, *directory, "--wait") == {"model_version": 3}
    (tmp_path / "model").write_bytes(cluster.create_coordinator_client().download_weights(2))
    assert run_json_command("publish", tmp_path / "model", *directory, "--wait") == {"model_version": 4}
    assert run_json_command("search", "mule", *directory)["model_version"] == 4
    table = run_command("models", *directory).stdout
    assert all(origin in table for origin in ("initial", "round 2 (2 sites", "rollback to 1", "published"))
    assert "Active version: 4" in wait_for_status(*directory, "--coordinator")


def test_stopped_site_is_named(cluster, directory):
    names = cluster.list_names(site="site-01")
    cluster.kill(*names)
    try:
        assert "not searched: site-01" in run_command("search", "q", *directory, expected_exit_code=1).stderr
        assert list(run_json_command("status", *directory, expected_exit_code=1)["errors"]) == ["site-01"]
    finally:
        cluster.start()


def test_status_fails_while_the_nodes_are_dead(cluster, directory):
    cluster.kill(*cluster.list_names("node", "site-01"))
    try:
        result = run_command("status", *directory, "--site", "site-01", expected_exit_code=1)
        assert "no node of the site answered" in result.stdout
        result = run_command("access", "list", *directory, expected_exit_code=1)
        assert "NOT LISTED: site-01" in result.stdout
        wait_until(lambda: not all(each.reachable for each in cluster.create_client().get_consortium().sites))
        assert "site-01" in run_command("consortium", *directory, expected_exit_code=1).stderr
    finally:
        cluster.start()


def test_incomplete_csv_and_batch_say_so(cluster, directory):
    cluster.wait_until_healthy()
    account, options = "4417123456789113", (*directory, "--timeout-ms", 10_000)
    for site in cluster.site_names:
        cluster.create_client(site, "loader").put_document("holder", f"Account {account}", {"kind": "fraud"})
    stderr = run_command("search", account, "--csv", "-k", 1, *options).stderr
    assert all(f"HELD BY: {site}" in stderr for site in cluster.site_names) and "shown: 0" in stderr
    for condition, expected_text in [
        (["--filter", "kind=fraud"], "lack site-01 (withheld)"),
        (["--filter", "kind=FRAUD", "--only-site", "site-00"], "have the notice other_spelling"),
    ]:
        for command in (["search", "account", "--csv"], ["search-batch", "-"]):
            result = run_command(*command, *condition, *options, stdin="account", expected_exit_code=1)
            assert expected_text in result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["note", "--filter", "kind=NOT closed"], "have the notice literal_value"),
        (["--name", "Maria Rossi, Nordvik Trading"], "was read as one name"),
        (["--name", "J?rgen M?ller"], "has a letter that an export has replaced"),
        (["--identifier", "4.41712E+15"], "was rounded by a spreadsheet"),
        (["4.41712E+15"], "was rounded by a spreadsheet"),
        (["--name", "Eva Rossi and Dr. Paul Berg", "--name", "Rossi, Eva", "--identifier", "55171234"], ""),
    ],
    ids=["operator", "list", "letter", "identifier", "query", "valid"],
)
def test_list_for_input_that_was_not_searched_as_meant_fails(cluster, directory, arguments, expected_text):
    cluster.wait_until_healthy()
    cluster.create_client(role="loader").put_document("kind", "A note", {"kind": "aml"})
    command = ("search", *arguments, "--all", "--csv", "--only-site", "site-00", *directory)
    assert expected_text in run_command(*command, expected_exit_code=int(bool(expected_text))).stderr


def test_batch_with_only_stop_words_fails(cluster, directory):
    cluster.wait_until_healthy()
    options = ("--only-site", "site-00", "--timeout-ms", 10_000, *directory)
    result = run_command("search-batch", "-", *options, stdin="An Do", expected_exit_code=1)
    assert "no_scored_words" in result.stderr


def test_batch_without_a_query_fails(directory):
    assert "has no query" in run_command("search-batch", "-", *directory, expected_exit_code=1).stderr


@pytest.mark.parametrize("command", ["events", "list"])
@pytest.mark.parametrize(("delay_s", "expected_exit_code"), [(5, 0), (60, 1)])
def test_watch_commands_fail_while_a_site_is_not_watched(monkeypatch, command, delay_s, expected_exit_code):
    client = MagicMock()
    client.__enter__().list_watches.return_value = [
        Watch("id", {}, 0, "delayed", [WatchDelay("site-01", "refused", delay_s)])
    ]
    client.__enter__().list_watch_events.return_value = Mock(events=[], has_more=False)
    monkeypatch.setattr(Connection, "open_gateway", lambda *_: client)
    result = CliRunner().invoke(watches.app, [command])
    assert result.exit_code == expected_exit_code
    assert ("matches of site-01 (refused)" in result.output) == bool(expected_exit_code)


def test_status_shows_progress_and_blockers(capsys):
    build = BuildProgress(
        version=2, sha256="", ready=False, fraction=0.999, estimated_remaining_s=3_900, blockers=["shard 3"]
    )
    site = StatusResponse(
        site="north",
        active_version=1,
        index_versions=[1, 2],
        document_count=1_200,
        healthy=False,
        builds=[build],
        problems=["node-1 is down"],
        nodes=[],
    )
    coordinator = CoordinatorStatus(
        leader="hub",
        epoch=1,
        active_version=1,
        building_version=2,
        record=None,
        estimated_remaining_s=61,
        blockers=["north is building"],
        sites=[],
        running_round=None,
        next_round_time=0,
    )
    print_sites([site])
    print_rollout(coordinator)
    output = capsys.readouterr().out
    for expected in (
        "99% built",
        "in 1 h 5 min",
        "node-1 is down",
        "shard 3",
        "waits for: north is building",
    ):
        assert expected in output
