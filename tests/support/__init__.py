"""Support for tests that run real processes."""

from tests.support.local_cluster import LocalCluster
from tests.support.waiting import wait_until

__all__ = ["LocalCluster", "wait_until"]
