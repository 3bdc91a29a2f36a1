"""A node and `preflight` refuse a data directory that was written for other shards."""

import shutil
import subprocess
import tarfile
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.cluster.preflight import run_checks
from tenbridge.config import NodeEntry, SiteEntry, encode_config, load_config
from tenbridge.errors import ConfigurationError
from tenbridge.node.state.placement import check_placement
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.placement import create_placement
from tenbridge.storage.database import open_database
from tenbridge.storage.placement import open_placement_file, read_placement, record_placement
from tests.formats import content
from tests.process.support import create_cluster, create_texts, get_data_directory, put_texts
from tests.support import wait_until
from tests.support.commands import COMMAND
from tests.support.documents import read_texts

NODE = "site-00-node-0"


def test_changed_shard_count_is_refused_and_loses_nothing(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=2, replicas=1, nodes_per_site=1) as cluster:
        cluster.create_client(role="loader").put_document("a", "saved")
        cluster.terminate(NODE)
        config_file = Path(cluster.get_process(NODE).kit_directory) / CONFIG_FILE
        entry_file = config_file.with_name("entry.toml")
        site = load_config(entry_file, SiteEntry)
        for shard_count in (1, 4):
            nodes = (replace(site.nodes[0], shards=tuple(range(shard_count))),)
            entry_file.write_bytes(encode_config(replace(site, shard_count=shard_count, nodes=nodes)))
            checks = run_checks(config_file, contact_peers=False)
            assert [each.check for each in checks if each.result == "failed"] == ["stored shards"]
            result = subprocess.run(
                [*COMMAND, "node", "--config", config_file], capture_output=True, text=True, timeout=60
            )
            assert result.returncode != 0
            assert "holds shards=[0, 1] of site='site-00' with shard_count=2" in result.stderr

        entry_file.write_bytes(encode_config(site))
        cluster.restart(NODE)
        cluster.wait_until_healthy()
        assert read_texts(cluster.create_client(), "a") == ["saved"]


def create_site(name="north", shard_count=4, shards=(0, 1)):
    nodes = [NodeEntry(name="node", address="127.0.0.1:1", shards=shards)]
    if other_shards := tuple(shard for shard in range(shard_count) if shard not in shards):
        nodes.append(NodeEntry(name="other", address="127.0.0.1:2", shards=other_shards))
    return SiteEntry(name=name, ca_certificate="", shard_count=shard_count, nodes=tuple(nodes))


@pytest.fixture
def data_directory(tmp_path):
    for shard in (0, 1):
        (tmp_path / f"documents/shard-{shard}").mkdir(parents=True)
    return tmp_path


@pytest.mark.parametrize("change", [{"name": "south"}, {"shard_count": 2}, {"shards": (1, 2)}])
def test_directory_of_another_placement_is_refused_until_it_is_empty(data_directory, change):
    record_placement(data_directory, create_site(), "node")
    with pytest.raises(ConfigurationError, match="holds shards"):
        check_placement(data_directory, create_site(**change), "node")
    shutil.rmtree(data_directory / "documents")
    check_placement(data_directory, create_site(**change), "node")


def test_directory_that_has_lost_a_shard_is_accepted(data_directory):
    record_placement(data_directory, create_site(), "node")
    (data_directory / "documents/shard-1").rmdir()
    check_placement(data_directory, create_site(), "node")


@pytest.mark.parametrize(("owner", "saved_shards"), [("node", (0,)), ("", (0, 1))])
def test_directory_of_another_node_is_refused_after_a_move(data_directory, owner, saved_shards):
    record_placement(data_directory, create_site(), owner)
    open_placement_file(data_directory).write_value(
        {"north": create_placement(create_site(shards=saved_shards))}
    )
    check_placement(data_directory, replace(create_site(shards=(2,)), placement_revision=5), "node")
    with pytest.raises(ConfigurationError, match=r"holds shards=\[0, 1\]"):
        check_placement(data_directory, create_site(), "other")


def test_spare_refuses_the_unnamed_directory_of_another_node(data_directory):
    record_placement(data_directory, create_site(), "")
    open_placement_file(data_directory).write_value({"north": create_placement(create_site())})
    with pytest.raises(ConfigurationError):
        check_placement(data_directory, create_site(), "spare")


def test_directory_of_an_earlier_release_must_hold_only_hosted_shards(data_directory):
    check_placement(data_directory, create_site(), "node")
    with pytest.raises(ConfigurationError, match="unrecorded shard_count"):
        check_placement(data_directory, create_site(shards=(0,)), "node")


@pytest.mark.parametrize("archive_name", ["cluster-1.tar.xz", "cluster-2.tar.xz"])
@pytest.mark.parametrize("removed_name", ["terms", "log"])
def test_upgraded_directory_is_accepted_only_under_its_shard_count(tmp_path, archive_name, removed_name):
    with tarfile.open(Path(content.__file__).with_name(archive_name)) as archive:
        archive.extractall(tmp_path, filter="data")
    directory = tmp_path / "data" / NODE
    shutil.rmtree(directory / removed_name)

    def read_files():
        return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}

    stored_files = read_files()
    for shard_count in (3, 4, 64):
        with pytest.raises(ConfigurationError, match="another shard_count"):
            check_placement(directory, create_site("site-00", shard_count, tuple(range(shard_count))), "node")
    check_placement(directory, create_site("site-00", 2), "node")
    assert read_files() == stored_files


def test_node_whose_ids_fit_a_wrong_shard_count_accepts_the_true_one_again(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        texts = {key: text for key, text in create_texts("case", 40).items() if compute_shard(key, 4) != 1}
        put_texts(cluster, texts)
        names = cluster.list_names("node")
        cluster.kill(*names)
        entry_files = [Path(cluster.get_process(name).kit_directory, "entry.toml") for name in names]
        site = load_config(entry_files[0], SiteEntry)
        nodes = tuple(replace(node, shards=(*node.shards, node.shards[0] + 2)) for node in site.nodes)
        for name, path in zip(names, entry_files, strict=True):
            (get_data_directory(cluster, name) / "placement.json").unlink()
            path.write_bytes(encode_config(replace(site, shard_count=4, nodes=nodes)))
        arguments = [*COMMAND, "node", "--config", entry_files[1].with_name(CONFIG_FILE)]
        assert (
            "another shard_count"
            in subprocess.run(arguments, capture_output=True, text=True, timeout=60).stderr
        )
        cluster.restart(NODE)
        client = cluster.create_client()
        wait_until((get_data_directory(cluster, NODE) / "log/shard-2").exists)

        cluster.kill(NODE)
        for path in entry_files:
            path.write_bytes(encode_config(site))
        cluster.restart(*names)
        wait_until(lambda: client.get_status().replicas_healthy)
        assert read_texts(cluster.create_client(role="loader"), *texts) == list(texts.values())
        assert wait_until(lambda: read_placement(get_data_directory(cluster, NODE))).shard_count == 2


@pytest.mark.parametrize(
    ("shard_count", "document_count"),
    [
        *((shard_count, 3_000) for shard_count in (1, 2, 3, 8)),
        pytest.param(2, 20, marks=pytest.mark.xfail(strict=True, reason="few ids fit a count by chance")),
    ],
)
def test_shard_0_alone_is_accepted_only_under_its_shard_count(tmp_path, shard_count, document_count):
    texts = create_texts("case", document_count)
    ids = [each.encode() for each in texts if compute_shard(each, shard_count) == 0]
    database = open_database(tmp_path / "documents/shard-0/0")
    database.put(b"c" + bytes(8), msgspec.msgpack.encode(ids))
    database.close()
    check_placement(tmp_path, create_site("north", shard_count, (0,)), "node")
    for other_count in set(range(1, 10)) - {shard_count}:
        with pytest.raises(ConfigurationError, match="another shard_count"):
            check_placement(tmp_path, create_site("north", other_count, (0,)), "node")


@pytest.mark.parametrize(
    ("name", "shard_count"),
    [
        pytest.param(
            "site-01", 2, marks=pytest.mark.xfail(strict=True, reason="earlier releases recorded no site")
        ),
        ("site-00", 1),
    ],
)
def test_shard_0_of_an_earlier_release_is_refused_by_another_site_or_a_lower_count(
    tmp_path, name, shard_count
):
    with tarfile.open(Path(content.__file__).with_name("cluster-2.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    for parent in ("documents", "log"):
        shutil.rmtree(tmp_path / "data" / NODE / parent / "shard-1")
    with pytest.raises(ConfigurationError):
        check_placement(tmp_path / "data" / NODE, create_site(name, shard_count, (0,)), "node")
