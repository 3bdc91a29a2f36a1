import asyncio
import os

import pytest

from tenbridge.node.search.local import MAX_READING_THREADS, LocalSearcher
from tenbridge.protocol.search import CostClass, QueryBatch, SearchCounters, SearchOptions, Selection


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize("selection", [Selection(phrases=((2, 3),)), Selection(group_by_case=True)])
def test_only_searches_that_read_documents_have_few_threads(monkeypatch, exact, selection):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))

    async def count_threads(selection):
        batch = QueryBatch(1, "digest", b"", (10,), SearchOptions(exact, selection))
        return LocalSearcher(None, SearchCounters(), None).select_executor(batch).thread_count

    assert asyncio.run(count_threads(selection)) == MAX_READING_THREADS
    assert asyncio.run(count_threads(Selection(phrases=((2,),)))) > MAX_READING_THREADS


def test_short_and_long_searches_have_few_python_threads_on_many_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))

    async def count_threads():
        searcher = LocalSearcher(None, SearchCounters(), None)
        executors = [
            searcher.row_executor,
            searcher.executors[CostClass.SHORT],
            searcher.executors[CostClass.LONG],
        ]
        return [each.thread_count for each in executors], searcher.pool.idle_thread_count

    assert asyncio.run(count_threads()) == ([2, 4, 4], 16)
