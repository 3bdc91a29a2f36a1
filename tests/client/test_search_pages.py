import json

import pytest

from tenbridge.errors import LimitExceededError
from tests.client.test_clients import create_search_reply


def create_limit_reply(**fields):
    return 400, {"code": "limit_exceeded", "detail": "too large", **fields}


def test_pages_follow_the_cursor_and_shrink_to_the_size_limit(start_server, create_client):
    status, last_page = create_search_reply(1)
    first_reply = status, last_page | {"next_cursor": "next"}
    server = start_server(first_reply, create_limit_reply(max_response_bytes=1), (status, last_page))
    pages = create_client(server).search_pages("q", 8, names=iter(["A B"]))
    assert [page.next_cursor for page in pages] == ["next", None]
    bodies = [json.loads(request.body) for request in server.requests]
    assert [(each["k"], each.get("cursor"), each["names"]) for each in bodies] == [
        (8, None, ["A B"]),
        (8, "next", ["A B"]),
        (4, "next", ["A B"]),
    ]


@pytest.mark.parametrize(("k", "fields"), [(8, {}), (1, {"max_response_bytes": 1})])
def test_a_limit_that_no_smaller_page_avoids_is_raised(start_server, create_client, k, fields):
    with pytest.raises(LimitExceededError):
        create_client(start_server(create_limit_reply(**fields))).search_pages("q", k)
