"""A gateway's permission to send term hashes expires."""

import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.gateway.search import term_policy
from tenbridge.protocol.policy import SitePolicy
from tenbridge.service import TaskSet


@pytest.fixture
def gateway(tmp_path, monkeypatch, request):
    """A read of the policy waits for an item of `replies`. The clock shows `now`."""
    gateway = SimpleNamespace(now=0.0, replies=asyncio.Queue())
    monkeypatch.setattr(term_policy, "read_clock", lambda: gateway.now)
    monkeypatch.setattr(term_policy, "READ_INTERVAL_S", 0)
    (tmp_path / "send-terms").write_bytes(getattr(request, "param", b"true"))
    site, tasks = SimpleNamespace(call_any=lambda *_: gateway.replies.get()), TaskSet()

    async def create_policy():
        return term_policy.TermPolicy(tmp_path, site, tasks)

    with asyncio.Runner() as runner:
        policy = runner.run(create_policy())
        gateway.allows_terms = lambda timeout_s, is_required=False: runner.run(
            policy.allows_terms(gateway.now + timeout_s, is_required)
        )
        yield gateway


def check_refusal(gateway, timeout_s=0.01):
    with pytest.raises(UnavailableError, match="send_terms") as refusal:
        gateway.allows_terms(timeout_s)
    assert refusal.value.retryable


def test_stored_permission_needs_a_confirmation(gateway):
    check_refusal(gateway)
    gateway.replies.put_nowait(SitePolicy())
    assert gateway.allows_terms(60)


def test_permission_expires_before_a_change_is_acknowledged(gateway):
    gateway.replies.put_nowait(SitePolicy())
    assert gateway.allows_terms(60)
    gateway.now = term_policy.PROPAGATION_DELAY_S / 2
    assert gateway.allows_terms(0.01)
    gateway.now = term_policy.PROPAGATION_DELAY_S
    check_refusal(gateway)


def test_reply_from_before_a_pause_renews_nothing(gateway):
    check_refusal(gateway)
    gateway.now = term_policy.PROPAGATION_DELAY_S
    gateway.replies.put_nowait(SitePolicy())
    check_refusal(gateway, 0.2)
    gateway.replies.put_nowait(SitePolicy())
    assert gateway.allows_terms(60)


def test_requested_hybrid_ranking_is_refused_while_the_permission_is_expired(gateway):
    gateway.replies.put_nowait(SitePolicy())
    assert gateway.allows_terms(60, is_required=True)
    gateway.now = term_policy.PROPAGATION_DELAY_S
    with pytest.raises(UnavailableError, match="send_terms"):
        gateway.allows_terms(0.01, is_required=True)


def test_expired_restriction_stays(gateway):
    gateway.replies.put_nowait(SitePolicy(send_terms=False))
    assert not gateway.allows_terms(60)
    gateway.now = term_policy.PROPAGATION_DELAY_S
    assert not gateway.allows_terms(0.01)


@pytest.mark.parametrize("gateway", [b"", b"fals"], indirect=True)
def test_damaged_copy_does_not_rank_densely(gateway):
    check_refusal(gateway)


@pytest.mark.parametrize("gateway", [b"fals"], indirect=True)
def test_damaged_copy_may_have_held_a_restriction_that_a_closed_site_has_lost(gateway):
    gateway.replies.put_nowait(SitePolicy(closed_reason="data loss"))
    assert not gateway.allows_terms(60)
