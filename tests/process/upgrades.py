"""Moves the processes of two banks between releases, under searches and writes."""

import subprocess
import sys
import time
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import msgspec
import pytest

from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.rolling_restart import restart_site
from tests.process.support import SEARCH_TIMEOUT_MS, Observation, create_text, repeat_in_background
from tests.support import wait_until

SITES = ["site-00", "site-01"]


@contextmanager
def select_release(python_path):
    """Processes that start within this context run that release. None selects the installed one."""
    with pytest.MonkeyPatch.context() as environment:
        if python_path is not None:
            environment.setenv("PYTHONPATH", python_path)
        yield


def restart_process(cluster, name, python_path):
    cluster.terminate(name)
    with select_release(python_path):
        cluster.restart(name)


def install_release(cluster, site_name, python_path, indexes=slice(None)):
    """Run the product's rolling restart over the nodes and gateways at `indexes`."""
    site = next(each for each in Launcher(cluster.directory).load_layout().sites if each.name == site_name)
    site = msgspec.structs.replace(site, nodes=site.nodes[indexes], gateways=site.gateways[indexes])
    token, ca_file = cluster.state.get_site(site_name).tokens["admin"], Path(cluster.state.ca_file)
    list(
        restart_site(site, token, ca_file, lambda each: restart_process(cluster, each.name, python_path), 120)
    )


@contextmanager
def run_load(cluster):
    """Yield the searches and the acknowledged ids. A search is repeated only if its gateway is gone."""
    observations, ids_by_site, numbers = [], {site: [] for site in SITES}, count()

    def create_steps(site):
        analyst = cluster.create_client(site, read_retry_timeout_s=0)
        loader = cluster.create_client(site, "loader")

        def search_all_sites():
            query, start_time = create_text(next(numbers)), time.monotonic()
            body = msgspec.to_builtins(analyst.search(query, timeout_ms=SEARCH_TIMEOUT_MS))
            assert body["missing_sites"] == []
            observations.append(Observation(start_time, time.monotonic(), query, body))

        def put_document():
            loader.put_document(document_id := f"new-{next(numbers)}", create_text(document_id))
            ids_by_site[site].append(document_id)

        return search_all_sites, put_document

    with repeat_in_background(*(step for site in SITES for step in create_steps(site)), interval_s=0.1):
        yield observations, ids_by_site


def wait_for_searches(observations, version):
    wait_until(lambda: observations and observations[-1].body["model_version"] >= version)


def wait_for_blockers(client, *names):
    wait_until(lambda: tuple(each.split()[0] for each in client.get_upgrade_status().blockers) == names)


def finalize_upgrade(client):
    wait_for_blockers(client)
    return client.finalize_upgrade().feature_level


def start_old_release(cluster, name):
    """Return the output of the process, which must exit by itself."""
    process = cluster.get_process(name)
    command = [sys.executable, "-m", f"tenbridge.{process.role}", f"{process.kit_directory}/config.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode != 0
    return result.stdout + result.stderr
