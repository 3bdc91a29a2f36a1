"""Builds that fail a load."""

import asyncio

import httpx
import pytest

import tenbridge
from tenbridge.client.pacing import INITIAL_COST_LIMIT
from tenbridge.errors import UnavailableError


@pytest.mark.xfail(reason="a failed batch cannot be split safely", raises=UnavailableError, strict=True)
def test_load_survives_the_activation_of_a_slow_model_at_a_late_site(monkeypatch):
    request_sizes = []

    async def answer_request(request):
        request_sizes.append(len(body := await request.aread()))
        if len(request_sizes) > 2 and len(body) > 2 * INITIAL_COST_LIMIT:
            return httpx.Response(503, json={"code": "unavailable", "detail": "the put has timed out"})
        return httpx.Response(200, json={"acknowledged": len(body.splitlines()), "errors": []})

    async def load_documents():
        async with tenbridge.AsyncClient("https://127.0.0.1:1", "t", write_retry_timeout_s=0.1) as client:
            documents = ({"id": str(index), "text": "cash deposit " * 100} for index in range(1_500))
            return await client.put_documents(documents, batch_size=500)

    transport = httpx.MockTransport(answer_request)
    monkeypatch.setattr("tenbridge.client.drivers.AsyncConnectionPool", lambda _: transport)
    assert asyncio.run(load_documents()).acknowledged == 1_500
