"""A write that a backup holds is not applied again after a restore into another shard count."""

import pytest

from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.write_keys import list_overlapping_shards
from tests.backup.test_running_restore import IDS, SETTINGS, SINGLE_NODE, create_clients, put_all, read_state
from tests.process.support import Gateway


@pytest.mark.parametrize("former_count", [1, 2, 3, 7, 16])
@pytest.mark.parametrize("shard_count", [1, 2, 3, 7, 16])
def test_overlapping_shards_are_those_of_the_former_ids(former_count, shard_count):
    ids = [f"id-{index}" for index in range(5_000)]
    assert {(compute_shard(each, former_count), compute_shard(each, shard_count)) for each in ids} == {
        (former_shard, shard)
        for former_shard in range(former_count)
        for shard in list_overlapping_shards(former_shard, former_count, shard_count)
    }


def test_retry_undoes_no_write_after_restores_into_other_shard_counts(start_cluster, tmp_path):
    deleted_ids, saved_ids = IDS[:20], IDS[20:]
    writes = [("PUT", f"/v1/documents/{each}", {"text": "revived"}) for each in deleted_ids]
    writes += [("DELETE", f"/v1/documents/{each}", None) for each in saved_ids]
    writes += [("POST", "/v1/deletions", body) for body in ({"ids": saved_ids}, {"case_ids": ["case"]})]

    def send_writes(cluster, key):
        gateway = Gateway(cluster)
        return {gateway.send(method, path, "loader", body, key).status_code for method, path, body in writes}

    cluster = start_cluster(settings=SETTINGS, shards=2, **SINGLE_NODE)
    admin, loader = create_clients(cluster)
    # Each key is first repeated after a different restore.
    assert send_writes(cluster, "3") == send_writes(cluster, "1") == {200}
    loader.delete_documents(deleted_ids)
    put_all(loader, saved_ids, "saved", metadata={"case_id": "case"})
    for shard_count in (3, 1):
        admin.create_backup(path := tmp_path / f"{shard_count}.backup")
        cluster.stop()
        cluster = start_cluster(settings=SETTINGS, shards=shard_count, **SINGLE_NODE)
        admin, loader = create_clients(cluster)
        admin.restore_backup(path)
        admin.change_policy(reopen=True)
        assert send_writes(cluster, str(shard_count)) == {409}
        assert read_state(loader, IDS) == dict.fromkeys(saved_ids, ("saved", False))
    writes[-2:] = []
    assert send_writes(cluster, "new") == {200}
    assert read_state(loader, IDS) == dict.fromkeys(deleted_ids, ("revived", False))
