"""The round that starts by itself after the first large load, in virtual time."""

import asyncio

import pytest

from tenbridge.coordinator.first_load import LOAD_SETTLING_S, FirstLoadTrigger
from tenbridge.errors import ConflictError
from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.training.quorum import QuorumPolicy
from tests.coordinator.test_coordinator import in_consortium


async def load_documents(world, counts, duration_s=10 * LOAD_SETTLING_S):
    for site, count in zip(world.sites.values(), counts, strict=True):
        site.document_count = count
    await asyncio.sleep(duration_s)


@in_consortium()
async def test_one_round_starts_once_three_sites_have_ended_a_large_load(world):
    await load_documents(world, [900, 900, 900])
    await load_documents(world, [9000, 9000, 0])
    for count in range(1000, 9000, 1000):
        await load_documents(world, [9000, 9000, count], LOAD_SETTLING_S / 2)
    assert not world.base_versions
    await load_documents(world, [9000, 9000, 9000])
    assert world.base_versions == {1: 1}


@in_consortium(first_round_document_count=0)
async def test_setting_turns_the_round_off(world):
    await load_documents(world, [9000] * 3)
    assert not world.base_versions


@in_consortium()
async def test_requested_round_preempts_it(world):
    world.round_duration_s = 1000
    await load_documents(world, [9000] * 3)
    leader = await world.get_leader()
    assert await leader.start_round() == 2
    assert leader.get_round(1).failure_reason == "cancelled by a requested round"
    with pytest.raises(ConflictError, match="round=2"):
        await leader.start_round()


@pytest.mark.parametrize(
    ("round_number", "counted_document_count", "expected"),
    [(None, None, True), (1, 30, True), (1, 2048, False), (1, None, False)],
    ids=["uploaded model", "trial round", "round after a load", "round of an earlier release"],
)
def test_only_the_first_large_load_starts_a_round(round_number, counted_document_count, expected):
    manifest = Manifest(
        model=ModelReference(2, "", 8),
        encoder={},
        round=round_number,
        counted_document_count=counted_document_count,
    )
    trigger = FirstLoadTrigger(5000, QuorumPolicy(("north",), 1))
    trigger.observe_counts({"north": 9000}, now=1)
    assert trigger.is_due([manifest], last_round_time=0, now=1 + LOAD_SETTLING_S) == expected
