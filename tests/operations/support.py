"""An operator's actions on a local cluster, and a load that counts every refusal as a failure."""

import os
import signal
import ssl
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import httpx
from prometheus_client.parser import text_string_to_metric_families

from tenbridge.cluster.organisation import OrganisationDirectory
from tenbridge.cluster.provisioning import assemble_consortium
from tenbridge.config import OPERATOR, Consortium, encode_config, load_config
from tenbridge.files import write_atomically
from tests.support import wait_until
from tests.support.commands import run_command

SETTINGS = {"encoder_buckets": 4096, "min_coverage": 1}


def open_organisation(cluster, name):
    return OrganisationDirectory(cluster.directory / "organisations" / name)


def run_provision_command(cluster, organisation, *arguments, **options):
    directory = open_organisation(cluster, organisation).path
    return run_command("provision", *arguments, "--directory", directory, **options)


def load_consortium_file(cluster):
    return load_config(Path(cluster.state.consortium_file), Consortium)


def replace_consortium_file(cluster, consortium):
    write_atomically(Path(cluster.state.consortium_file), encode_config(consortium))


def publish_entries(cluster, site_names=None):
    """Assemble the organisations' current entries. No process sees the file before it reloads."""
    operator, *sites = (
        open_organisation(cluster, name).load_entry()
        for name in (OPERATOR, *(site_names or cluster.site_names))
    )
    consortium = assemble_consortium(operator, sites, load_consortium_file(cluster).settings)
    replace_consortium_file(cluster, consortium)
    return consortium


def reload_processes(cluster, names, expected_message="reload complete"):
    """Send SIGHUP to all of `names` at once, and wait until each has logged `expected_message`."""
    old_counts = {name: cluster.read_log(name).count(expected_message) for name in names}
    for name in names:
        os.kill(cluster.get_process(name).pid, signal.SIGHUP)
    wait_until(
        lambda: all(cluster.read_log(name).count(expected_message) > old_counts[name] for name in names),
        timeout_s=30,
        description=f"{expected_message!r} in the logs of {names}",
    )


def create_http_client(ca_file, token=""):
    context = ssl.create_default_context(cafile=ca_file)
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    return httpx.Client(verify=context, headers=headers, timeout=30, trust_env=False)


def scrape_samples(ca_file, url):
    with create_http_client(ca_file) as http:
        text = http.get(f"{url}/metrics").raise_for_status().text
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def read_gateway_metric(cluster, name, site="site-00", ca_file=None):
    state = cluster.state
    samples = scrape_samples(ca_file or state.ca_file, state.get_site(site).gateway_urls[0])
    return [sample for sample in samples if sample.name == name]


def train_model(cluster, loaders):
    """Give each loader's site training pairs, and return the round, which must commit."""
    for loader in loaders:
        loader.put_document("training-case", "cash deposits below the reporting limit")
        loader.put_training_pairs([{"query": "structuring", "document_id": "training-case"}])
    coordinator = cluster.create_coordinator_client()
    result = coordinator.wait_for_round(coordinator.start_round())
    assert result.state == "committed", result.failure_reason
    return result


class Load:
    """Searches at every gateway of `sites`, and writes at each of them. No HTTP error is retried.

    With `allows_failover`, a request whose connection fails is sent to the site's next gateway.
    """

    def __init__(self, cluster, sites, allows_failover):
        self.counts = Counter()
        self.failures = []
        self.written_ids = {site: [] for site in sites}
        self.site_counts = set()
        self.versions = set()
        self.max_latency_s = Counter()
        self.stop_requested = threading.Event()
        self._state = cluster.state
        self._allows_failover = allows_failover

    def send_searches(self, site, first_gateway):
        with self._connect(site, "analyst") as http:
            while not self.stop_requested.wait(0.01):
                min_version = max(self.versions.copy(), default=0)
                body = {"query": "forged invoice", "timeout_ms": 20_000}
                if response := self._send_request(http, site, first_gateway, "POST", "/v1/search", body):
                    if response["missing_sites"] or response["model_version"] < min_version:
                        self.failures.append(f"{site} after version {min_version}: {response}")
                    self.versions.add(response["model_version"])
                    self.site_counts.add(response["coverage"]["site_count"])

    def send_writes(self, site):
        with self._connect(site, "loader") as http:
            for index in count():
                if self.stop_requested.wait(0.02):
                    return
                document_id = f"load-{time.time_ns()}"
                path = f"/v1/documents/{document_id}"
                if self._send_request(http, site, index, "PUT", path, {"text": f"forged invoice {index}"}):
                    if index % 20:
                        self.written_ids[site].append(document_id)
                    else:
                        self._send_request(http, site, index, "DELETE", path, None)

    def _connect(self, site, role):
        return create_http_client(self._state.ca_file, self._state.get_site(site).tokens[role])

    def _send_request(self, http, site, first_gateway, method, path, body):
        urls = self._state.get_site(site).gateway_urls
        start_time = time.monotonic()
        for offset in range(len(urls) if self._allows_failover else 1):
            try:
                response = http.request(method, urls[(first_gateway + offset) % len(urls)] + path, json=body)
            except httpx.TransportError as error:
                self.counts[type(error).__name__] += 1
                continue
            self.max_latency_s[method] = max(self.max_latency_s[method], time.monotonic() - start_time)
            if response.is_success:
                self.counts[method] += 1
                return response.json()
            self.failures.append(f"{method} {path} at {site}: {response.text}")
            return None
        self.failures.append(f"{method} {path}: no gateway of {site} answered")
        return None


@contextmanager
def run_load(cluster, sites, allows_failover=False):
    """Fail unless every request succeeded with full coverage, and no model version went backward."""
    load = Load(cluster, sites, allows_failover)
    with ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(load.send_writes, site) for site in sites]
        for site in sites:
            gateway_indexes = range(len(cluster.state.get_site(site).gateway_urls))
            futures += [executor.submit(load.send_searches, site, index) for index in gateway_indexes]
        try:
            wait_until(lambda: load.failures or (load.counts["POST"] and load.counts["PUT"]))
            yield load
            search_count = load.counts["POST"]
            wait_until(lambda: load.failures or load.counts["POST"] > search_count + 20)
        finally:
            load.stop_requested.set()
    for future in futures:
        future.result()
    print(f"counts={dict(load.counts)} max_latency_s={dict(load.max_latency_s)}")
    assert load.failures == []
