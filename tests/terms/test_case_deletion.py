import ssl

import httpx
import pytest

from tenbridge.errors import NotFoundError


def list_existing(client, ids):
    existing = []
    for document_id in ids:
        try:
            existing.append(client.get_document(document_id).id)
        except NotFoundError:
            continue
    return existing


def post_deletion(cluster, body, key):
    state = cluster.state
    site = state.get_site("site-00")
    headers = {"Authorization": f"Bearer {site.tokens['loader']}", "Idempotency-Key": key}
    context = ssl.create_default_context(cafile=state.ca_file)
    return httpx.post(
        f"{site.gateway_urls[0]}/v1/deletions", json=body, headers=headers, verify=context, timeout=60
    )


def test_deleting_a_case_removes_all_its_chunks_except_the_listed_ones(cluster):
    loader = cluster.create_client(role="loader")
    count_before = loader.get_status().document_count
    documents = [
        {"id": f"long/{index}", "text": "chunk", "metadata": {"case_id": "long"}} for index in range(700)
    ]
    others = {
        "number": 81,
        "string": "81",
        "padded": "081",
        "float": 81.5,
        "list": ["long"],
        "prefix": "longer",
    }
    documents += [
        {"id": name, "text": "chunk", "metadata": {"case_id": value}} for name, value in others.items()
    ]
    loader.put_documents(documents)
    loader.put_document("long/5", "moved to another case", {"case_id": "other"})

    assert loader.delete_cases(["long", "81", "unknown"], except_ids=["long/0", "long/1"]).acknowledged == 3

    kept_ids = ["long/0", "long/1", "long/5", "padded", "float", "list", "prefix"]
    assert list_existing(loader, [*kept_ids, "long/2", "long/699", "number", "string"]) == kept_ids
    cluster.wait_until(lambda: loader.get_status().document_count == count_before + len(kept_ids))


def test_a_repeated_case_deletion_spares_later_documents(cluster):
    loader = cluster.create_client(role="loader")
    loader.put_document("repeat/0", "old", {"case_id": "repeat"})
    assert post_deletion(cluster, {"case_ids": ["repeat"]}, "first").status_code == 200
    loader.put_document("repeat/1", "new", {"case_id": "repeat"})
    assert post_deletion(cluster, {"case_ids": ["repeat"]}, "first").status_code == 200
    assert list_existing(loader, ["repeat/0", "repeat/1"]) == ["repeat/1"]


@pytest.mark.parametrize("body", [{}, {"ids": ["a"], "except_ids": ["a"]}, {"case_ids": [""]}])
def test_an_ambiguous_deletion_is_refused(cluster, body):
    assert post_deletion(cluster, body, "refused").status_code == 400
