"""Release 0.1.0 held out queries, so its models were trained on the documents that are now held out."""

import random
import string

import pytest
from msgspec.structs import replace

from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.rollout.state import select_newest_model
from tenbridge.training.release_gate import plan_round
from tenbridge.training.samples import SiteSample, split_pairs
from tests.training.consortium import start_consortium
from tests.training.test_round_driver import run_in_event_loop

ORIGINS = {
    "upload": {},
    "old round": {"round": 1},
    "rejected old round": {"round": 1, "rejection_reason": "worse"},
    "round": {"round": 2, "counted_document_count": 0},
    "rollback to 1": {"rollback_of": 1},
    "rollback to 2": {"rollback_of": 2},
}


@pytest.mark.parametrize(
    ("origins", "expected"),
    [
        (["round"], False),
        (["rejected old round", "round"], False),
        (["old round"], True),
        (["old round", "round", "round"], True),
        (["old round", "upload", "round"], False),
        (["old round", "rollback to 1"], False),
        (["old round", "upload", "rollback to 2", "round"], True),
    ],
)
def test_only_descendants_of_an_old_round_hold_out_queries(origins, expected):
    manifests = {
        version: Manifest(model=ModelReference(version, "0" * 64, 8), encoder={}, **ORIGINS[origin])
        for version, origin in enumerate(["upload", *origins], 1)
    }
    assert plan_round(manifests, select_newest_model(manifests)).splits_by_query == expected


@run_in_event_loop
async def test_gate_does_not_score_the_reference_on_its_training_pairs(tmp_path):
    """Queries and documents are unrelated, so only a memorised pair ranks above chance."""
    generator = random.Random(0)
    words = ["".join(generator.choices(string.ascii_lowercase, k=8)) for _ in range(800)]
    pairs = list(zip(words[:400], words[400:], strict=True))
    async with start_consortium(tmp_path, 3) as consortium:
        for node in consortium.list_nodes():
            node.sample = SiteSample(pairs, words[400:])
        base, manifest = consortium.base, consortium.base_manifest
        update = base.train(split_pairs(pairs, by_query=True)[0], 0)
        sha256 = consortium.models.add(base.serialize(base.get_parameters() + 5 * update))
        manifest = replace(manifest, model=replace(manifest.model, sha256=sha256))
        consortium.base_manifest = consortium.reference_manifest = manifest
        assert (await consortium.run_round(1)).evaluation["dense_held_out_base_mrr"] > 0.5
        outcome = await consortium.run_round(2, splits_by_query=True)
        assert outcome.evaluation["dense_held_out_base_mrr"] < 0.1
        assert outcome.evaluation["dense_held_out_candidate_mrr"] < 0.1
        assert outcome.rejection_reason is None
