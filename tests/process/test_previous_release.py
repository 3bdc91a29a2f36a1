"""A consortium of the real release 0.2.0 moves to this one, one process at a time and under load."""

import subprocess
import sys
from contextlib import contextmanager
from itertools import count, cycle
from pathlib import Path

import pytest

from benchmarks.quality.simulation import open_model
from tenbridge.cluster.launcher import Launcher
from tenbridge.errors import ConflictError
from tenbridge.protocol.feature_levels import SUPPORTED_LEVEL
from tests.formats.support import extract_archive
from tests.process.support import (
    SEARCH_TIMEOUT_MS,
    Gateway,
    ScoreChecker,
    create_cluster,
    create_text,
    create_texts,
    publish_permutation,
    put_texts,
    put_training_pairs,
    repeat_in_background,
)
from tests.process.upgrades import (
    SITES,
    finalize_upgrade,
    install_release,
    restart_process,
    run_load,
    select_release,
    start_old_release,
    wait_for_blockers,
    wait_for_searches,
)
from tests.support import wait_until
from tests.support.commands import run_command, run_json_command

PREVIOUS_VERSION, PREVIOUS_LEVEL = "0.2.0", 1
DOCUMENT_COUNT = 60
WATCHED_TERM = "zeppelin"


@pytest.fixture(scope="module")
def previous_release(tmp_path_factory):
    """Return the `PYTHONPATH` with which a process runs that release."""
    source_directory = extract_archive(
        f"release-{PREVIOUS_VERSION}.tar.xz", tmp_path_factory.mktemp("source")
    )
    directory = tmp_path_factory.mktemp("release")
    command = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target", directory]
    subprocess.run([*command, source_directory], check=True)
    return str(directory)


@pytest.fixture
def cluster(tmp_path, previous_release):
    """The previous release provisions and starts it."""
    cluster = create_cluster(tmp_path / "cluster")
    options = "--sites 2 --shards 2 --gateways-per-site 2 --set encoder_buckets=4096"
    options += " --set first_round_document_count=0"
    try:
        with select_release(previous_release):
            run_command("cluster", "up", "--directory", cluster.directory, *options.split())
        for site in SITES:
            put_texts(cluster, texts := create_texts(site, DOCUMENT_COUNT), site)
            put_training_pairs(cluster, texts, site)
        yield cluster
    finally:
        cluster.stop()


@contextmanager
def run_deletions(cluster):
    """Save and delete records at both banks. Yield the deleted ids by site."""
    ids_by_site, numbers = {site: [] for site in SITES}, count()

    def create_step(site):
        loader = cluster.create_client(site, "loader")

        def delete_record():
            record_id = f"deleted-{next(numbers)}"
            chunks = [create_text(record_id), create_text(f"{record_id}#chunk=2")]
            loader.put_document(record_id, metadata={"case_id": record_id}, chunks=chunks)
            if len(ids_by_site[site]) % 2:
                loader.delete_document(record_id)
            else:
                loader.delete_cases([record_id])
            ids_by_site[site].append(record_id)

        return delete_record

    with repeat_in_background(*map(create_step, SITES), interval_s=0.2):
        yield ids_by_site


class FeatureChecker:
    """Uses each feature whose messages the releases exchange, at both banks."""

    def __init__(self, cluster, previous_release):
        self._cluster, self._previous_release = cluster, previous_release
        self._analysts = [cluster.create_client(site) for site in SITES]
        self._matches = []
        for analyst in self._analysts:
            analyst.create_watch(terms=[WATCHED_TERM])

    def check_features(self):
        for site in SITES:
            document_id = f"match-{len(self._matches)}"
            self._cluster.create_client(site, "loader").put_document(document_id, WATCHED_TERM)
            self._matches.append((site, document_id))
        for site, analyst in zip(SITES, self._analysts, strict=True):
            self._check_events(analyst)
            self._check_pages(site)
            self._check_administration(site)

    def get_text(self, document_id):
        return WATCHED_TERM if document_id.startswith("match-") else create_text(document_id)

    def _check_events(self, analyst):
        wait_until(lambda: len(analyst.list_watch_events().events) >= len(self._matches))
        events = analyst.list_watch_events().events
        assert sorted((event.site, event.id) for event in events) == sorted(self._matches)

    def _check_pages(self, site):
        """The gateways continue each other's cursors."""
        hits, fields = [], {}
        for index in cycle(range(2)):
            body = Gateway(self._cluster, site, index).search("query", terms=[WATCHED_TERM], k=1, **fields)
            hits += [(hit["site"], hit["id"]) for hit in body["hits"]]
            if (cursor := body.get("next_cursor")) is None:
                break
            fields = {"cursor": cursor}
        assert sorted(hits) == sorted(self._matches)

    def _check_administration(self, site):
        """The previous release's commands keep working."""
        options = ["--directory", self._cluster.directory, "--site", site]
        with select_release(self._previous_release):
            response = run_json_command("search", WATCHED_TERM, "--timeout-ms", SEARCH_TIMEOUT_MS, *options)
            assert response["hits"] and not response["missing_sites"]
            run_command("policy", "show", *options)
        admin = self._cluster.create_client(site, "admin")
        admin.change_policy(default_quota=1_000_000 + len(self._matches))
        admin.erase_deleted_documents()
        backup_path = self._cluster.directory / f"{site}-{len(self._matches)}.backup"
        assert admin.create_backup(backup_path).feature_level == admin.get_status().feature_level


def run_round(coordinator):
    info = coordinator.wait_for_round(coordinator.start_round(), 300)
    assert (info.state, sorted(info.statistics_contributors)) == ("committed", SITES)


def list_versions(admin):
    return {each.software_version for each in admin.get_upgrade_status().participants}


def test_consortium_of_the_previous_release_serves_through_its_upgrade(cluster, previous_release):
    admin, coordinator = cluster.create_client(role="admin"), cluster.create_coordinator_client()
    wait_until(lambda: list_versions(admin) == {PREVIOUS_VERSION})
    checker = FeatureChecker(cluster, previous_release)
    with run_load(cluster) as (observations, ids_by_site), run_deletions(cluster) as deleted_ids_by_site:
        # One node and one gateway of the first bank, then all of it, and then back.
        install_release(cluster, "site-00", None, slice(1))
        wait_for_blockers(admin, "site-00-node-1", "site-00-node-2", "site-00-gateway-1")
        with pytest.raises(ConflictError, match="site-00-node-1"):
            admin.finalize_upgrade()
        checker.check_features()
        install_release(cluster, "site-00", None, slice(1, None))
        wait_for_blockers(admin)
        checker.check_features()
        run_round(coordinator)
        wait_for_searches(observations, publish_permutation(coordinator))
        install_release(cluster, "site-00", previous_release)
        wait_until(lambda: list_versions(admin) == {PREVIOUS_VERSION})
        assert admin.get_status().feature_level == PREVIOUS_LEVEL
        checker.check_features()

        # The first bank finalises, and the coordinator upgrades, while the second bank runs the old release.
        install_release(cluster, "site-00", None)
        assert finalize_upgrade(admin) == SUPPORTED_LEVEL
        restart_process(cluster, "coordinator-0", None)
        wait_for_blockers(coordinator, "site-01")
        checker.check_features()
        run_round(coordinator)

        # The second bank upgrades during a cutover.
        install_release(cluster, "site-01", None, slice(1))
        version = publish_permutation(coordinator)
        install_release(cluster, "site-01", None, slice(1, None))
        wait_for_searches(observations, version)
        assert finalize_upgrade(cluster.create_client("site-01", "admin")) == SUPPORTED_LEVEL
        assert finalize_upgrade(coordinator) == SUPPORTED_LEVEL
        checker.check_features()
        run_round(coordinator)

    score_checker = ScoreChecker(cluster)
    for each in observations:
        assert each.body["hits"]
        assert score_checker.find_wrong_scores(each.query, each.body, checker.get_text) == []
    for site in SITES:
        loader = cluster.create_client(site, "loader")
        assert len(loader.read_documents(ids_by_site[site])) == len(ids_by_site[site]) > 0
        assert deleted_ids_by_site[site] and not loader.read_documents(deleted_ids_by_site[site])
    with select_release(previous_release):
        for name in ("coordinator-0", "site-00-gateway-1", "site-00-node-2"):
            cluster.kill(name)
            assert f"has feature_level={SUPPORTED_LEVEL}, but" in start_old_release(cluster, name)


def test_previous_release_reads_the_configuration_that_this_one_provisions(tmp_path, previous_release):
    """A bank can provision again before a downgrade, and the operator can assemble a file for all banks."""
    with create_cluster(tmp_path, sites=1):
        processes = Launcher(tmp_path).load_layout().list_processes()
    script = """
import sys
from pathlib import Path
from tenbridge import config
kit = config.load_config(Path(sys.argv[2]), getattr(config, sys.argv[1].title() + "Config"))
config.load_config(kit.consortium_file, config.Consortium)
print(config.__file__)
"""
    with select_release(previous_release):
        for each in processes:
            arguments = [each.description.role, Path(each.kit_directory, "config.toml")]
            output = subprocess.check_output([sys.executable, "-c", script, *arguments], text=True)
            assert output.startswith(previous_release)


def test_vocabulary_is_summed_with_sites_and_coordinators_of_both_releases(tmp_path, previous_release):
    """The old sites must follow the size of the new coordinator's filter."""
    cluster = create_cluster(tmp_path / "cluster")
    options = "--sites 3 --shards 1 --replicas 1 --nodes-per-site 1 --set encoder_buckets=4096"
    options += " --set first_round_document_count=0 --set vocabulary_member_count=3"
    sites = [*SITES, "site-02"]
    try:
        with select_release(previous_release):
            run_command("cluster", "up", "--directory", cluster.directory, *options.split())
        for site in sites:
            text = "cash okonkwo" if site in SITES else "cash"
            put_texts(cluster, {str(index): text for index in range(20)}, site)
        coordinator = cluster.create_coordinator_client()
        for upgraded_name in ("site-00-node-0", "coordinator-0"):
            restart_process(cluster, upgraded_name, None)
            wait_until(lambda: all(cluster.create_client(site).get_status().healthy for site in sites))
            info = coordinator.wait_for_round(coordinator.start_round(), 300)
            assert (info.state, sorted(info.statistics_contributors)) == ("committed", sites)
            lexical = open_model(coordinator.download_weights(info.model_version)).lexical
            words = ["okonkwo", "nakamura", "cash"]
            name_score, absent_score, common_score = lexical.score_texts([" ".join(words)], words)[0]
            assert name_score == absent_score > common_score
            coordinator.wait_for_version(info.model_version)
    finally:
        cluster.stop()
