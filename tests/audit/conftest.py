import pytest

from tests.process.support import Gateway, restore_cluster
from tests.support import wait_until


@pytest.fixture
def gateway(cluster):
    """Undo the faults of earlier tests in the module's `cluster`."""
    restore_cluster(cluster)
    gateway = Gateway(cluster)
    wait_until(lambda: "hits" in gateway.search("cash"))
    return gateway
