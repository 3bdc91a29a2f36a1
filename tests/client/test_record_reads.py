"""One read returns the chunks of a record from one of its versions."""

import json

import pytest

from tenbridge.errors import UnavailableError
from tests.records.support import list_chunk_ids

IDS = list_chunk_ids("a", 4)


def start_site(start_server, get_version):
    """Each response has two documents at most. `get_version` maps a request's number to a version."""

    def create_reply():
        server.replies.append(create_reply)
        ids, version = json.loads(server.requests[-1].body)["ids"], get_version(len(server.requests))
        fields = {"text": f"version {version}", "metadata": {}, "private": False, "revision": version}
        documents = [{"id": each, "is_chunk": each != "a", "source": None, **fields} for each in ids[:2]]
        return 200, {"documents": documents if version else [], "unread_ids": ids[2:] if version else []}

    server = start_server(create_reply)
    return server


@pytest.mark.parametrize(("new_version", "expected_texts"), [(2, ["version 2"] * 4), (None, [])])
def test_record_that_changes_between_responses_is_read_again(
    start_server, create_client, new_version, expected_texts
):
    server = start_site(start_server, lambda number: 1 if number == 1 else new_version)
    assert [each.text for each in create_client(server).read_documents(IDS)] == expected_texts


def test_record_that_always_changes_is_not_returned(start_server, create_client):
    with pytest.raises(UnavailableError, match="id='a' was written"):
        create_client(start_site(start_server, lambda number: number)).read_documents(IDS)
