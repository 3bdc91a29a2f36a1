"""A site that has recovered once recovers from the next loss, and takes no later fault for one."""

from msgspec.structs import replace

from tenbridge.config import NodeConfig, load_config, load_consortium
from tenbridge.node.state.placement import select_min_generation
from tenbridge.protocol.generations import GENERATION_DURATION_MS
from tenbridge.protocol.placement import create_placement
from tests.backup.test_restore_plan import get_config_file
from tests.backup.test_running_restore import SETTINGS, create_clients, empty_nodes
from tests.placement.support import check_documents, list_nodes
from tests.process.support import create_texts, put_texts
from tests.support.commands import run_command

TOPOLOGY = {"sites": 1, "shards": 2, "replicas": 1, "nodes_per_site": 2}


def test_replacement_learns_a_restore_in_whose_generation_no_replica_remains(start_cluster, tmp_path):
    cluster, path = start_cluster(settings=SETTINGS, **TOPOLOGY), tmp_path / "backup"
    (admin, _), names = create_clients(cluster), list_nodes(0, 1)
    put_texts(cluster, texts := create_texts("case", 20))
    admin.create_backup(path)
    cluster.kill(*names)
    run_command("cluster", "restore", path, "--discard-data", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    admin.change_policy(reopen=True)
    for name in names:
        empty_nodes(cluster, name)
        admin.restore_backup(path)
        admin.change_policy(reopen=True)
    check_documents(cluster, list(texts))


def test_accepted_loss_concerns_no_shard_that_has_moved_to_the_node_since(start_cluster):
    cluster = start_cluster(settings=SETTINGS, **TOPOLOGY)
    config = replace(load_config(get_config_file(cluster, list_nodes(0)[0]), NodeConfig), min_generation=50)
    entry = load_consortium(config).get_site(config.site)
    earlier, later = (each * GENERATION_DURATION_MS for each in (49, 51))

    def select_generations(entry_revision, revision):
        placement = replace(create_placement(entry), revision=revision)
        described = replace(entry, placement_revision=entry_revision)
        return [select_min_generation(config, described, placement, shard) for shard in (0, 1)]

    # The entry gives the node shard 0. It lacks the moves of a takeover, and may lack those of a resize.
    assert select_generations(0, earlier) == [50, 50]
    assert select_generations(0, later) == [50, 0]
    assert select_generations(later, later) == [0, 0]
