"""Splits the requests that a proxy refuses for their size. No body of the SDK exceeds a gateway's limit."""

from collections.abc import Callable
from typing import TypeVar

from tenbridge.client.responses import is_body_too_large as is_body_too_large
from tenbridge.client.session import Operation
from tenbridge.errors import TenbridgeError

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


def send_in_parts(
    items: list[ItemT], send_items: Callable[[list[ItemT]], Operation[ResultT]]
) -> Operation[list[ResultT]]:
    """Return the result of each request, in order. After a 413, each half of its items is sent alone."""
    try:
        return [(yield from send_items(items))]
    except TenbridgeError as error:
        if len(items) == 1 or not is_body_too_large(error):
            raise
    first_results = yield from send_in_parts(items[: len(items) // 2], send_items)
    return first_results + (yield from send_in_parts(items[len(items) // 2 :], send_items))
