import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import ConflictError, LimitExceededError
from tenbridge.protocol.administration import TokenCreation
from tenbridge.protocol.data_loss import DataLoss, PolicyCopy
from tenbridge.protocol.policy import SitePolicy, StoredToken
from tenbridge.security.quotas import QuotaLedger
from tenbridge.storage import access_state
from tenbridge.storage.access_state import AccessState


def create_token(name, created_at=0):
    return StoredToken(
        name=name,
        role="analyst",
        sha256=f"{name}-{created_at}",
        created_at=created_at,
        expires_at=created_at + 10,
        created_by="admin",
    )


def test_delayed_change_does_not_undo_a_later_block():
    state = AccessState()
    unblocked, blocked = SitePolicy(revision=1), SitePolicy(revision=2, serve_foreign=False)
    assert [state.set_policy(policy) for policy in (unblocked, unblocked, blocked)] == [None] * 3
    assert isinstance(state.set_policy(unblocked), ConflictError)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=AccessState).policy == blocked


def test_delayed_creation_does_not_restore_a_revoked_token():
    state, token = AccessState(), create_token("ana")
    state.add_token(token)
    state.revoke_token(token.sha256)
    state.add_token(token)
    assert state.tokens[token.sha256].is_revoked


def test_different_histories_have_different_token_revisions():
    original, restored = AccessState(), AccessState()
    original.add_token(create_token("ana"))
    restored.add_token(create_token("bo"))
    assert original.token_revision != restored.token_revision


def test_expired_tokens_free_their_names_and_capacity(monkeypatch):
    monkeypatch.setattr(access_state, "MAX_TOKENS", 1)
    state = AccessState()
    state.add_token(create_token("ana"))
    assert isinstance(state.add_token(create_token("ana", 9)), ConflictError)
    assert isinstance(state.add_token(create_token("bo", 9)), LimitExceededError)
    assert state.add_token(create_token("ana", 10)) is None
    assert list(state.tokens) == ["ana-10"]


def test_creation_on_a_fast_clock_removes_only_the_tokens_that_it_displaces(monkeypatch):
    monkeypatch.setattr(access_state, "MAX_TOKENS", 3)
    state = AccessState()
    for name, created_at, expected_digests in [
        ("ana", 1, ["ana-1"]),
        ("bo", 0, ["ana-1", "bo-0"]),
        ("cy", 99, ["ana-1", "bo-0", "cy-99"]),
        ("di", 99, ["ana-1", "cy-99", "di-99"]),
        ("ana", 99, ["cy-99", "di-99", "ana-99"]),
    ]:
        state.apply_action(TokenCreation(create_token(name, created_at), keeps_expired=True))
        assert list(state.tokens) == expected_digests


def count_admitted_queries(ledger, quota):
    usage = ledger.report_usage(SitePolicy(default_quota=60), now=60)
    return {site: round(each.admitted_fractions["a"] * quota) for site, each in usage.items()}


def test_quota_refills_at_its_rate_and_is_per_member():
    ledger = QuotaLedger("a")
    assert [ledger.admit_queries("north", 30, 60, now=0) for _ in range(3)] == [30, 30, 0]
    assert ledger.admit_queries("south", 60, 60, now=0)
    assert ledger.admit_queries("north", 11, 60, now=10.5) == 10
    assert count_admitted_queries(ledger, 60) == {"north": 70, "south": 60}


@settings(derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 2), st.integers(1, 64), st.floats(0, 5)), max_size=200))
def test_nodes_that_report_their_usage_stay_within_one_quota(batches):
    policy, ledgers = SitePolicy(default_quota=100), [QuotaLedger(name) for name in "abc"]
    now = admitted_count = 0
    for node, query_count, delay_s in batches:
        now += delay_s
        admitted_count += ledgers[node].admit_queries("north", query_count, 100, now)
        usage = ledgers[node].report_usage(policy, now)
        for peer in ledgers[:node] + ledgers[node + 1 :]:
            peer.add_peer_usage(usage, policy, now)
        assert admitted_count <= 100 * (1 + now / 60) + 1e-6


def test_batch_above_the_quota_is_admitted_and_charged_in_part():
    ledger = QuotaLedger("a")
    assert [ledger.admit_queries("north", count, 3, now=0) for count in (1, 64, 4, 1)] == [1, 2, 0, 0]
    assert count_admitted_queries(ledger, 3) == {"north": 3}


def test_changed_quota_turns_no_permitted_query_into_debt():
    ledger = QuotaLedger("a")
    assert ledger.admit_queries("north", 6_000, 6_000, now=0)
    assert ledger.admit_queries("north", 16, 30, now=30) == 15
    assert ledger.admit_queries("north", 5_970, 6_000, now=30) == 5_970


def test_damaged_quota_usage_file_is_ignored(tmp_path):
    (tmp_path / "usage").write_bytes(b'{"north": {"used": 1, "quota": 0')
    ledger = QuotaLedger("a")
    ledger.load_usage(tmp_path / "usage")
    assert ledger.admit_queries("north", 1, 1, now=0)


def test_closed_site_names_each_cause_once():
    state = AccessState()
    for reason in ("shard 1 was lost", "shard 2 was lost", "shard 1 was lost"):
        state.close_site(DataLoss(reason), 0)
    assert state.policy.closed_reason == "shard 1 was lost; shard 2 was lost"


def test_strictest_policy_of_an_emptied_site_does_not_restrict_a_restored_one():
    emptied, restored = AccessState(), AccessState()
    emptied.close_site(DataLoss("emptied", resets_policy=True), 1_000)
    restored.close_site(DataLoss("restored", suspends_tokens=True), 2_000)
    restored.reinstate_policy(PolicyCopy(emptied.policy, emptied.training))
    assert restored.policy.serve_foreign and restored.training.train
