import pytest

from tests.process.support import restore_cluster


@pytest.fixture
def cluster(module_cluster):
    """The cluster that each module defines as `module_cluster`, with all processes up and healthy."""
    restore_cluster(module_cluster)
    return module_cluster
