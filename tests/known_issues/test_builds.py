"""Builds that delay each other's work."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.node.test_backfill import MODEL, NAMES, SHARDS, Index, Node


@pytest.mark.xfail(reason="the active version always comes first", raises=KnownIssueError, strict=True)
def test_late_site_completes_a_rollback_before_the_version_that_it_replaces():
    missed_model = SimpleNamespace(sha256="missed", dimension=1, version=1)
    indexes = {missed_model.sha256: Index(), MODEL.sha256: Index()}
    indexes[MODEL.sha256].vectors[:] = 1
    indexes[MODEL.sha256].vectors[SHARDS[0], 0] = float("nan")
    backfill = Node(NAMES[0], {}, 0).backfill
    backfill._shards.get_index, backfill._shards.record.models = indexes.get, (missed_model, MODEL)
    backfill._fill_index = Mock(side_effect=lambda _: asyncio.sleep(0))
    asyncio.run(backfill._supervise_build())
    (started_model,) = backfill._fill_index.call_args.args
    with detect_known_issue():
        assert started_model is MODEL
