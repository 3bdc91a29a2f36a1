"""Fixtures shared by all test packages."""

import os
from contextlib import ExitStack
from itertools import count

import pytest

from tenbridge.cluster.services import PROCESS_ENVIRONMENT
from tests.support import LocalCluster

# Parallel test workers would otherwise each start one BLAS thread per core.
os.environ.update(PROCESS_ENVIRONMENT)

SLOW_PACKAGES = {"backup", "erasure", "known_issues", "placement", "process", "simulation", "training"}


def pytest_collection_modifyitems(items):
    """Start the files that take minutes first, so that parallel workers finish together."""
    items.sort(key=lambda item: item.path.parent.name not in SLOW_PACKAGES)


@pytest.fixture(autouse=True, scope="session")
def isolate_state_directory(tmp_path_factory):
    """Keep the checkpoints of `tenbridge load` out of the user's home directory."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture
def start_cluster(tmp_path):
    """Return a function that starts a `LocalCluster`, which is stopped when the test ends."""
    indexes = count()
    with ExitStack() as clusters:
        yield lambda **options: clusters.enter_context(
            LocalCluster(tmp_path / f"cluster-{next(indexes)}", **options)
        )
