"""Share filters on a real term index, and the policy that combines two copies."""

import itertools
import random

import msgspec
import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.admin_api import describe_share_filters, encode_share_filters
from tenbridge.protocol.data_loss import PolicyCopy
from tenbridge.protocol.documents import Document
from tenbridge.protocol.policy import SharingRules, SitePolicy, TrainingSettings, is_stated_purpose
from tenbridge.storage.commands import AdoptSharingRulesCommand, PutRecordsCommand
from tenbridge.storage.policy_recovery import add_restrictions
from tenbridge.storage.shard_state import ShardState
from tenbridge.terms import sharing
from tenbridge.terms.sharing import check_share_filters, match_metadata, select_shared_rows
from tests.search.support import create_record
from tests.storage.support import apply_command
from tests.terms.support import TermShard

SHARE_FILTER = encode_share_filters({"*": [{"risk": ["high", "severe"]}, {"amount": {"gte": 50}}]})["*"]


def passes_filter(metadata):
    return metadata.get("risk") in ("high", "severe") and metadata["amount"] >= 50


def list_ids(rows):
    assert rows.live_count == len(rows.find_live_rows())
    return {rows.get_id(row).decode() for row in rows.find_live_rows()}


def test_selected_rows_follow_puts_deletes_and_merges(tmp_path):
    shard, generator, stored, earlier_states = TermShard(tmp_path), random.Random(1), {}, []
    for _ in range(120):
        ids = [f"note-{each}" for each in generator.sample(range(300), generator.choice([1, 3, 40]))]
        if generator.random() < 0.2:
            shard.delete_documents(ids)
            stored = {each: value for each, value in stored.items() if each not in ids}
        else:
            for each in ids:
                risk = generator.choice([{"risk": "high"}, {"risk": "severe"}, {"risk": "High"}, {}])
                metadata = msgspec.json.encode(risk | {"amount": generator.randrange(100)})
                stored[each] = Document(each, "cash " * 50, metadata, generator.random() < 0.2)
            shard.put_documents([stored[each] for each in ids])
        if generator.random() < 0.2:
            shard.run_jobs()
        flags = [passes_filter(msgspec.json.decode(each.metadata)) for each in stored.values()]
        assert match_metadata([each.metadata for each in stored.values()], SHARE_FILTER) == flags
        expected_ids = {
            each.id for each, flag in zip(stored.values(), flags, strict=True) if flag and not each.private
        }
        earlier_states.append((shard.store.shared_rows, shard.terms.get_view(), expected_ids))
        # A scan in a thread may read an earlier state after a later one.
        for rows, view, expected_ids in (earlier_states[-1], generator.choice(earlier_states)):
            assert list_ids(select_shared_rows(rows, view, SHARE_FILTER)) == expected_ids
    assert len(earlier_states[-1][2]) > 10


def test_overwrite_needs_a_barrier_only_under_a_share_filter(tmp_path):
    state = ShardState(tmp_path, is_replicated=False)
    state.record, state.hidden_records.retention_s = create_record(1), 3_600
    keys = map(bytes, itertools.count(1))

    def needs_barrier(document_id):
        record = msgspec.msgpack.encode(Document(document_id, "text"))
        apply_command(
            state, PutRecordsCommand(next(keys), [document_id.encode()], [record], {"digest-1": b""})
        )
        return state.hidden_records.contains_any([document_id])

    assert [needs_barrier("a"), needs_barrier("a")] == [False, False]
    apply_command(state, AdoptSharingRulesCommand(SitePolicy(revision=1, share_filters={"*": SHARE_FILTER})))
    assert [needs_barrier("a"), needs_barrier("new")] == [True, False]


def test_empty_shard_shares_no_row(tmp_path):
    shard = TermShard(tmp_path)
    assert not list_ids(select_shared_rows(shard.rows, shard.terms.get_view(), SHARE_FILTER))


@pytest.mark.parametrize(
    ("share_filter", "expected_detail"),
    [
        ({"risk": {"not": "low"}}, "the operators are"),
        ({"risk": []}, "has no value"),
        ({"site": "north"}, "metadata.site"),
        ({"amount": 2**70}, "64 bits"),
        ({"case_id": ["x" * 200] * 1_000}, "above the limit"),
    ],
)
def test_invalid_filter_is_refused(share_filter, expected_detail):
    with pytest.raises(InvalidRequestError, match=expected_detail):
        check_share_filters({"south": share_filter})


def test_two_copies_combine_to_what_both_permit():
    first = SitePolicy(
        default_private=True, share_filters=encode_share_filters({"*": {"risk": "high"}, "south": {}})
    )
    second = SitePolicy(
        require_purpose=True,
        share_filters=encode_share_filters({"east": {"risk": "low"}, "south": {"country": "IT"}}),
    )
    policy, _ = add_restrictions(first, TrainingSettings(), PolicyCopy(second))
    assert policy.require_purpose and policy.default_private
    assert describe_share_filters(policy.share_filters) == {
        "*": {"risk": "high"},
        "east": [{"risk": "high"}, {"risk": "low"}],
        "south": {"country": "IT"},
    }
    assert add_restrictions(policy, TrainingSettings(), PolicyCopy(second))[0] == policy


def test_only_a_newer_chosen_policy_relaxes_the_rules_of_a_shard():
    rules = SharingRules().adopt_policy(SitePolicy(revision=5, default_private=True))
    assert rules.adopt_policy(SitePolicy(revision=4)).default_private
    assert rules.adopt_policy(SitePolicy(revision=6, is_reset=True)).default_private
    assert not rules.adopt_policy(SitePolicy(revision=6)).default_private


@pytest.mark.parametrize("purpose", [None, "", " \t\n", "\u00a0\u200b", "\u3164", "\ufe0f\u2800"])
def test_blank_purpose_is_not_stated(purpose):
    assert not is_stated_purpose(purpose)


def test_only_the_filtered_fields_of_requested_documents_are_indexed(monkeypatch):
    sizes, match_segment = [], sharing._match_segment
    monkeypatch.setattr(
        sharing,
        "_match_segment",
        lambda each, *rest: sizes.append(len(each.content)) or match_segment(each, *rest),
    )
    share_filter = encode_share_filters({"*": [{"metadata.site": "a"}, {"amount": {"gte": 50}}]})["*"]
    for accounts in ([], list(range(10**9, 10**9 + 1_000))):
        values = [{"site": "a", "amount": amount, "accounts": accounts} for amount in (49, 50)]
        assert match_metadata(list(map(msgspec.json.encode, values)), share_filter) == [False, True]
    assert sizes[0] == sizes[1]
