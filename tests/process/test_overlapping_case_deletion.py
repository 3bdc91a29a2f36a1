"""A put that overlaps a case deletion takes effect either before it or after it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle

import pytest

from tenbridge.errors import ConflictError
from tests.process.support import repeat_in_background
from tests.support import wait_until
from tests.support.documents import read_texts


@pytest.mark.parametrize("put_case_ids", [["first"], ["second", "first"]])
def test_conditional_put_does_not_survive_a_case_deletion(start_cluster, put_case_ids):
    cluster = start_cluster(
        settings={"encoder_buckets": 4096}, sites=1, shards=1, replicas=1, nodes_per_site=1
    )
    loader, editor = (cluster.create_client(role="loader") for _ in range(2))
    ids, case_ids = [f"document-{index}" for index in range(5_000)], cycle(put_case_ids)

    def edit_document():
        metadata = {"case_id": next(case_ids)}
        with suppress(ConflictError):
            editor.put_documents([{"id": ids[-1], "text": "edited", "metadata": metadata, "if_exists": True}])

    for _ in range(3):
        loader.put_documents({"id": each, "text": "text", "metadata": {"case_id": "first"}} for each in ids)
        edit_document()
        assert read_texts(loader, ids[-1]) == ["edited"]
        with repeat_in_background(edit_document):
            loader.delete_cases(["first", "second"])
        assert read_texts(loader, ids[-1]) == [None]


def test_put_after_the_visible_effect_of_a_case_deletion_stays(start_cluster):
    cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1)
    loader, editor = (cluster.create_client(role="loader") for _ in range(2))
    editor.put_document("report", "first", {"case_id": "81"})
    cluster.kill(next(node.name for node in loader.get_status().nodes if not node.replicas[0].is_leader))
    with ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(loader.delete_cases, ["81"])
        wait_until(lambda: read_texts(editor, "report") == [None])
        editor.put_document("report", "second", {"case_id": "81"})
        deletion.result()
    assert read_texts(editor, "report") == ["second"]
