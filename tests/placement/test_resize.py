"""`cluster resize` and `provision resize` on a running cluster."""

import random
import shutil
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.cluster.descriptions import NodeDescription
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.ports import PortReservation
from tenbridge.cluster.resizing import finish_resize
from tenbridge.config import encode_config
from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.index.segment import open_segment
from tenbridge.node.builds.segment_sharing import MIN_SHARED_ROWS
from tenbridge.placement.layout import place_shards
from tests.operations.support import SETTINGS, open_organisation, run_load, run_provision_command, train_model
from tests.placement.support import (
    SITE,
    check_documents,
    list_nodes,
    list_resize_arguments,
    read_stored_shards,
    resize_site,
    wait_for_placement,
)
from tests.process.support import Gateway, count_embedded_rows, create_texts, put_texts
from tests.support import wait_until
from tests.support.commands import COMMAND, run_command

TEXTS = create_texts("case", 400)


def check_layout(cluster, shard_count, node_count):
    nodes = [process for process in cluster.state.processes if (process.role, process.site) == ("node", SITE)]
    assert sorted(tuple(node.shards) for node in nodes) == sorted(place_shards(shard_count, 3, node_count))
    assert [read_stored_shards(cluster, node.name) for node in nodes] == [node.shards for node in nodes]
    assert set(cluster.list_running()) == set(cluster.list_names())


def test_site_grows_and_shrinks_under_load_and_through_a_cutover(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=4)
    put_texts(cluster, TEXTS)
    admin, consortium_file = cluster.create_client(role="admin"), Path(cluster.state.consortium_file)
    consortium = consortium_file.read_bytes()
    other_processes = [each for each in cluster.state.processes if each.site != SITE]

    with run_load(cluster, cluster.site_names) as load:
        assert "moving replicas" in resize_site(cluster, 6).stderr
        check_layout(cluster, 4, 6)
        assert count_embedded_rows(admin) == 0
        with subprocess.Popen([*COMMAND, *list_resize_arguments(cluster, 3)]) as resize:
            wait_until(lambda: admin.get_status().placement.is_moving)
            result = train_model(
                cluster, [cluster.create_client(each, "loader") for each in cluster.site_names]
            )
            cluster.create_coordinator_client().wait_for_version(result.model_version)
        assert resize.returncode == 0
        check_layout(cluster, 4, 3)

    check_documents(cluster, [*TEXTS, *load.written_ids[SITE]])
    assert consortium_file.read_bytes() == consortium
    assert [each for each in cluster.state.processes if each.site != SITE] == other_processes
    assert all(not list(cluster.directory.glob(f"data/{name}/documents")) for name in list_nodes(3, 4, 5))


def test_resize_continues_after_any_process_is_killed(start_cluster):
    cluster, generator = start_cluster(settings=SETTINGS, sites=1, shards=2), random.Random(0)
    put_texts(cluster, TEXTS)
    admin, loader = cluster.create_client(role="admin"), cluster.create_client(role="loader")
    with subprocess.Popen([*COMMAND, *list_resize_arguments(cluster, 6)]) as resize:
        wait_until(lambda: len(cluster.list_names("node")) == 6)
        resize.kill()
    ids, revision = list(TEXTS), 0

    def read_next_placement():
        placement = admin.get_status().placement
        return placement if placement and placement.revision > revision else None

    for name in generator.sample(cluster.list_names(), len(cluster.list_names())):
        if not (placement := wait_until(read_next_placement)).is_moving:
            break
        revision = placement.revision
        cluster.restart(name)
        ids.append(loader.put_document(f"after-{name}", "text").id)
    resize_site(cluster, 6)
    check_layout(cluster, 2, 6)

    cluster.kill(*cluster.list_names())
    cluster.start()
    check_documents(cluster, ids)


def test_provisioned_site_replaces_its_nodes_and_a_removed_node_returns(start_cluster, tmp_path):
    """The other site and the coordinator keep their file, which then lists only one of the nodes."""
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=2)
    put_texts(cluster, TEXTS)
    admin, launcher = cluster.create_client(role="admin"), Launcher(cluster.directory)
    previous, kits = launcher.load_layout().get_site(SITE), open_organisation(cluster, SITE).kits_directory
    shutil.copy(cluster.state.consortium_file, kits / previous.nodes[0].name)
    removed = cluster.get_process(previous.nodes[2].name)
    cluster.terminate(removed.name)
    for path in (removed.data_directory, removed.kit_directory):
        shutil.copytree(path, tmp_path / "former" / path.lstrip("/"))
    cluster.start()
    with PortReservation() as reservation:
        ports = reservation.allocate_ports(3)
    new_nodes = [NodeDescription(name=f"new-{port}", address=f"127.0.0.1:{port}") for port in ports]

    def run_resize(nodes, *options, **expectations):
        (tmp_path / "site.toml").write_bytes(encode_config(replace(previous, nodes=tuple(nodes))))
        return run_provision_command(
            cluster, SITE, "resize", tmp_path / "site.toml", *options, **expectations
        )

    assert "keep one of them" in run_resize(new_nodes, expected_exit_code=1).stderr
    nodes = [previous.nodes[0], *new_nodes[:2]]
    output = run_resize(nodes, "--timeout=0", expected_exit_code=1).stderr
    assert all(f"install {kits / node.name}" in output for node in new_nodes[:2])
    assert "does not answer" in wait_until(lambda: admin.get_status().placement.blockers)[0]
    launcher.update_site(replace(previous, nodes=(*previous.nodes, *new_nodes[:2])))
    launcher.start_processes([node.name for node in nodes])
    assert removed.name in run_resize(nodes).stdout
    shards = wait_for_placement(admin, lambda shards: list(shards) == [node.name for node in nodes])
    assert read_stored_shards(cluster, removed.name) == []
    run_provision_command(cluster, SITE, "install", cluster.state.consortium_file)

    cluster.create_client(role="loader").delete_document(deleted_id := next(iter(TEXTS)))
    cluster.kill(previous.nodes[1].name, removed.name)
    for path in (removed.data_directory, removed.kit_directory):
        shutil.rmtree(path)
        shutil.copytree(tmp_path / "former" / path.lstrip("/"), path)
    cluster.restart(removed.name)
    wait_until(lambda: read_stored_shards(cluster, removed.name) == [])
    assert wait_for_placement(admin, bool) == shards

    cluster.kill(previous.nodes[0].name, removed.name)
    cluster.restart("site-01-gateway-0", "coordinator-0")
    response = cluster.create_client("site-01", read_retry_timeout_s=60).search(TEXTS[deleted_id], k=400)
    assert {hit.id for hit in response.hits} == TEXTS.keys() - {deleted_id}
    train_model(cluster, [cluster.create_client(each, "loader") for each in cluster.site_names])


def test_gateway_reads_hits_from_moved_replicas_and_starts_with_an_outdated_entry(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, spares_per_site=2)
    put_texts(cluster, TEXTS)
    admin, analyst = cluster.create_client(role="admin"), cluster.create_client(read_retry_timeout_s=60)
    names = list_nodes(2, 3, 4)
    admin.resize_site({name: cluster.get_process(name).addresses[0] for name in names})
    wait_for_placement(admin, lambda shards: list(shards) == names)
    cluster.kill(*list_nodes(0, 1, 2))
    text = next(iter(TEXTS.values()))
    assert analyst.search(text, k=1).hits[0].text == text
    cluster.restart(f"{SITE}-gateway-0")
    assert analyst.search(text, k=1).hits[0].text == text


def test_invalid_resize_changes_nothing(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=2)
    admin, state = cluster.create_client(role="admin"), cluster.state
    addresses = {node.name: node.address for node in admin.get_status().placement.nodes}
    for node_count in (2, 7):
        result = run_command(*list_resize_arguments(cluster, node_count), expected_exit_code=1)
        assert f"node_count={node_count} must be between" in result.stderr
    with pytest.raises(ConflictError, match="another organisation"):
        admin.resize_site(addresses | {"coordinator-0": "127.0.0.1:1"})
    with pytest.raises(ConflictError, match="has address"):
        admin.resize_site(addresses | {list_nodes(0)[0]: "127.0.0.1:1"})
    with pytest.raises(InvalidRequestError, match="address"):
        admin.resize_site(addresses | {"new": "no port"})
    resize_site(cluster, 3)
    assert (admin.get_status().placement.revision, cluster.state) == (0, state)

    # The waiting command of a resize that another one has reversed.
    layout = Launcher(cluster.directory).load_layout()
    site = layout.get_site(SITE)
    withdrawn = replace(site, nodes=(*site.nodes[1:], replace(site.nodes[0], name="added")))
    with pytest.raises(ConflictError, match="superseded"):
        finish_resize(withdrawn, layout.get_organisation_directory(SITE), 0, 60, print)


def test_nodes_copy_the_segments_of_the_shards_that_they_gain(start_cluster):
    texts = create_texts("case", 2 * MIN_SHARED_ROWS + 4_000)
    cluster = start_cluster(settings={"first_round_document_count": 0}, sites=1, shards=2)
    put_texts(cluster, texts)
    admin = cluster.create_client(role="admin")
    wait_until(lambda: admin.get_status().builds[0].ready, 120)

    def count_copies(names):
        return [cluster.read_log(name).count("copied the first segment") for name in names]

    def check_first_hits():
        assert count_embedded_rows(admin) == 0
        for document_id, text in list(texts.items())[::2_000]:
            assert Gateway(cluster).search(text)["hits"][0]["id"] == document_id

    resize_site(cluster, 6)
    assert all(count_copies(list_nodes(3, 4, 5)))
    check_first_hits()
    admin.erase_deleted_documents()
    paths = list(cluster.directory.glob("data/*/indexes/*/*.segment"))
    assert paths and not any(open_segment(path).header.is_outdated for path in paths)

    copy_counts = count_copies(list_nodes(0, 1, 2))
    resize_site(cluster, 3)
    assert count_copies(list_nodes(0, 1, 2)) == [count + 1 for count in copy_counts]
    check_first_hits()
