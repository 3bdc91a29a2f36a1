"""What the registry causes in etcd's log, and how it treats a reply that is not etcd's."""

import asyncio
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from tenbridge.config import EtcdConfig
from tenbridge.errors import UnavailableError
from tenbridge.registry.etcd import EtcdRegistry
from tests.registry.conftest import is_serving
from tests.web.certificates import write_certificates


def test_request_causes_no_warning_in_etcd(etcd_cluster):
    assert asyncio.run(is_serving(etcd_cluster.config))
    assert not [each for each in etcd_cluster.directory.glob("*.log") if "common name" in each.read_text()]


def test_malformed_reply_counts_as_an_outage(tmp_path):
    async def send_reply(_):
        return web.Response(text='{"header":', content_type="application/json")

    async def read_registry():
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(files.certificate_file, files.key_file)
        application = web.Application()
        application.router.add_post("/v3/kv/range", send_reply)
        await (server := TestServer(application)).start_server(ssl=context)
        registry = EtcdRegistry(EtcdConfig(urls=(str(server.make_url("")),), **vars(files)))
        try:
            await registry.read_prefix("")
        finally:
            await registry.close()
            await server.close()

    files = write_certificates(tmp_path)
    with pytest.raises(UnavailableError, match="JSONDecodeError"):
        asyncio.run(read_registry())
