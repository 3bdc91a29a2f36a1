"""Two banks and the coordinator move to the next release one process at a time, under searches and writes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tenbridge.cluster.restore import plan_restore
from tenbridge.errors import ConflictError, NewerDataError
from tenbridge.protocol.feature_levels import SUPPORTED_LEVEL
from tests.formats.schema import create_schema
from tests.process.support import (
    Gateway,
    ScoreChecker,
    create_cluster,
    create_text,
    create_texts,
    publish_permutation,
    put_texts,
    put_training_pairs,
)
from tests.process.upgrades import (
    SITES,
    finalize_upgrade,
    install_release,
    restart_process,
    run_load,
    start_old_release,
    wait_for_blockers,
    wait_for_searches,
)
from tests.support import wait_until
from tests.support.commands import run_command, run_json_command
from tests.support.next_release import NEXT_LEVEL, NEXT_VERSION, build_next_release

ONE_BANK_RESULT = (["site-00"] * 2, [{"site": "site-01", "reason": "incompatible"}])


@pytest.fixture(scope="module")
def next_release(tmp_path_factory):
    return build_next_release(tmp_path_factory.mktemp("release"))


@pytest.fixture
def cluster(tmp_path):
    """One of the two banks suffices for a search, so that a response can list the other as missing."""
    with create_cluster(tmp_path / "cluster", {"min_coverage": 0.5}, sites=2, gateways_per_site=2) as cluster:
        for site in SITES:
            put_texts(cluster, texts := create_texts(site, 60), site)
            put_training_pairs(cluster, texts, site)
        yield cluster


def search_with_new_field(cluster):
    body = Gateway(cluster).search(create_text("query"), max_site_hits=2)
    return sorted(hit["site"] for hit in body.get("hits", ())), body["missing_sites"]


def set_notice(cluster, text):
    return Gateway(cluster).send("POST", "/v1/notice", "admin", text).json()


def test_next_release_leaves_the_schema_of_this_level_unchanged(next_release):
    script = (
        "from tests.formats.schema import create_schema; schema = create_schema(); "
        f"assert not schema.problems and len(schema.lines[{NEXT_LEVEL}]) > 4; "
        f"print(*sorted(schema.lines[{SUPPORTED_LEVEL}]), sep='\\n')"
    )
    environment, root = os.environ | {"PYTHONPATH": next_release}, Path(__file__).parents[2]
    output = subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=root, text=True)
    assert set(output.splitlines()) - {""} == create_schema().lines[SUPPORTED_LEVEL]


def test_consortium_serves_through_an_upgrade(cluster, next_release, tmp_path):
    admin, coordinator = cluster.create_client(role="admin"), cluster.create_coordinator_client()
    assert admin.finalize_upgrade().feature_level == SUPPORTED_LEVEL
    request = {"backup_id": "id", "site": "site-00", "feature_level": NEXT_LEVEL}
    assert (
        Gateway(cluster).send("POST", "/v1/restore/start", "admin", request).json()["code"] == "feature_level"
    )
    with run_load(cluster) as (observations, ids_by_site):
        # A partial upgrade, a round with both releases, and a downgrade.
        install_release(cluster, "site-00", next_release, slice(1))
        wait_for_blockers(admin, "site-00-node-1", "site-00-node-2", "site-00-gateway-1")
        with pytest.raises(ConflictError, match="site-00-node-1"):
            admin.finalize_upgrade()
        wait_until(lambda: search_with_new_field(cluster) == ONE_BANK_RESULT)
        assert set_notice(cluster, "first")["status"] in (403, 409)
        info = coordinator.wait_for_round(coordinator.start_round(), 300)
        assert (info.state, sorted(info.statistics_contributors)) == ("committed", SITES)
        install_release(cluster, "site-00", None, slice(1))
        wait_until(lambda: admin.get_upgrade_status().target_level == SUPPORTED_LEVEL)

        # The first bank finalises, while the other bank and the coordinator run the old release.
        install_release(cluster, "site-00", next_release)
        assert search_with_new_field(cluster) == ONE_BANK_RESULT
        assert set_notice(cluster, "first")["code"] == "feature_level"
        wait_for_blockers(admin)
        status = run_json_command("upgrade", "finalize", "--directory", cluster.directory)
        assert status["feature_level"] == NEXT_LEVEL
        assert {each["software_version"] for each in status["participants"]} == {NEXT_VERSION}
        assert set_notice(cluster, "second") == {"previous": ""}
        restart_process(cluster, "coordinator-0", next_release)
        wait_for_blockers(coordinator, "site-01")
        with pytest.raises(ConflictError, match="site-01"):
            coordinator.finalize_upgrade()

        # The second bank upgrades during a cutover.
        install_release(cluster, "site-01", next_release, slice(1))
        version = publish_permutation(coordinator)
        install_release(cluster, "site-01", next_release, slice(1, None))
        wait_for_searches(observations, version)
        assert search_with_new_field(cluster) == (sorted(SITES * 2), [])
        assert finalize_upgrade(cluster.create_client("site-01", "admin")) == NEXT_LEVEL
        assert finalize_upgrade(coordinator) == NEXT_LEVEL
        wait_for_searches(observations, publish_permutation(coordinator))

    ScoreChecker(cluster).check_observations(observations)
    for site, ids in ids_by_site.items():
        assert len(cluster.create_client(site, "loader").read_documents(ids)) == len(ids) > 0
    assert admin.get_status().feature_level == coordinator.get_status().record.feature_level == NEXT_LEVEL
    sample = f'tenbridge_feature_level{{process="site-00-node-2"}} {NEXT_LEVEL}'
    wait_until(lambda: sample in Gateway(cluster).send("GET", "/metrics", "analyst").text)
    output = run_command("upgrade", "status", "--coordinator", "--directory", cluster.directory).stdout
    assert f"Feature level {NEXT_LEVEL} is finalised." in output
    check_old_release_is_refused(cluster, admin, tmp_path / "site.backup")


def check_old_release_is_refused(cluster, admin, backup_path):
    message = f"has feature_level={NEXT_LEVEL}, but this release supports only {SUPPORTED_LEVEL}"
    assert admin.create_backup(backup_path).feature_level == NEXT_LEVEL
    config_path = Path(cluster.get_process("site-00-node-2").kit_directory, "config.toml")
    with pytest.raises(NewerDataError, match=message):
        plan_restore(backup_path, config_path, use_coordinator=False)
    for name in ("coordinator-0", "site-00-gateway-1", "site-00-node-2"):
        cluster.kill(name)
        assert message in start_old_release(cluster, name)
    assert (
        message in run_command("preflight", "--offline", "--config", config_path, expected_exit_code=1).stdout
    )
    # Without its marker file, a node finds the level in its shards.
    Path(cluster.get_process("site-00-node-2").data_directory, "feature-level").unlink()
    assert message in start_old_release(cluster, "site-00-node-2")
    # An empty process learns the level from the site, and stops.
    for name in ("site-00-gateway-1", "site-00-node-2"):
        cluster.wipe(name)
        assert message in start_old_release(cluster, name)
    assert set_notice(cluster, "third") == {"previous": '"second"'}
