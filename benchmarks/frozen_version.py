"""Measures the CPU time that one site needs for a new version of a frozen backbone, index included.

That time does not depend on the backbone's depth. So the backbone keeps only its embedding layer here, which
gives features of the same size and lets a CPU load a million passages, each of three real sentences.
"""

import argparse
import random
import re
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.quality.dataset import read_dataset
from benchmarks.resources import ResourceMonitor
from tenbridge import Client, CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import ClusterState
from tenbridge.encoder.frozen import FrozenEncoder, freeze_transformer, select_transformer
from tenbridge.encoder.model_file import ModelFile, map_model_file
from tenbridge.encoder.transformer_file import SETTINGS_TENSOR, read_network_settings

SENTENCES_PER_PASSAGE = 3
TIMEOUT_S = 3_600


def create_shallow_encoder(path: Path) -> FrozenEncoder:
    model = select_transformer(map_model_file(path))
    settings = msgspec.json.encode(read_network_settings(model) | {"num_hidden_layers": 0})
    tensors = {**model.tensors, SETTINGS_TENSOR: np.frombuffer(settings, np.uint8)}
    return FrozenEncoder(freeze_transformer(ModelFile(model.configuration, tensors)))


def create_passages(directories: list[Path], passage_count: int) -> Iterator[dict[str, str]]:
    """A passage's sentences come from one document, so that it has one topic."""
    texts = [text for directory in directories for text in read_dataset(directory).documents.values()]
    documents = [re.split(r"(?<=[.!?]) ", text) for text in texts]
    documents = [sentences for sentences in documents if len(sentences) > SENTENCES_PER_PASSAGE]
    generator = random.Random(0)
    for index in range(passage_count):
        sentences = generator.sample(generator.choice(documents), SENTENCES_PER_PASSAGE)
        yield {"id": str(index), "text": " ".join(sentences)}


def measure_versions(state: ClusterState, arguments: argparse.Namespace) -> None:
    site, encoder = state.sites[0], create_shallow_encoder(arguments.model)
    with (
        Client(site.gateway_urls, site.tokens["loader"], state.ca_file) as loader,
        CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file) as coordinator,
    ):
        coordinator.wait_for_version(coordinator.publish_model(encoder.serialize()), TIMEOUT_S)
        loader.put_documents(create_passages(arguments.data_directories, arguments.documents))
        # The first version also pays for the index builds that the load has left.
        for seed in range(arguments.versions):
            parameters = encoder.get_parameters()
            parameters += np.random.default_rng(seed).normal(0, 0.01, len(parameters))
            monitor = ResourceMonitor({process.pid: process.role for process in state.processes})
            start_time = time.monotonic()
            coordinator.wait_for_version(coordinator.publish_model(encoder.serialize(parameters)), TIMEOUT_S)
            monitor.take_sample()
            cpu_s, status = monitor.get_usage().cpu_s, loader.get_status()
            print(
                f"document_count={status.document_count} duration_s={time.monotonic() - start_time:.1f} "
                f"cpu_us_per_document={1e6 * sum(cpu_s.values()) / arguments.documents:.1f} "
                f"backbone_row_count={sum(node.backbone_row_count for node in status.nodes)}",
                *(f"{role}_cpu_s={seconds:.1f}" for role, seconds in cpu_s.items()),
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a model file with a frozen backbone")
    parser.add_argument("data_directories", type=Path, nargs="+", help="data sets of benchmarks.quality")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--versions", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        launcher = Launcher(Path(directory))
        try:
            measure_versions(launcher.start_cluster({"sites": 1}, {}), arguments)
        finally:
            launcher.stop_processes(grace_period_s=0)


if __name__ == "__main__":
    main()
