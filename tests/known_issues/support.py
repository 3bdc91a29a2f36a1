"""Separates the expected failure of a test from a failure of its setup."""

from contextlib import contextmanager

SETTINGS = {"encoder_buckets": 4096}
SINGLE_NODE = {"shards": 1, "replicas": 1, "nodes_per_site": 1}


class KnownIssueError(AssertionError):
    """The assertion that a known issue violates has failed."""


@contextmanager
def detect_known_issue():
    """Enclose the final assertion. With `raises=KnownIssueError`, any other failure fails the test."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(str(error)) from error
