"""A replica whose clock stands still together with that of the node which forwards a foreign search to it."""

import pytest

from tests.known_issues.support import KnownIssueError
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.test_shard_log_scenarios import start_cluster, write_entry


@pytest.mark.xfail(reason="no clock or message reveals the pause", raises=KnownIssueError, strict=True)
def test_replica_that_froze_with_its_caller_serves_no_stale_read():
    cluster, _, follower, _ = start_cluster()
    pause_s = 6
    cluster.isolate(follower)
    follower.pause(pause_s, freezes_clock=True)
    for clock in cluster._client_clocks.values():
        clock.offset -= pause_s * clock.rate
    write_duration_s = write_entry(cluster, is_barrier=True)
    cluster.submit_read(follower)
    try:
        cluster.run_for(pause_s - write_duration_s + 0.1)
    except GuaranteeViolationError as error:
        raise KnownIssueError(str(error)) from error
