"""Messages and data of a later feature level are refused whole, and levels never decrease."""

import asyncio
from typing import Annotated

import msgspec
import pytest
from msgspec import Struct
from msgspec.structs import replace

from tenbridge.config import Settings
from tenbridge.errors import FeatureLevelError, NewerDataError
from tenbridge.fanout.state import classify_error
from tenbridge.node.state.log_tail import summarize_log_tail
from tenbridge.protocol import feature_levels
from tenbridge.protocol.feature_levels import (
    SUPPORTED_LEVEL,
    MessageDecoder,
    compute_required_level,
    encode_gated_message,
    gate_field,
)
from tenbridge.protocol.upgrade_api import UpgradeParticipant
from tenbridge.protocol.versions import Manifest, ModelReference, RolloutRecord, Signed, WitnessReport
from tenbridge.replication.messages import Entry, Position
from tenbridge.rollout.recovery import recover_checkpoint, select_first_level
from tenbridge.rollout.signing import decode_signed
from tenbridge.rollout.state import RolloutState, SiteReport
from tenbridge.rollout.upgrades import summarize_upgrade
from tenbridge.storage.commands import RaiseFeatureLevelCommand, encode_command
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.shard_state import ShardState
from tests.formats.schema import get_message_types, list_roots

NEXT_LEVEL = SUPPORTED_LEVEL + 1


class Options(Struct, array_like=True, tag=4):
    exact: bool
    limit: Annotated[int, gate_field(NEXT_LEVEL)] = 0


class Move(Struct, tag=1):
    since_level = NEXT_LEVEL


class Request(Struct):
    options: dict[str, list[Options]] = {}
    action: Move | None = None
    figure: Annotated[int, gate_field(NEXT_LEVEL, is_ignorable=True)] = 0


NEWER_REQUEST = Request({"a": [Options(True), Options(False, 5)]})


@pytest.mark.parametrize(
    ("message", "expected_level"),
    [
        (Request({"a": [Options(True)]}, figure=7), 1),
        (NEWER_REQUEST, NEXT_LEVEL),
        (Request(action=Move()), NEXT_LEVEL),
        ((3, [NEWER_REQUEST]), NEXT_LEVEL),
    ],
)
def test_level_is_that_of_the_newest_feature_in_use(message, expected_level):
    assert compute_required_level(message) == expected_level


def test_unused_field_is_not_sent():
    body = encode_gated_message(Request({"a": [Options(True)]}))
    assert msgspec.msgpack.decode(body) == {"options": {"a": [[4, True]]}, "action": None, "figure": 0}


@pytest.mark.parametrize("method", list_roots()[0], ids=lambda method: method.name)
def test_every_method_refuses_a_newer_request_and_reply(method):
    body = encode_gated_message(NEWER_REQUEST)
    decoders = (method.decode_request, method.decode_reply)
    for decode, message_type in zip(decoders, get_message_types(method), strict=True):
        if message_type is msgspec.Raw:
            # A forwarded reply keeps its level for the process that decodes it.
            assert bytes(decode(body)) == body
            continue
        with pytest.raises(FeatureLevelError) as failure:
            decode(body)
        assert classify_error(failure.value) == "incompatible"


def test_release_of_that_level_decodes_the_message(monkeypatch):
    monkeypatch.setattr(feature_levels, "SUPPORTED_LEVEL", NEXT_LEVEL)
    assert MessageDecoder(Request).decode(encode_gated_message(NEWER_REQUEST)) == NEWER_REQUEST


@pytest.fixture
def newer_shard(tmp_path, monkeypatch):
    """Return the state of a shard on which the next release has applied its level."""
    with monkeypatch.context() as patch:
        patch.setattr(feature_levels, "SUPPORTED_LEVEL", NEXT_LEVEL)
        state = ShardState(tmp_path / "newer", is_replicated=True)
        for index, level in enumerate((NEXT_LEVEL, 1), 1):
            state.apply_entry(index, 1, encode_command(RaiseFeatureLevelCommand(level)))
    return state


def test_level_of_a_shard_never_decreases(newer_shard):
    assert newer_shard.store.feature_level == NEXT_LEVEL


def test_replica_neither_applies_nor_installs_a_newer_level(newer_shard, tmp_path):
    state = ShardState(tmp_path / "older", is_replicated=True)
    payload = encode_command(RaiseFeatureLevelCommand(NEXT_LEVEL))
    with pytest.raises(NewerDataError):
        state.apply_entry(1, 1, payload)
    newer_shard.create_snapshot(tmp_path / "snapshot")
    with pytest.raises(NewerDataError):
        state.prepare_snapshot(tmp_path / "snapshot")
    with pytest.raises(NewerDataError):
        summarize_log_tail(Position(0, 0), [Entry(1, payload), Entry(1, b"\x91\x7f")])
    assert (state.applied_index, state.store.feature_level) == (0, 1)


@pytest.mark.parametrize("damaged_content", [b"", b"\0" * 5, b"text"])
def test_damaged_level_file_keeps_the_finalised_level_and_is_repaired(tmp_path, damaged_content):
    path = tmp_path / "feature-level"
    asyncio.run(FeatureLevelFile(tmp_path).learn_level(1))
    assert not path.exists()
    asyncio.run(FeatureLevelFile(tmp_path).learn_level(2))
    intact_content = path.read_bytes()
    path.write_bytes(damaged_content)
    file = FeatureLevelFile(tmp_path)
    asyncio.run(file.learn_level(1))
    assert file.level == 2
    asyncio.run(file.learn_level(2))
    assert path.read_bytes() == intact_content


@pytest.mark.parametrize(
    ("levels", "is_full_recovery", "expected_level"),
    [((1, 2), False, 2), ((1, 1), False, 1), ((1, 2), True, 1), ((2, 2), True, 2)],
)
def test_consortium_without_a_record_takes_no_level_that_a_site_lacks(
    levels, is_full_recovery, expected_level
):
    reports = [
        WitnessReport({}, [], None, feature_level=finalised, supported_level=supported)
        for finalised, supported in [(2, 2), levels]
    ]
    manifests, level = (
        {1: Manifest(model=ModelReference(1, "digest", 8), encoder={})},
        select_first_level(reports, is_full_recovery),
    )
    checkpoint = recover_checkpoint(None, None, manifests, ["a", "b"], 1.0, 0.0, level)
    assert checkpoint.record.feature_level == expected_level


def test_coordinator_adopts_the_level_of_a_record_that_its_registry_has_lost():
    model = ModelReference(1, "digest", 8)
    manifests = {1: Manifest(model=model, encoder={})}
    checkpoint = recover_checkpoint(None, None, manifests, ["a", "b"], 1.0, 0.0)
    state = RolloutState(2, ["a", "b"], Settings(), manifests, checkpoint)
    record = replace(checkpoint.record, sequence=5, feature_level=NEXT_LEVEL)
    state.observe_report("b", SiteReport(time=0, record=record, builds=[], holds_all_versions=True))
    assert state.plan_checkpoint(0.0).record.feature_level == NEXT_LEVEL
    with pytest.raises(NewerDataError, match="the consortium has"):
        decode_signed(Signed(msgspec.msgpack.encode(record), b""), RolloutRecord)


@pytest.mark.parametrize(
    ("levels", "expected_blockers"),
    [
        ((1, None), []),
        ((2, 2), []),
        ((2, None), ["n1 does not answer"]),
        ((1, 2), ["n0 runs release v, which supports only level 1"]),
    ],
)
def test_every_participant_must_support_the_next_level(levels, expected_blockers):
    participants = [UpgradeParticipant(f"n{index}", "node", "v", level) for index, level in enumerate(levels)]
    assert summarize_upgrade(1, participants).blockers == expected_blockers


def test_encoding_does_not_depend_on_the_types_encoded_before():
    messages = [[1, 2], [1, Move()], Request(), NEWER_REQUEST, {"a": None, "b": (b"", Options(True))}, Move()]
    for _ in range(2):
        assert list(map(compute_required_level, messages)) == [1, NEXT_LEVEL] * 3
        bodies = list(map(encode_gated_message, messages))
        assert msgspec.msgpack.decode(bodies[4]) == {"a": None, "b": [b"", [4, True]]}
        assert [msgspec.msgpack.decode(body).code for body in bodies[1::2]] == [NEXT_LEVEL] * 3
