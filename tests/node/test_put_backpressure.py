import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.errors import OverloadedError
from tenbridge.node.documents import service as document_service
from tenbridge.protocol.documents import Document


def test_puts_wait_for_the_term_index_up_to_a_size_limit(monkeypatch):
    monkeypatch.setattr(document_service, "MAX_WAITING_CHARACTERS", 150)
    service = document_service.DocumentService(Mock(), Mock(), Mock(), Mock(), Mock(), Mock())
    is_falling_behind = Mock(return_value=True)
    replica = Mock(terms=SimpleNamespace(is_falling_behind=is_falling_behind))

    async def start_waiting():
        task = asyncio.create_task(service.wait_for_term_index(replica, [Document("a", "x" * 100)]))
        await asyncio.sleep(3 * document_service.BACKPRESSURE_DELAY_S)
        return task

    async def run_puts():
        first, second, third = [await start_waiting() for _ in range(3)]
        with pytest.raises(OverloadedError):
            await third
        second.cancel()
        await asyncio.sleep(0)
        fourth = await start_waiting()
        assert not first.done() and not fourth.done()
        is_falling_behind.return_value = False
        await asyncio.wait_for(asyncio.gather(first, fourth), 10)

    asyncio.run(run_puts())
