"""Times a list of stored IBANs and absent phrases of common words, through a local cluster of three sites.

python -m benchmarks.bulk_searches DIRECTORY [--documents 400000] [--ibans 20000]

One site holds case notes with one IBAN each. A second run in DIRECTORY reuses them.
"""

import argparse
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.api import wait_until
from benchmarks.case_notes import CaseNotes
from tenbridge import Client, CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import load_cluster_state
from tenbridge.errors import TenbridgeError

SMALL_SITE_DOCUMENTS = 5_000
CHUNK_DOCUMENTS = 5_000
# Every word is in a quarter to all of the notes. Only the last phrase occurs.
PHRASES = ("was the customer", "account alert", "of and", "funds went")


def create_iban(index: int) -> str:
    digits = f"{(index + 1) * 6_364_136_223_846_793_005 % 10**18:018d}"
    return f"DE{98 - int(digits + '131400') % 97:02d}{digits}"


def generate_documents(site: int, count: int) -> Iterator[dict[str, str]]:
    corpus = CaseNotes(1)
    for start in range(0, count, CHUNK_DOCUMENTS):
        indices = np.arange(start, min(start + CHUNK_DOCUMENTS, count))
        for index, text in zip(indices.tolist(), corpus.generate_texts(site, indices), strict=True):
            yield {
                "id": str(index),
                "text": f"{text} Funds went to IBAN {create_iban(index + 10**9 * site)}.",
            }


def open_client(directory: Path, site: int, role: str) -> Client:
    state = load_cluster_state(directory)
    return Client(state.sites[site].gateway_urls, state.sites[site].tokens[role], state.ca_file)


def load_sites(directory: Path, document_count: int) -> None:
    for site, count in enumerate([document_count, SMALL_SITE_DOCUMENTS, SMALL_SITE_DOCUMENTS]):
        with open_client(directory, site, "loader") as client:
            client.put_documents(generate_documents(site, count))
    state = load_cluster_state(directory)
    with CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file) as coordinator:
        coordinator.wait_for_round(coordinator.start_round(), 900)
        coordinator.wait_for_version(max(model.version for model in coordinator.list_models().models), 900)


def time_phrases(client: Client) -> None:
    for phrase in PHRASES:
        for is_exact in (False, True):
            start_time = time.perf_counter()
            try:
                response = client.search("mule", terms=[phrase], exact=is_exact, min_coverage=1)
                outcome = f"{len(response.hits)} hits"
            except TenbridgeError as error:
                outcome = type(error).__name__
            print(
                f'"{phrase}", exact={is_exact}: {time.perf_counter() - start_time:.3f} s, {outcome}',
                flush=True,
            )


def time_ibans(directory: Path, indices: list[int], template: str) -> None:
    queries = "".join(f"{template.format(create_iban(index))}\n" for index in indices)
    command = [sys.executable, "-m", "tenbridge", "search-batch", "-", "--json"]
    start_time = time.perf_counter()
    output = subprocess.run(
        [*command, f"--directory={directory}"], input=queries.encode(), stdout=subprocess.PIPE, check=False
    )
    seconds, found_count = time.perf_counter() - start_time, 0
    for index, result in zip(indices, msgspec.json.decode(output.stdout), strict=True):
        hits = result["response"]["identifier_hits"] if result.get("response") else []
        found_count += [hit["id"] for hit in hits] == [str(index)]
    print(f'{len(indices)} x "{template}": {seconds:.1f} s, {found_count} found their document', flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--documents", type=int, default=400_000)
    parser.add_argument("--ibans", type=int, default=20_000)
    options = parser.parse_args()
    directory, is_new = options.directory, not options.directory.exists()
    launcher = Launcher(directory)
    try:
        launcher.start_cluster({"sites": 3}, {"first_round_document_count": 0}, timeout_s=180)
        if is_new:
            load_sites(directory, options.documents)
        with open_client(directory, 0, "analyst") as client:
            wait_until(
                lambda: None if client.get_status().replicas_healthy else "replicas are unhealthy", 300
            )
            time_phrases(client)
        indices = np.random.default_rng(1).choice(options.documents, options.ibans, replace=False).tolist()
        for template in ("{}", "IBAN {}"):
            time_ibans(directory, indices, template)
    finally:
        launcher.stop_processes(grace_period_s=10)


if __name__ == "__main__":
    main()
