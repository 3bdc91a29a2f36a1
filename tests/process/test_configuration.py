"""A bad configuration file ends a server with one line that names the field and the value."""

import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import tomli_w

from tenbridge.cluster.organisation import CONFIG_FILE
from tests.process.support import create_cluster

NAMES = {"node": "site-00-node-0", "gateway": "site-00-gateway-0", "coordinator": "coordinator-0"}
ADDRESS_FIELDS = {"node": "listen_address", "gateway": "https_address", "coordinator": "https_address"}


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), sites=1, replicas=1, nodes_per_site=1) as cluster:
        pass
    return cluster


@pytest.fixture
def create_config(stopped_cluster, tmp_path):
    """Return a function that writes a role's configuration with some fields changed, and returns its path."""

    def write_config(role, edit_consortium=None, **fields):
        kit = shutil.copytree(stopped_cluster.get_process(NAMES[role]).kit_directory, tmp_path / "kit")
        config = tomllib.loads((kit / CONFIG_FILE).read_text())
        consortium = tomllib.loads(Path(stopped_cluster.state.consortium_file).read_text())
        if edit_consortium is not None:
            edit_consortium(consortium)
        (kit / "edited.toml").write_text(tomli_w.dumps(consortium))
        config |= {"consortium_file": "edited.toml", "data_directory": str(tmp_path / "data")} | fields
        (kit / CONFIG_FILE).write_text(tomli_w.dumps({key: each for key, each in config.items() if each}))
        return kit / CONFIG_FILE

    return write_config


def check_error(arguments, *expected_parts):
    result = subprocess.run(
        [sys.executable, "-m", *map(str, arguments)], capture_output=True, text=True, timeout=60
    )
    assert result.returncode != 0
    assert len(result.stderr.splitlines()) == 1, result.stderr
    assert "Traceback" not in result.stderr
    assert all(part in result.stderr for part in expected_parts), result.stderr


@pytest.mark.parametrize("role", NAMES)
def test_both_commands_name_a_field_of_the_wrong_type(create_config, role):
    path = create_config(role, name=17)
    check_error(["tenbridge", role, "--config", path], "name=17", str(path))
    check_error([f"tenbridge.{role}", path], "name=17", str(path))


@pytest.mark.parametrize("role", NAMES)
@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("address", "127.0.0.1:99999"),
        ("key_file", "absent.pem"),
        ("certificate_file", "edited.toml"),
        ("consortium_file", "absent.toml"),
        ("data_directory", "edited.toml"),
    ],
)
def test_unusable_value_is_named(create_config, role, field, value):
    field = ADDRESS_FIELDS[role] if field == "address" else field
    check_error([f"tenbridge.{role}", create_config(role, **{field: value})], f"{field}=", value)


@pytest.mark.parametrize(
    ("fields", "expected_part"),
    [
        ({"lisen_address": "x:1"}, "lisen_address"),
        ({"site": None}, "site"),
        ({"site": "absent"}, "site='absent'"),
    ],
)
def test_misspelt_or_missing_field_is_named(create_config, fields, expected_part):
    check_error(["tenbridge.node", create_config("node", **fields)], expected_part)


@pytest.mark.parametrize(
    ("edit_consortium", "expected_part"),
    [
        (lambda table: table["settings"].update(min_coverage=1.5), "min_coverage=1.5"),
        (lambda table: table["sites"][0]["nodes"][0].update(shards=[0, 1, 7]), "shards=[0, 1, 7]"),
        (lambda table: table["sites"][0].update(shard_count=3), "shard_count=3"),
        (lambda table: table["sites"].append(table["sites"][0]), "name='site-00'"),
    ],
)
def test_bad_consortium_file_is_named(create_config, edit_consortium, expected_part):
    check_error(["tenbridge.node", create_config("node", edit_consortium)], expected_part)


def test_malformed_file_and_missing_argument_are_reported(tmp_path):
    (tmp_path / "node.toml").write_text('name = "unterminated\n')
    check_error(["tenbridge.node", tmp_path / "node.toml"], "node.toml", "line 1")
    check_error(["tenbridge.node"], "configuration file")
