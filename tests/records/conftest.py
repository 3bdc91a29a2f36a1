import pytest

from tests.process.support import create_cluster


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("records"), sites=2, replicas=1, nodes_per_site=1) as cluster:
        yield cluster


@pytest.fixture
def loader(cluster):
    return cluster.create_client(role="loader")


@pytest.fixture
def foreign_analyst(cluster):
    return cluster.create_client("site-01")
