"""Times rounds on a local cluster while some sites freeze after sharing their seeds.

That is the most expensive dropout: the coordinator waits for them, then rebuilds their pairwise masks.
Usage: python -m benchmarks.round_duration CLUSTER_DIRECTORY BEIR_DIRECTORY --dropouts 8
"""

import argparse
import json
import os
import signal
import time
from pathlib import Path
from typing import Any

from benchmarks.quality.dataset import read_dataset
from benchmarks.quality.partition import split_dataset
from tenbridge.client import Client, CoordinatorClient
from tenbridge.protocol.coordinator_api import RoundInfo

POLL_INTERVAL_S = 0.02


def load_sites(cluster: dict[str, Any], data_directory: Path) -> None:
    site_data = split_dataset(read_dataset(data_directory), len(cluster["sites"]), pairs_per_query=4, seed=0)
    for site, data in zip(cluster["sites"], site_data, strict=True):
        with Client(
            site["gateway_urls"], token=site["tokens"]["loader"], ca_file=cluster["ca_file"]
        ) as client:
            client.put_documents({"id": key, "text": text} for key, text in data.documents.items())
            client.put_training_pairs({"query": query, "document_id": key} for query, key in data.pairs)


def run_round(coordinator: CoordinatorClient, frozen_pids: list[int]) -> RoundInfo:
    round_number = coordinator.start_round()
    try:
        while (info := coordinator.get_round(round_number)).state == "running":
            if info.phase == "mask":
                for pid in frozen_pids:
                    os.killpg(pid, signal.SIGSTOP)
            time.sleep(POLL_INTERVAL_S)
        return info
    finally:
        for pid in frozen_pids:
            os.killpg(pid, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--dropouts", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()

    cluster = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    load_sites(cluster, arguments.data_directory)
    frozen_sites = {site["name"] for site in cluster["sites"][::-1][: arguments.dropouts]}
    frozen_pids = [process["pid"] for process in cluster["processes"] if process["site"] in frozen_sites]
    urls, token = cluster["coordinator"]["urls"], cluster["coordinator"]["token"]
    with CoordinatorClient(urls, token=token, ca_file=cluster["ca_file"]) as coordinator:
        for _ in range(arguments.rounds):
            start_time = time.monotonic()
            info = run_round(coordinator, frozen_pids)
            outcome = info.failure_reason or f"{len(info.contributors)} contributors"
            print(f"round {info.round}: {time.monotonic() - start_time:.1f} s, {outcome}", flush=True)
            if info.model_version is not None:
                coordinator.wait_for_version(info.model_version)


if __name__ == "__main__":
    main()
