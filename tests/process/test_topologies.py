"""The smallest clusters, and sites whose nodes host only some of the shards."""

import pytest

from tests.process.support import (
    Gateway,
    ScoreChecker,
    apply_patches,
    count_embedded_rows,
    create_cluster,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
    put_training_pairs,
    run_searches,
    wait_for_observations,
)


@pytest.mark.parametrize(("sites", "nodes_per_site"), [(1, 1), (2, 2)])
def test_unreplicated_sites_train_cut_over_and_restart(tmp_path, sites, nodes_per_site):
    settings = {"release_gate_tolerance": 1}
    with create_cluster(
        tmp_path, settings, sites=sites, replicas=1, nodes_per_site=nodes_per_site
    ) as cluster:
        expected_ids = set()
        for site in cluster.site_names:
            texts = create_texts(site, 200)
            put_texts(cluster, texts, site)
            put_training_pairs(cluster, texts, site)
            cluster.create_client(site, "loader").delete_document(f"{site}-0")
            expected_ids |= texts.keys() - {f"{site}-0"}
        coordinator, gateway = cluster.create_coordinator_client(), Gateway(cluster)
        with run_searches([gateway]) as observations:
            info = coordinator.wait_for_round(coordinator.start_round(), 120)
            model = coordinator.wait_for_version(info.model_version, 120)
            wait_for_observations(observations)
        assert (sorted(model.contributors), model.private_updates) == (cluster.site_names, False)
        ScoreChecker(cluster).check_observations(observations)

        cluster.kill(*cluster.list_names())
        cluster.start()
        body = gateway.search("wirea", k=1000)
        assert (body["model_version"], {hit["id"] for hit in body["hits"]}) == (model.version, expected_ids)


def test_only_replica_reuses_no_vector_after_losing_the_tail_of_its_log(tmp_path):
    with create_cluster(tmp_path, sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        texts = create_texts("kept", 10)
        put_texts(cluster, texts)
        path = max(get_data_directory(cluster, "site-00-node-0").glob("log/shard-0/log/*.log"))
        content = path.read_bytes()
        put_texts(cluster, create_texts("lost", 10))
        cluster.kill("site-00-node-0")
        path.write_bytes(content)
        cluster.start()
        cluster.create_client(role="admin").change_policy(reopen=True, send_terms=True)
        new_texts = create_texts("new", 10)
        put_texts(cluster, new_texts)
        ScoreChecker(cluster).check_site(Gateway(cluster), texts | new_texts)


def test_only_replica_reuses_no_segment_after_losing_the_tail_of_its_log(tmp_path):
    with create_cluster(tmp_path, sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        directory = get_data_directory(cluster, "site-00-node-0")
        path = max(directory.glob("log/shard-0/log/*.log"))
        put_texts(cluster, {"kept": "kept"})
        content = path.read_bytes()
        put_texts(cluster, {f"lost-{index}": "lost " * 20 for index in range(2_000)})
        cluster.wait_until(lambda: list(directory.glob("terms/shard-0/*.terms?")))
        cluster.wait_until(lambda: list(directory.glob("indexes/*/*.segment")))
        cluster.kill("site-00-node-0")
        path.write_bytes(content)
        cluster.start()
        cluster.create_client(role="admin").change_policy(reopen=True, send_terms=True)
        put_texts(cluster, {"new": "new"})
        gateway = Gateway(cluster)
        for term, expected_ids in {"kept": ["kept"], "lost": [], "new": ["new"]}.items():
            assert [hit["id"] for hit in gateway.search("file", terms=[term])["hits"]] == expected_ids
        # A segment that reaches beyond the shard's rows could never be rebuilt.
        cluster.create_client(role="loader").delete_document("new")
        assert cluster.create_client(role="admin").erase_deleted_documents(timeout_s=120).nodes


@pytest.mark.parametrize(("nodes_per_site", "shards"), [(3, 2), (8, 8)])
def test_wiped_nodes_are_refilled_by_snapshot_under_load(tmp_path, nodes_per_site, shards):
    with (
        apply_patches("shorten_log"),
        create_cluster(tmp_path, sites=1, shards=shards, nodes_per_site=nodes_per_site) as cluster,
    ):
        texts = create_texts("case", 900)
        for _ in range(5):
            put_texts(cluster, texts, batch_size=300)
        coordinator, client = cluster.create_coordinator_client(), cluster.create_client()
        coordinator.wait_for_version(publish_permutation(coordinator), 120)
        assert count_embedded_rows(client) == len(texts)

        # Afterwards no original copy of shard 0 is left.
        names = [process.name for process in cluster.state.processes if 0 in process.shards]
        gateway = Gateway(cluster)
        with run_searches([gateway], interval_s=0.1) as observations:
            for name in names:
                cluster.wipe(name)
                cluster.start()
                log = cluster.read_log(name)
                assert all(
                    f"shard {shard} installed a snapshot" in log for shard in cluster.get_process(name).shards
                )
        checker = ScoreChecker(cluster)
        checker.check_observations(observations)
        checker.check_site(gateway, texts)
        assert all(node.embedded_row_count == 0 for node in client.get_status().nodes if node.name in names)
