"""The secure sum of term statistics, and its independence from that of the weights."""

import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge.config import Settings
from tenbridge.coordinator.uploads import import_model
from tenbridge.encoder.lexical import LexicalModel, count_terms
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.encoder.model_file import replace_lexical_model
from tenbridge.protocol.training import Abstention, ShareStep, SumKind
from tenbridge.storage.models import ModelStore
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError
from tenbridge.training.samples import SiteSample
from tenbridge.training.site_round import SiteRound
from tests.training.consortium import start_consortium
from tests.training.support import SITES, ModelRound, get_signer
from tests.training.test_round_driver import restart_node, run_in_event_loop

TEXTS = ["cash deposit"] * 12 + ["wire transfer"] * 4


def load_candidate(consortium, outcome):
    return load_encoder(consortium.models.get_path(outcome.sha256))


def check_statistics(encoder, texts):
    expected = LexicalModel.from_counts(count_terms(texts), 1)
    assert encoder.lexical.document_count == len(texts)
    np.testing.assert_array_equal(encoder.lexical.idf_codes, expected.idf_codes)


@run_in_event_loop
async def test_round_without_pairs_publishes_the_statistics_of_redacted_consenting_sites(tmp_path):
    async with start_consortium(tmp_path, 4) as consortium:
        for index, node in enumerate(consortium.list_nodes()):
            node.sample = SiteSample([], [f"{text} Maria Lopez 48213907" for text in TEXTS])
            node.config = replace(node.config, train=index > 0, excluded_terms=("maria lopez",))
        outcome = await consortium.run_round()
        assert outcome.contributors == outcome.statistics_contributors == SITES[1:4]
        assert "no training pairs" in outcome.training_skip_reason
        assert outcome.rejection_reason is None
        assert consortium.nodes[0][0].job_types == []
        candidate = load_candidate(consortium, outcome)
        np.testing.assert_array_equal(candidate.get_parameters(), consortium.base.get_parameters())
        check_statistics(candidate, TEXTS * 3)


@pytest.mark.parametrize(("trainer_count", "crash_phase"), [(1, None), (2, None), (3, "share"), (3, "mask")])
@run_in_event_loop
async def test_weights_of_fewer_than_three_survivors_stay_masked(
    tmp_path, monkeypatch, trainer_count, crash_phase
):
    unmasked_kinds, reveal_shares = set(), SiteRound.reveal_shares

    def record_kind(state, step):
        unmasked_kinds.add(state._verifier.kind)
        return reveal_shares(state, step)

    monkeypatch.setattr(SiteRound, "reveal_shares", record_kind)
    async with start_consortium(tmp_path, 5) as consortium:
        for node in consortium.list_nodes()[trainer_count:]:
            node.sample = SiteSample([], TEXTS)

        async def restart_first_site(phase):
            if phase == crash_phase:
                await restart_node(consortium.nodes[0][0])

        outcome = await consortium.run_round(1, restart_first_site)
        assert unmasked_kinds == {SumKind.STATISTICS}
        assert outcome.statistics_contributors == SITES[bool(crash_phase) : 5]
        assert "needs 3 sites" in outcome.training_skip_reason
        parameters = load_candidate(consortium, outcome).get_parameters()
        np.testing.assert_array_equal(parameters, consortium.base.get_parameters())


@run_in_event_loop
async def test_sites_without_documents_do_not_count_as_contributors(tmp_path):
    async with start_consortium(tmp_path, 4) as consortium:
        for node in consortium.list_nodes()[2:]:
            node.sample = SiteSample([], ["48213907"])
        with pytest.raises(RoundFailedError, match="site-02, site-03: no documents"):
            await consortium.run_round()


@run_in_event_loop
async def test_weights_are_published_when_only_the_statistics_lack_sites(tmp_path):
    async with start_consortium(tmp_path, 5) as consortium:
        for node in consortium.list_nodes()[3:]:
            node.sample = SiteSample([], TEXTS)

        async def restart_sites_without_pairs(phase):
            if phase == "mask":
                for node in consortium.list_nodes()[3:]:
                    await restart_node(node)

        outcome = await consortium.run_round(1, restart_sites_without_pairs)
        assert (outcome.contributors, outcome.statistics_contributors) == (SITES[:3], ())
        candidate = load_candidate(consortium, outcome)
        assert candidate.lexical.document_count == 0
        assert (candidate.get_parameters() != consortium.base.get_parameters()).any()


def test_abstention_from_the_weights_cannot_lower_the_threshold_of_the_statistics():
    model = ModelRound(5, kind=SumKind.STATISTICS)
    announcements = list(model.run_phase(Phase.TRAIN, silent_sites=SITES[4:5]).values())
    abstention = get_signer(SITES[4]).sign_statement(Abstention(1, SITES[4], "no training pairs"))
    with pytest.raises(RoundProtocolError, match="InvalidSignature"):
        model.sites[SITES[0]].run_step(ShareStep([*announcements, abstention], 3))


@pytest.mark.parametrize("lexical_weight", [None, 0, 2.5])
@pytest.mark.parametrize("is_base_dense", [False, True])
@run_in_event_loop
async def test_round_takes_the_configured_lexical_weight(tmp_path, lexical_weight, is_base_dense):
    async with start_consortium(tmp_path, 1, lexical_weight=lexical_weight) as consortium:
        if is_base_dense:
            sha256 = consortium.models.add(replace_lexical_model(consortium.base.serialize(), None))
            manifest = consortium.base_manifest
            manifest = replace(manifest, model=replace(manifest.model, sha256=sha256))
            consortium.base_manifest = consortium.reference_manifest = manifest
        outcome = await consortium.run_round()
        expected_weight = consortium.base.default_lexical_weight if lexical_weight is None else lexical_weight
        assert load_candidate(consortium, outcome).lexical.weight == expected_weight
        assert outcome.rejection_reason is None


def test_initial_and_uploaded_models_take_the_configured_lexical_weight(tmp_path):
    models = ModelStore(tmp_path / "models")
    content = create_initial_model(Settings(encoder_buckets=256, lexical_weight=2.5))
    for setting, expected_weight in ((None, 2.5), (0, 0)):
        sha256 = import_model(content, models, tmp_path, setting).model.sha256
        assert load_encoder(models.get_path(sha256)).lexical.weight == expected_weight


def test_cluster_counts_no_private_document(start_cluster, tmp_path):
    cluster = start_cluster(
        settings={"encoder_buckets": 4096, "lexical_weight": 2},
        sites=1,
        shards=2,
        replicas=1,
        nodes_per_site=1,
    )
    texts = TEXTS + ["hawala broker"] * 20
    cluster.create_client(role="loader").put_documents(
        {"id": str(index), "text": text, "private": text not in TEXTS} for index, text in enumerate(texts)
    )
    coordinator = cluster.create_coordinator_client()
    info = coordinator.wait_for_round(coordinator.start_round())
    assert (info.state, info.statistics_contributors) == ("committed", ("site-00",))
    assert "no training pairs" in info.training_skip_reason
    coordinator.wait_for_version(info.model_version)
    (tmp_path / "model").write_bytes(coordinator.download_weights(info.model_version))
    encoder = load_encoder(tmp_path / "model")
    assert encoder.lexical.weight == 2
    check_statistics(encoder, TEXTS)
