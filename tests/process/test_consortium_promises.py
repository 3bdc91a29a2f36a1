"""P4 to P10 on three sites, of which two suffice for an answer."""

import asyncio
import hashlib
from bisect import bisect_left
from contextlib import suppress
from itertools import accumulate, count
from pathlib import Path

import numpy as np
import pytest
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tenbridge import load_encoder
from tenbridge.cluster.organisation import CONFIG_FILE
from tenbridge.config import CoordinatorConfig, GatewayConfig, NodeConfig, load_config
from tenbridge.errors import ConflictError, PermissionDeniedError
from tenbridge.protocol.documents import GET_DOCUMENT, GetRequest
from tenbridge.protocol.site import GET_VECTORS, SAMPLE_TEXTS, TextsRequest, VectorRequest
from tenbridge.protocol.versions import STORE_MODEL, Manifest, ModelReference, StoreModelRequest
from tenbridge.rollout.signing import sign_message
from tests.process.support import (
    Gateway,
    ScoreChecker,
    create_cluster,
    create_network,
    create_text,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
    put_training_pairs,
    repeat_in_background,
    run_searches,
    wait_for_observations,
)
from tests.support import wait_until

SITES = ["site-00", "site-01", "site-02"]
SETTINGS = {"min_coverage": 0.6, "round_timeout_s": 60, "rollout_timeout_s": 4, "release_gate_tolerance": 1}


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), SETTINGS, sites=3) as cluster:
        for site in SITES:
            put_texts(cluster, create_texts(site, 300), site)
            put_training_pairs(cluster, create_texts(site, 100), site)
        yield cluster


@pytest.fixture
def coordinator(cluster):
    return cluster.create_coordinator_client(read_retry_timeout_s=60)


def list_gateways(cluster):
    return [Gateway(cluster, site) for site in SITES]


def list_digests(coordinator):
    return {model.version: model.sha256 for model in coordinator.list_models().models}


def find_version_regressions(observations):
    """Return the answers that name an older version than an answer received before they were requested."""
    answers = sorted((each for each in observations if "hits" in each.body), key=lambda each: each.end_time)
    end_times = [each.end_time for each in answers]
    floors = list(accumulate((each.body["model_version"] for each in answers), max, initial=0))
    return [
        each
        for each in answers
        if each.body["model_version"] < floors[bisect_left(end_times, each.start_time)]
    ]


def wait_for_missing_sites(gateway, expected_sites):
    def search_once():
        body = gateway.search(create_text("coverage"), k=1000, timeout_ms=2_000)
        is_expected = (
            "coverage" in body and [each["site"] for each in body["missing_sites"]] == expected_sites
        )
        return body if is_expected else None

    return wait_until(search_once)


def read_files(directory):
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            yield path.read_bytes()


def test_p4_every_list_is_scored_under_the_version_that_it_names(cluster, coordinator):
    indexes, versions = count(), []
    loaders = [cluster.create_client(site, "loader") for site in SITES]

    def put_next_document():
        index = next(indexes)
        loaders[index % 3].put_document(f"during-{index}", create_text(f"during-{index}"))

    with run_searches(list_gateways(cluster)) as observations, repeat_in_background(put_next_document):
        for _ in range(4):
            versions.append(publish_permutation(coordinator))
            wait_until(lambda: any(each.body.get("model_version") == versions[-1] for each in observations))
            wait_for_observations(observations)

    checker = ScoreChecker(cluster)
    checker.check_observations(observations)
    assert find_version_regressions(observations) == []

    # The check can fail: these vectors of two versions would give other scores.
    old, new = (checker.get_encoder(version) for version in versions[:2])
    query, hits = observations[0].query, observations[0].body["hits"]
    mixed_scores = (
        old.encode_documents([create_text(hit["id"]) for hit in hits]) @ new.encode_queries([query])[0]
    )
    mixed_hits = [
        hit | {"score": hit["score"] - hit["dense_score"] + score}
        for hit, score in zip(hits, mixed_scores, strict=True)
    ]
    assert checker.find_wrong_scores(query, {"model_version": versions[1], "hits": mixed_hits})


def test_p5_version_does_not_go_backward_at_a_site_that_missed_a_cutover(cluster, coordinator):
    late_names = cluster.list_names(site="site-02")
    gateways = list_gateways(cluster)
    with run_searches(gateways[:2]) as observations:
        cluster.kill(*late_names)
        version = publish_permutation(coordinator)
        wait_until(lambda: any(each.body.get("model_version") == version for each in observations))
        # A directory at the path of the weights keeps the late nodes from storing them.
        file_name = f"{list_digests(coordinator)[version]}.safetensors"
        obstacles = [
            get_data_directory(cluster, name) / "models" / file_name
            for name in cluster.list_names("node", "site-02")
        ]
        for path in obstacles:
            path.mkdir()
        # Only the other sites can now tell the late gateway and its nodes about the cutover.
        cluster.kill("coordinator-0")
        cluster.restart(*late_names)
        for _ in range(10):
            response = gateways[2].send(
                "POST", "/v1/search", "analyst", {"query": "wirea", "timeout_ms": 300}
            )
            assert response.status_code == 503 or response.json()["model_version"] == version
        assert gateways[2].send("GET", "/v1/status", "admin").json()["active_version"] in (None, version)
        for gateway in gateways[:2]:
            body = gateway.search("wirea", k=1000)
            assert body["model_version"] == version
            assert [entry["site"] for entry in body["missing_sites"]] == ["site-02"]
            assert all(hit["site"] != "site-02" for hit in body["hits"])
        # Gets and deletes need no weights.
        path = "/v1/documents/site-02-299"
        wait_until(lambda: gateways[2].send("GET", path, "analyst").status_code == 200)
        assert gateways[2].send("DELETE", path, "loader").status_code == 200
        with run_searches(gateways[2:]) as late_observations:
            for obstacle in obstacles:
                obstacle.rmdir()
            wait_until(lambda: any(each.body.get("missing_sites") == [] for each in late_observations))
            cluster.restart("coordinator-0")
            coordinator.wait_for_version(version, 120)
    assert gateways[2].send("GET", path, "analyst").status_code == 404
    assert find_version_regressions(observations + late_observations) == []
    assert {each.body.get("model_version", version) for each in late_observations} == {version}


def test_p6_versions_survive_the_loss_of_the_registry_and_of_one_disk_per_site(cluster, coordinator):
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    digests = list_digests(coordinator)
    cluster.wipe("coordinator-0", *(f"{site}-node-0" for site in SITES))
    cluster.start()
    assert list_digests(coordinator) == digests
    for version, sha256 in digests.items():
        assert hashlib.sha256(coordinator.download_weights(version)).hexdigest() == sha256
    assert publish_permutation(coordinator) > max(digests)


def test_p6_site_refuses_other_weights_under_a_known_version(cluster, coordinator):
    coordinator.wait_for_version(publish_permutation(coordinator), 120)
    digests, epoch = list_digests(coordinator), coordinator.get_status().epoch
    config = load_config(
        Path(cluster.get_process("coordinator-0").kit_directory, CONFIG_FILE), CoordinatorConfig
    )
    dimension = coordinator.list_models().models[0].dimension
    manifest = Manifest(model=ModelReference(1, digests[max(digests)], dimension), encoder={})
    signed = sign_message(load_pem_private_key(config.signing_key_file.read_bytes(), None), manifest)

    async def offer_manifest():
        network = create_network(cluster, "coordinator-0", CoordinatorConfig)
        for site in SITES:
            with pytest.raises(ConflictError, match="version=1"):
                await network.get_site(site).call_any(STORE_MODEL, StoreModelRequest(epoch, signed), 60)
        network.close()

    asyncio.run(offer_manifest())
    cluster.wipe("coordinator-0")
    cluster.start()
    assert list_digests(coordinator) == digests


def test_p7_rounds_end_and_count_each_site_once_across_crashes(cluster, coordinator):
    interrupted_round = coordinator.start_round()
    wait_until(lambda: (info := coordinator.get_round(interrupted_round)).phase or info.state != "running")
    cluster.restart("coordinator-0")
    infos = [coordinator.wait_for_round(interrupted_round, 120)]

    infos.append(coordinator.wait_for_round(coordinator.start_round(), 120))
    assert (infos[-1].state, sorted(infos[-1].contributors)) == ("committed", SITES)

    # Masks hide nothing among two contributors, so this round must fail and publish nothing.
    digests = list_digests(coordinator)
    cluster.kill(*cluster.list_names("node", "site-02"))
    infos.append(coordinator.wait_for_round(coordinator.start_round(), 120))
    assert (infos[-1].state, infos[-1].model_version) == ("failed", None)
    assert list_digests(coordinator) == digests

    assert len({info.round for info in infos}) == 3
    assert all(len(set(info.contributors)) == len(info.contributors) for info in infos)
    rounds = [model.round for model in coordinator.list_models().models if model.round is not None]
    assert len(set(rounds)) == len(rounds)


def test_p8_missing_sites_are_listed_and_too_many_refuse_the_query(cluster):
    gateway = Gateway(cluster)
    cluster.pause("site-01-node-0")
    for _ in range(20):
        body = gateway.search(create_text("coverage"), k=100)
        assert (body["missing_sites"], {hit["site"] for hit in body["hits"]}) == ([], set(SITES))

    cluster.pause(*cluster.list_names("node", "site-01"))
    body = wait_for_missing_sites(gateway, ["site-01"])
    assert {hit["site"] for hit in body["hits"]} == {"site-00", "site-02"}
    assert (body["coverage"]["covered_site_count"], body["coverage"]["site_count"]) == (2, 3)
    assert gateway.search("wirea", min_coverage=1, timeout_ms=500)["code"] == "insufficient_coverage"

    cluster.kill(*cluster.list_names("node", "site-02"))
    body = wait_for_missing_sites(gateway, ["site-01", "site-02"])
    assert body["code"] == "insufficient_coverage"
    assert "hits" not in body


def test_p8_site_whose_only_match_is_in_a_recovering_shard_is_listed(cluster):
    gateway, text = Gateway(cluster), create_text("only-match")
    put_texts(cluster, {"only-match": text}, "site-01")
    cluster.kill(*cluster.list_names("node", "site-01"))
    cluster.restart("site-01-node-0", "site-01-node-1")
    assert "hits" in wait_for_missing_sites(gateway, ["site-01"])
    cluster.restart("site-01-node-2")

    def search_once():
        body = gateway.search(text, exact=True, timeout_ms=2_000)
        is_listed = "site-01" in [each["site"] for each in body["missing_sites"]]
        assert is_listed or body["hits"][0]["id"] == "only-match"
        return not is_listed

    wait_until(search_once)


def test_p9_text_and_vectors_stay_at_their_site(cluster, coordinator, tmp_path):
    text = "zanzibar escrow consignment laundering"
    put_texts(cluster, {"confidential": text}, "site-01")
    put_training_pairs(cluster, {"confidential": text}, "site-01")
    version = coordinator.wait_for_round(coordinator.start_round(), 120).model_version
    sha256 = coordinator.wait_for_version(version, 120).sha256
    cluster.wait_until_healthy()
    hit = wait_until(lambda: Gateway(cluster).search("escrow zanzibar", min_coverage=1).get("hits"))[0]
    scores = {
        "score": hit["score"],
        "dense_score": hit["dense_score"],
        "matched_terms": ["escrow", "zanzibar"],
    }
    assert hit == {"site": "site-01", "id": "confidential", **scores, "metadata": {}}

    (tmp_path / "model").write_bytes(coordinator.download_weights(version))
    vector = load_encoder(tmp_path / "model").encode_documents([text])[0]
    for secret in (b"consignment", vector.astype(np.float16).tobytes()[:32]):
        holders = set()
        for process in cluster.state.processes:
            assert secret not in Path(process.log_file).read_bytes()
            if any(secret in content for content in read_files(Path(process.data_directory))):
                holders.add(process.site)
        assert holders == {"site-01"}

    async def request_content(name, config_type):
        network = create_network(cluster, name, config_type)
        for method, request in (
            (GET_DOCUMENT, GetRequest(0, "confidential")),
            (GET_VECTORS, VectorRequest(0, sha256, 0, embed=False, generation=0)),
            (SAMPLE_TEXTS, TextsRequest(0, 0, 10, 0)),
        ):
            with pytest.raises(PermissionDeniedError):
                await network.get_peer("site-01-node-0").call(method, request, 60)
        network.close()

    asyncio.run(request_content("site-00-node-0", NodeConfig))
    asyncio.run(request_content("site-00-gateway-0", GatewayConfig))
    asyncio.run(request_content("coordinator-0", CoordinatorConfig))


def test_p10_late_site_holds_at_most_two_indexes_while_it_catches_up_across_versions(cluster, coordinator):
    directories = [get_data_directory(cluster, name) / "indexes" for name in cluster.list_names("node")]
    late_nodes, gateway = cluster.list_names("node", "site-02"), Gateway(cluster)
    late_client = cluster.create_client("site-02")
    index_counts = set()

    def count_indexes():
        index_counts.update(len(list(directory.iterdir())) for directory in directories)

    with repeat_in_background(count_indexes, interval_s=0.005), run_searches([gateway]) as observations:
        cluster.kill(*late_nodes)
        for _ in range(2):
            version = publish_permutation(coordinator)
            wait_until(lambda: any("site-02" in each for each in coordinator.get_status().blockers))
            coordinator.wait_for_version(version, 120)
        assert wait_for_missing_sites(gateway, ["site-02"])["model_version"] == version
        cluster.restart(*late_nodes)
        body = wait_for_missing_sites(gateway, [])
        wait_for_observations(observations)

    assert (body["model_version"], {hit["site"] for hit in body["hits"]}) == (version, set(SITES))
    assert late_client.get_status().index_versions == [version]
    assert max(index_counts) == 2
    ScoreChecker(cluster).check_observations(observations)
