"""Status that omits a problem or reports a wrong figure."""

import msgspec
import pytest

from tenbridge.rollout.readiness import summarize_site
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import create_texts, put_texts
from tests.rollout.test_readiness import SITE, create_report
from tests.support import wait_until


@pytest.mark.xfail(reason="only caught-up replicas are counted", raises=KnownIssueError, strict=True)
def test_complete_index_is_reported_as_built_without_a_quorum():
    active_build = summarize_site(SITE, [create_report("a", caught_up=False)]).progress.builds[0]
    with detect_known_issue():
        assert active_build.fraction == 1


@pytest.mark.xfail(reason="a round reports only its phase", raises=KnownIssueError, strict=False)
def test_running_round_names_the_site_that_it_waits_for(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=3, **SINGLE_NODE)
    coordinator = cluster.create_coordinator_client()
    for site in cluster.site_names:
        put_texts(cluster, create_texts("case", 20), site)
    cluster.pause("site-02-node-0")
    round_number = coordinator.start_round()
    info = wait_until(lambda: (info := coordinator.get_round(round_number)).phase != "starting" and info)
    with detect_known_issue():
        assert b"site-02" in msgspec.json.encode(info)
