"""A mock name server answers for names under `.test`. Every connection goes to loopback."""

import asyncio
import socket
import subprocess
import sys
import threading
from collections import Counter
from socket import getaddrinfo as get_address_info
from unittest.mock import Mock

import aiohttp
import pytest
import uvloop
from aiohttp import web

from tenbridge import resolver
from tenbridge.resolver import ResolvingLoop, open_connection, resolve_addresses

SLOW_NAME_COUNT = 40


class NameServer:
    """`answers` maps a name to its addresses or an error number. A name in `slow_names` awaits `release`."""

    def __init__(self):
        self.answers, self.slow_names, self.lookup_counts = {}, set(), Counter()
        self.release = threading.Event()

    def resolve_name(self, host, port, *_):
        if not host.endswith(".test"):
            return get_address_info(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
        self.lookup_counts[host] += 1
        if host in self.slow_names:
            self.release.wait()
        answer = self.answers.get(host, socket.EAI_AGAIN)
        if isinstance(answer, int):
            raise socket.gaierror(answer, "lookup failed")
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (address, port)) for address in answer]


@pytest.fixture
def name_server(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.resolve_name)
    monkeypatch.setattr(resolver, "_queries", {})
    monkeypatch.setattr(resolver, "MAX_REFRESH_WAIT_S", 0.2)
    yield server
    server.release.set()


async def resolve_first_address(host):
    return (await resolve_addresses(host, 1))[0][4][0]


def test_retries_of_slow_names_delay_no_other_connection(name_server):
    name_server.slow_names = {f"slow-{index}.test" for index in range(SLOW_NAME_COUNT)}
    # Nothing listens on the first address.
    name_server.answers["healthy.test"] = ["127.0.0.2", "127.0.0.1"]

    async def answer_request(_):
        return web.Response(text="keys")

    async def run_scenario():
        loop = asyncio.get_running_loop()
        server = await loop.create_server(web.Server(answer_request), "127.0.0.1", 0)
        port = server.sockets[0].getsockname()[1]
        for _ in range(3):
            attempts = [
                asyncio.wait_for(open_connection(asyncio.Protocol, name, port), 0.05)
                for name in name_server.slow_names
            ]
            errors = await asyncio.gather(*attempts, return_exceptions=True)
            assert {type(error) for error in errors} == {TimeoutError}
        async with asyncio.timeout(30), aiohttp.ClientSession() as session:
            await open_connection(asyncio.Protocol, "healthy.test", port)
            assert await (await session.get(f"http://healthy.test:{port}/")).text() == "keys"
        server.close()

    uvloop.run(run_scenario(), loop_factory=ResolvingLoop)
    assert max(name_server.lookup_counts[name] for name in name_server.slow_names) == 1


def test_last_addresses_outlast_an_outage_but_not_an_answer(name_server):
    async def run_scenario():
        addresses = []
        for answer in (["127.0.0.1"], socket.EAI_AGAIN, ["127.0.0.2"]):
            name_server.answers["bank.test"] = answer
            addresses.append(await resolve_first_address("bank.test"))
        assert addresses == ["127.0.0.1", "127.0.0.1", "127.0.0.2"]
        for error_number in (socket.EAI_NONAME, socket.EAI_AGAIN):
            name_server.answers["bank.test"] = error_number
            with pytest.raises(socket.gaierror):
                await resolve_first_address("bank.test")

    asyncio.run(run_scenario())


def test_lookup_that_outlasts_its_caller_serves_the_next_attempt(name_server):
    name_server.answers["bank.test"] = ["127.0.0.1"]
    name_server.slow_names = {"bank.test"}

    async def run_scenario():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(resolve_first_address("bank.test"), 0.05)
        name_server.release.set()
        assert await resolve_first_address("bank.test") == "127.0.0.1"
        name_server.release.clear()
        assert await asyncio.wait_for(resolve_first_address("bank.test"), 30) == "127.0.0.1"

    asyncio.run(run_scenario())


def test_name_that_cannot_be_encoded_is_an_os_error():
    """The encoding fails before any lookup. Another exception would end a peer's reconnection task."""
    with pytest.raises(socket.gaierror, match="invalid host name"):
        asyncio.run(resolve_first_address("a..test"))


def test_failed_thread_start_does_not_block_the_name(name_server, monkeypatch):
    name_server.answers["bank.test"] = ["127.0.0.1"]

    async def run_scenario():
        with monkeypatch.context() as patch, pytest.raises(socket.gaierror):
            patch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start new thread")))
            await resolve_first_address("bank.test")
        assert await asyncio.wait_for(resolve_first_address("bank.test"), 30) == "127.0.0.1"

    asyncio.run(run_scenario())


def test_service_runs_in_the_resolving_loop():
    """A separate interpreter runs it, because a service changes the settings of its process."""
    program = """
import asyncio
from tenbridge.service import run_service

async def print_loop_type(_):
    print(type(asyncio.get_running_loop()).__name__)

run_service("node", print_loop_type)
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True).split() == ["ResolvingLoop"]
