"""Calls to a test cluster's processes, with the certificates that its own provisioning issued."""

import contextlib
import importlib
import pkgutil
import ssl
from pathlib import Path

import httpx

import tenbridge.protocol
from tenbridge.config import Consortium, CoordinatorConfig, GatewayConfig, NodeConfig, load_config
from tenbridge.protocol.method import Method
from tenbridge.transport.network import Network

CONFIG_TYPES = {"node": NodeConfig, "gateway": GatewayConfig, "coordinator": CoordinatorConfig}


def get_config_path(cluster, name):
    return Path(cluster.get_process(name).kit_directory) / "config.toml"


def open_network(cluster, name):
    """Return a context manager of a client with the identity of the process `name`."""
    config = load_config(get_config_path(cluster, name), CONFIG_TYPES[cluster.get_process(name).role])
    return contextlib.closing(Network(config, load_config(config.consortium_file, Consortium)))


def open_http_client(cluster):
    context = ssl.create_default_context(cafile=cluster.state.ca_file)
    return httpx.Client(verify=context, timeout=60, trust_env=False)


def list_methods():
    """Return every remote method of the protocol, by name."""
    modules = [
        importlib.import_module(f"tenbridge.protocol.{module.name}")
        for module in pkgutil.iter_modules(tenbridge.protocol.__path__)
    ]
    return {
        each.name: each for module in modules for each in vars(module).values() if isinstance(each, Method)
    }
