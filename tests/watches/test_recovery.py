"""Watches through a change of the poller, a cutover and restores, and their webhook."""

import hmac
import json
from pathlib import Path

import pytest

from tenbridge.protocol.watch_api import WatchEvent
from tests.erasure.test_erasure import create_canary, find_files
from tests.process.support import apply_patches
from tests.support import LocalCluster
from tests.support.commands import run_command, run_json_command
from tests.support.waiting import wait_until
from tests.watches.support import SHARD_COUNT, create_watch, expect_events, list_events, run_receiver

OWN, NORTH = "site-00", "site-01"
SECRET = "0123456789abcdef" * 2


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 2, "shards": SHARD_COUNT, "gateways_per_site": (2, 1)}
    with LocalCluster(tmp_path_factory.mktemp("recovery"), {"encoder_buckets": 4096}, **topology) as cluster:
        yield cluster


@pytest.fixture
def analyst(cluster):
    return cluster.create_client(OWN)


@pytest.fixture
def north(cluster):
    return cluster.create_client(NORTH, "loader")


def reopen_site(cluster, site):
    cluster.wait_until_healthy(site)
    admin = cluster.create_client(site, "admin")
    wait_until(lambda: admin.get_policy().closed_reason)
    wait_until(lambda: admin.change_policy(reopen=True, serve_foreign=True))


def test_each_match_has_one_event_through_gateway_crashes_and_a_cutover(cluster, analyst, north):
    north.put_document("crash-old", "crashing")
    watch, ids = create_watch(analyst, terms=["crashing"]), []
    coordinator = cluster.create_coordinator_client()
    version = coordinator.publish_model(coordinator.download_weights(1))
    # One of them is the poller.
    for name in cluster.list_names("gateway", OWN):
        cluster.kill(name)
        ids.append(f"crash-{len(ids)}")
        north.put_documents({"id": each, "text": f"crashing {name}"} for each in ["crash-old", *ids])
        wait_until(lambda: (NORTH, ids[-1]) in list_events(analyst, watch))
        cluster.restart(name)
    coordinator.wait_for_version(version)
    expect_events(cluster, analyst, watch, "crashing", [(NORTH, each) for each in ids])


def test_webhook_gets_signed_events_after_failures(cluster, analyst, north):
    def list_delivered_events():
        bodies = [json.loads(body) for status, _, body in receiver.requests if status == 200]
        return [event for body in bodies for event in body["events"] if event["watch_id"] == watch.watch_id]

    gateways = cluster.list_names("gateway", OWN)
    paths = [Path(cluster.get_process(name).kit_directory, "config.toml") for name in gateways]
    originals = [path.read_text() for path in paths]
    watch = create_watch(analyst, terms=["webhook"])
    with run_receiver() as receiver:
        receiver.status = 503
        for path, original in zip(paths, originals, strict=True):
            path.write_text(f'{original}\n[webhook]\nurl = "{receiver.url}"\nsecret = "{SECRET}"\n')
        cluster.restart(*gateways)
        north.put_document("hooked", "webhook")
        wait_until(lambda: receiver.requests)
        receiver.status = 307
        wait_until(lambda: receiver.requests[-1][0] == 307)
        receiver.status = 200
        wait_until(list_delivered_events)
        north.put_document("hooked-next", "webhook")
        wait_until(lambda: list_delivered_events()[-1]["id"] == "hooked-next")
        for path, original in zip(paths, originals, strict=True):
            path.write_text(original)
        cluster.restart(*gateways)

    delivered = {event["event_id"]: event for event in list_delivered_events()}.values()
    assert {event.pop("user") for event in delivered} == {analyst.get_identity().name}
    listed = [event for event in analyst.list_watch_events().events if event.watch_id == watch.watch_id]
    assert [WatchEvent(**event) for event in delivered] == listed
    assert receiver.paths == {"/hook"}
    for _, headers, body in receiver.requests:
        fields = dict(part.split("=") for part in headers["Tenbridge-Signature"].split(","))
        assert (
            fields["v1"] == hmac.new(SECRET.encode(), f"{fields['t']}.".encode() + body, "sha256").hexdigest()
        )


def test_failed_scans_do_not_use_the_quota(cluster, analyst):
    admin, nodes = cluster.create_client(NORTH, "admin"), cluster.list_names("node", NORTH)
    with apply_patches("fail_watch_scans"):
        cluster.restart(*nodes)
    cluster.wait_until_healthy(NORTH)
    admin.change_policy(quotas={OWN: 6})
    watches = [analyst.create_watch(terms=[f"uncharged{index}"]) for index in range(3)]
    try:
        assert not analyst.search("uncharged", min_coverage=0).missing_sites
    finally:
        for watch in watches:
            analyst.delete_watch(watch.watch_id)
        admin.change_policy(quotas={OWN: None})
        cluster.restart(*nodes)
        cluster.wait_until_healthy(NORTH)


def test_commands_and_erasure_of_a_deleted_watch(cluster, north):
    options, term = ("--directory", cluster.directory), create_canary()
    cursor = run_json_command("watch", "events", *options)["next_cursor"]
    watch_id = run_json_command("watch", "create", f'"{term}"', "--only-site", NORTH, *options)["watch_id"]
    assert watch_id in run_command("watch", "list", *options).stdout
    north.put_document("from-cli", term)
    wait_until(lambda: "from-cli" in run_command("watch", "events", "--cursor", cursor, *options).stdout)

    def find_own_files():
        return [path for path in find_files(cluster, term) if any(OWN in part for part in path.parts)]

    assert find_own_files()
    run_command("watch", "delete", watch_id, *options)
    assert (
        "no watch of yours" in run_command("watch", "delete", watch_id, *options, expected_exit_code=1).stderr
    )
    run_command("erase", *options)
    assert find_own_files() == []


def test_restores_of_the_watched_and_the_asking_site(cluster, analyst, north, tmp_path):
    north.put_documents({"id": f"restore-old-{index}", "text": "restoring"} for index in range(20))
    north.delete_documents([f"restore-old-{index}" for index in range(10)])
    watch = create_watch(analyst, terms=["restoring"])
    north.put_document("restore-1", "restoring")
    expect_events(cluster, analyst, watch, "restoring", expected := [(NORTH, "restore-1")])

    # An import assigns other row numbers.
    for site in (NORTH, OWN):
        cluster.create_client(site, "admin").create_backup(path := tmp_path / site)
        north.put_document(lost_id := f"after-backup-of-{site}", "restoring")
        expect_events(cluster, analyst, watch, "restoring", expected := [*expected, (NORTH, lost_id)])
        cursor = analyst.list_watch_events().next_cursor
        cluster.wipe(*cluster.list_names("node", site))
        cluster.start()
        wait_until(lambda: cluster.create_client(site, "admin").restore_backup(path))  # noqa: B023
        reopen_site(cluster, site)
        north.put_documents({"id": each, "text": "restoring"} for each in (lost_id, f"new-{site}"))
        expect_events(cluster, analyst, watch, "restoring", expected := [*expected, (NORTH, f"new-{site}")])
        assert f"new-{site}" in {event.id for event in analyst.list_watch_events(cursor).events}


def test_repeating_a_lost_write_gives_no_event_for_an_old_match(cluster, analyst, north, tmp_path):
    cluster.create_client(NORTH, "admin").create_backup(tmp_path / "backup")
    north.put_document("repeated", "repeating")
    watch = create_watch(analyst, terms=["repeating"])
    cluster.wipe(*cluster.list_names("node", NORTH))
    cluster.start()
    wait_until(lambda: cluster.create_client(NORTH, "admin").restore_backup(tmp_path / "backup"))
    north.put_document("repeated", "repeating")
    reopen_site(cluster, NORTH)
    expect_events(cluster, analyst, watch, "repeating", [], [NORTH])


def test_restore_from_nothing_repeats_later_events_with_their_ids(cluster, analyst, north, tmp_path):
    watch = create_watch(analyst, terms=["installing"])
    cluster.create_client(OWN, "admin").create_backup(tmp_path / "backup")
    north.put_document("installed", "installing")
    wait_until(lambda: list_events(analyst, watch))
    event_ids = [event.event_id for event in analyst.list_watch_events().events]
    cluster.kill(*cluster.list_names("node", OWN))
    run_command("cluster", "restore", tmp_path / "backup", "--discard-data", "--directory", cluster.directory)
    cluster.start()
    wait_until(lambda: [event.event_id for event in analyst.list_watch_events().events] == event_ids)
