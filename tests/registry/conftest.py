"""A real three-member etcd cluster with mutual TLS."""

import asyncio
import shutil
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from tenbridge.cluster.ports import PortReservation
from tenbridge.config import EtcdConfig
from tenbridge.registry.etcd import EtcdRegistry
from tests.registry.etcd import require_etcd
from tests.support.waiting import wait_until
from tests.web.certificates import write_certificates

MEMBER_COUNT = 3


async def is_serving(config):
    registry = EtcdRegistry(config)
    try:
        return await registry.read_prefix("absent") == {}
    finally:
        await registry.close()


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    require_etcd()
    directory = tmp_path_factory.mktemp("etcd")
    files = write_certificates(directory)
    with ExitStack() as resources:
        ports = resources.enter_context(PortReservation()).allocate_ports(2 * MEMBER_COUNT)
        urls = [f"https://127.0.0.1:{port}" for port in ports]
        client_urls, peer_urls = urls[:MEMBER_COUNT], urls[MEMBER_COUNT:]
        processes = []
        for index in range(MEMBER_COUNT):
            options = {
                "name": index,
                "data-dir": directory / str(index),
                "listen-client-urls": client_urls[index],
                "advertise-client-urls": client_urls[index],
                "listen-peer-urls": peer_urls[index],
                "initial-advertise-peer-urls": peer_urls[index],
                "initial-cluster": ",".join(f"{name}={url}" for name, url in enumerate(peer_urls)),
            }
            for prefix in ("", "peer-"):
                options[f"{prefix}client-cert-auth"] = "true"
                options[f"{prefix}trusted-ca-file"] = files.ca_file
                options[f"{prefix}cert-file"] = files.certificate_file
                options[f"{prefix}key-file"] = files.key_file
            command = ["etcd", *(f"--{name}={value}" for name, value in options.items())]
            log_file = resources.enter_context((directory / f"{index}.log").open("wb"))
            processes.append(resources.enter_context(subprocess.Popen(command, stderr=log_file)))
            resources.callback(processes[-1].kill)
        config = EtcdConfig(urls=tuple(client_urls), **vars(files))
        wait_until(lambda: asyncio.run(is_serving(config)))
        yield SimpleNamespace(config=config, processes=processes, directory=directory)
    shutil.rmtree(directory)
