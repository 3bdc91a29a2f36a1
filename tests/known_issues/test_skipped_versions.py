"""The states of model versions after the loss of the registry."""

import pytest

from tenbridge.rollout import state
from tests.coordinator.test_coordinator import in_consortium
from tests.known_issues.support import KnownIssueError, detect_known_issue


@pytest.fixture(autouse=True)
def limit_recorded_versions(monkeypatch):
    monkeypatch.setattr(state, "MAX_RECORDED_SKIPPED_VERSIONS", 1)


@pytest.mark.xfail(reason="the rollout record lists only the last ones", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_old_skipped_version_stays_skipped_after_the_registry_is_lost(world):
    world.sites["site-0"].build_duration_s = 20
    for version in (3, 5):
        await world.run_round()
        assert await (await world.get_leader()).roll_back(1) == version
        await world.wait_for_active_version(version)
    assert await world.list_model_states() == ["retired", "skipped", "retired", "skipped", "active"]
    world.registry = {}
    await world.restart_coordinator()
    await world.wait_for_active_version(5)
    states = await world.list_model_states()
    assert states[2:] == ["retired", "skipped", "active"]
    with detect_known_issue():
        assert states[1] == "skipped"
