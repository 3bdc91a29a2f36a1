"""The precondition of tests that start etcd."""

import os
import shutil

import pytest


def require_etcd():
    """Skip the test without etcd, except in CI, where a skipped test would go unnoticed."""
    if shutil.which("etcd") is None:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)("etcd is not on PATH")
