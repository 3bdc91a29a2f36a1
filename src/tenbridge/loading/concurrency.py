"""Runs the requests of several batches at once."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.pool import AsyncResult, ThreadPool
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


def map_concurrently(
    function: Callable[[T], R], items: Iterable[T], concurrency: int
) -> Iterator[tuple[T, R]]:
    """Yield each item with its result, in order. `items` is read lazily, in the caller's thread."""
    in_flight: deque[tuple[T, AsyncResult[R]]] = deque()
    # Unlike an executor, this pool does not delay Ctrl-C until the requests in flight have ended.
    with ThreadPool(concurrency) as pool:
        for item in items:
            while in_flight and (len(in_flight) == concurrency or in_flight[0][1].ready()):
                oldest_item, result = in_flight.popleft()
                yield oldest_item, result.get()
            in_flight.append((item, pool.apply_async(function, [item])))
        for item, result in in_flight:
            yield item, result.get()
