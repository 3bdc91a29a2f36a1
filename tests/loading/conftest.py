import pytest

from tests.support import LocalCluster
from tests.support.commands import run_json_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("loading")
    with LocalCluster(directory, sites=1, shards=2, replicas=1, nodes_per_site=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.create_client(role="loader")


@pytest.fixture
def load_csv(cluster, tmp_path):
    def load_content(content, *arguments, **options):
        (tmp_path / "cases.csv").write_text(content)
        environment = {"TENBRIDGE_DIRECTORY": str(cluster.directory)}
        return run_json_command(
            "load", tmp_path / "cases.csv", *arguments, environment=environment, **options
        )

    return load_content
