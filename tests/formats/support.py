"""Starts clusters on archived data."""

import shutil
import tarfile
from pathlib import Path

from msgspec import to_builtins
from msgspec.structs import replace

from tenbridge.config import Consortium, encode_config, load_config
from tests.formats import content


def extract_archive(name, output_directory):
    with tarfile.open(Path(__file__).with_name(name)) as archive:
        archive.extractall(output_directory, filter="data")
    return output_directory


def install_stored_data(cluster, stored_directory, data_name="data"):
    cluster.kill(*cluster.list_names())
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(stored_directory / data_name, cluster.directory / "data")
    path = Path(cluster.state.consortium_file)
    public_key = (stored_directory / content.PUBLIC_KEY_FILE).read_text()
    path.write_bytes(encode_config(replace(load_config(path, Consortium), signing_public_key=public_key)))


def start_stored_cluster(cluster, stored_directory, data_name="data"):
    """Use new certificates. No coordinator runs, because its signing key is not stored."""
    install_stored_data(cluster, stored_directory, data_name)
    cluster.restart(*cluster.list_names("node"), *cluster.list_names("gateway"))
    cluster.wait_until_healthy()


def read_watch_state(cluster, site):
    analyst = cluster.create_client(site)
    return {
        "watches": {watch.watch_id: watch.search for watch in analyst.list_watches()},
        "events": to_builtins(analyst.list_watch_events().events),
    }
