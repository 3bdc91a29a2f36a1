"""A put with `if_exists` either precedes a case deletion or fails, so its document never survives."""

from contextlib import suppress
from itertools import cycle

import pytest

from tenbridge.errors import ConflictError
from tests.process.support import repeat_in_background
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
