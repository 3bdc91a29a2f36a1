"""From feature level 2 on, the training pairs of a write are moved or removed in pages."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.node.documents.service import _hash_pair_texts
from tenbridge.node.maintenance.erasure_references import ReferenceEraser
from tenbridge.node.state.pair_updates import finish_pair_updates
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.documents import TrainingPair
from tenbridge.storage import pair_updates
from tenbridge.storage.commands import (
    AddPairsCommand,
    DeleteRecordsCommand,
    DeleteRowsCommand,
    RaiseFeatureLevelCommand,
    UpdatePairsCommand,
)
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.pair_updates import OUTDATED_PAIR, PAIR, PAIRS_PER_ENTRY, decode_pair
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command
from tests.storage.test_records import create_put
from tests.storage.test_shard_state import create_state
from tests.storage.test_training_pairs import add_pair_of_earlier_release, list_queries


def create_text_put(key, texts):
    return create_put(key, [DocumentLine(id=each, text=text) for each, text in texts.items()])


def list_pairs(state):
    pairs = [
        (prefix, key, decode_pair(value))
        for prefix in (PAIR, OUTDATED_PAIR)
        for key, value in state.store.scan_items(prefix)
    ]
    return [(prefix, key[:32], pair.text_hash, pair.is_relevant) for prefix, key, pair in pairs]


def create_leader(state):
    async def commit_command(command):
        return apply_command(state, command)

    async def confirm_read():
        pass

    log = SimpleNamespace(confirm_read=confirm_read, generation=0)
    return Mock(state=state, commit_command=commit_command, pair_update_lock=asyncio.Lock(), log=log)


@pytest.fixture
def state(tmp_path):
    state = create_state(tmp_path)
    apply_command(state, RaiseFeatureLevelCommand(2))
    apply_command(state, create_text_put(b"put", {"a": "old", "b": "old"}))
    pairs = [TrainingPair(f"query {index}", each) for each in "ab" for index in range(2 * PAIRS_PER_ENTRY)]
    apply_command(state, AddPairsCommand(b"pairs", pairs))
    return state


@pytest.mark.parametrize(
    ("command", "expected_count"),
    [
        (create_text_put(b"key", {"a": "new", "b": "new"}), PAIRS_PER_ENTRY),
        (create_text_put(b"key", {"a": "old", "b": "old"}), 0),
        (DeleteRecordsCommand(b"key", [b"a", b"b"]), PAIRS_PER_ENTRY),
    ],
)
def test_work_of_a_write_does_not_grow_with_the_pairs_of_its_documents(
    state, monkeypatch, command, expected_count
):
    monkeypatch.setattr(pair_updates, "decode_pair", counted_decode := Mock(wraps=decode_pair))
    apply_command(state, command)
    assert expected_count <= counted_decode.call_count <= expected_count + len(command.ids)
    asyncio.run(finish_pair_updates(create_leader(state), command.ids))
    assert len(list_queries(state)) == (0 if expected_count else 4 * PAIRS_PER_ENTRY)


@pytest.mark.parametrize(
    "command", [create_text_put(b"key", {"a": "new", "b": "new"}), DeleteRecordsCommand(b"key", [b"a", b"b"])]
)
def test_erasure_finishes_the_pages_of_an_interrupted_write(state, command):
    apply_command(state, command)
    leader, network = create_leader(state), Mock()
    shards = Mock(replicas={0: leader}, get_replica=lambda _: leader)
    shards.clock.read_wall_time.return_value = 0
    eraser = ReferenceEraser(network, shards)
    network.get_site().call_leader = lambda shard, method, request, _: eraser._commit_removal(None, request)
    asyncio.run(eraser.erase_references({0: (log_index := state.applied_index)}))
    assert list_pairs(state) == []
    assert state.store.has_removals(log_index + 1)


@pytest.mark.parametrize("seed", range(20))
def test_pages_between_other_writes_and_restarts_have_the_effect_of_one_step(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(pair_updates, "PAIRS_PER_ENTRY", 3)
    generator, ids = random.Random(seed), ["a", "b"]
    whole, paged = create_state(tmp_path / "whole"), create_state(tmp_path / "paged")
    apply_command(paged, RaiseFeatureLevelCommand(2))

    def create_command(key):
        selected_ids = generator.sample(ids, generator.randint(1, 2))
        match generator.choices(["put", "pairs", "delete", "overwritten"], [5, 4, 1, 1])[0]:
            case "put":
                return create_text_put(key, {each: generator.choice("xyz") for each in selected_ids})
            case "pairs":
                pairs = [TrainingPair(str(generator.randrange(12)), generator.choice(ids)) for _ in range(8)]
                return AddPairsCommand(key, pairs, generator.random() < 0.5)
            case "delete":
                return DeleteRecordsCommand(key, [each.encode() for each in selected_ids])
        rows = whole.store.rows
        row = generator.randrange(rows.row_count)
        return DeleteRowsCommand(key, [row], [rows.get_id(row)])

    for index in range(120):
        command = create_command(b"%d" % index) if index else create_text_put(b"0", dict.fromkeys(ids, "x"))
        assert apply_command(whole, command) == apply_command(paged, command)
        if not index:
            for query in range(20, 28):
                add_pair_of_earlier_release(whole, TrainingPair(str(query), "a"))
                add_pair_of_earlier_release(paged, TrainingPair(str(query), "a"))
        if generator.random() < 0.5:
            apply_command(paged, UpdatePairsCommand(list(paged.store.pairs.unfinished_updates)))
        if index % 40 == 20:
            paged.flush()
            paged = None
            paged = ShardState(tmp_path / "paged", is_replicated=True)
        if index % 10 == 9:
            asyncio.run(finish_pair_updates(create_leader(paged), [b"a", b"b"]))
            expected, actual = list_pairs(whole), list_pairs(paged)
            # A pair of an earlier release gets its text's hash only while that text is overwritten.
            assert [each[:2] + each[3:] for each in actual] == [each[:2] + each[3:] for each in expected]


def test_entries_with_pairs_read_no_stored_text(state, monkeypatch):
    pairs = [TrainingPair("further query", "a")]
    text_hashes = asyncio.run(_hash_pair_texts(create_leader(state), pairs))
    monkeypatch.delattr(DocumentStore, "_read_text_hash")
    apply_command(state, AddPairsCommand(b"key", pairs, text_hashes=text_hashes))
    assert len({text_hash for _, _, text_hash, _ in list_pairs(state)}) == 1
    apply_command(state, create_text_put(b"new", {"a": "new", "b": "old"}))
    asyncio.run(finish_pair_updates(create_leader(state), [b"a"]))
    assert len(list_queries(state)) == 2 * PAIRS_PER_ENTRY
