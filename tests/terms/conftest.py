import pytest

from tests.support import LocalCluster
from tests.terms.support import TermShard


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    settings = {"encoder_buckets": 4096, "min_coverage": 0.6}
    with LocalCluster(tmp_path_factory.mktemp("terms") / "cluster", settings, sites=3, shards=2) as cluster:
        yield cluster


@pytest.fixture
def shard(tmp_path):
    return TermShard(tmp_path)
