"""The vocabulary of a large consortium, which keeps the words of one or two sites out of models."""

import asyncio
import dataclasses
import random
import string
import zlib

import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge.encoder.features import extract_features
from tenbridge.encoder.hashed import HashedEncoder
from tenbridge.encoder.lexical import extract_terms
from tenbridge.encoder.loading import load_encoder
from tenbridge.protocol.training import (
    RUN_ROUND_STEP,
    WORDS_PER_FILTER_BLOCK,
    StepRequest,
    SumKind,
    TrainStep,
)
from tenbridge.training import vocabulary_sum
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError
from tenbridge.training.jobs import EvaluateJob, MarkWordsJob, SelectWordsJob, TrainJob
from tenbridge.training.samples import SiteSample, split_pairs
from tenbridge.training.vocabulary import Vocabulary, select_words
from tenbridge.training.vocabulary_sum import (
    create_vocabulary_filter,
    create_vocabulary_layout,
    mark_words,
    select_shared_cells,
)
from tests.process.support import SEARCH_TIMEOUT_MS
from tests.support.async_waiting import wait_until
from tests.training.consortium import BUCKET_COUNT, DIMENSION, start_consortium
from tests.training.support import SITES, ModelRound
from tests.training.test_round_driver import restart_node, run_in_event_loop
from tests.training.test_statistics import load_candidate

KEY = bytes(32)
COMMON_WORDS = ["cash", "deposit", "wire", "transfer", "forged", "payslips", "loan", "card", "refund", "fee"]
SITE_COUNT = 7
MEMBERS = SITES[:SITE_COUNT]


def create_vocabulary(site_texts):
    """Uses the smallest filter, in the form that needs no check for collisions."""
    vocabulary_filter = create_vocabulary_filter(len(site_texts))._replace(is_truncating=True)
    block_count, word_count = vocabulary_filter.block_count, vocabulary_filter.max_site_words
    counters = sum(
        mark_words(select_words(SiteSample([], texts), word_count), KEY, block_count) for texts in site_texts
    )
    return Vocabulary(select_shared_cells(counters, block_count), KEY)


def create_random_words(count, seed):
    generator = random.Random(seed)
    return ["".join(generator.choices(string.ascii_lowercase, k=12)) for _ in range(count)]


def join_words(words):
    return [" ".join(words[start : start + 100]) for start in range(0, len(words), 100)]


def create_common_sample(seed, suffix=""):
    generator = random.Random(seed)
    documents = [generator.sample(COMMON_WORDS, 6) for _ in range(40)]
    pairs = [(" ".join(words[:2]) + suffix, " ".join(words) + suffix) for words in documents]
    return SiteSample(pairs, [document for _, document in pairs])


def load_common_samples(consortium):
    for index, site_nodes in enumerate(consortium.nodes):
        for node in site_nodes:
            node.sample = create_common_sample(index)


@pytest.mark.parametrize(
    ("common_text", "text", "expected_words"),
    [
        ("wire to", "Wire to Lopez, LOPEZ!", ["Wire", "to", ",", "!"]),
        ("o paid", "O'Dwyer paid", ["O'", "paid"]),
        ("Straße", "STRASSE Müller", ["STRASSE"]),
        ("lo pez", "Lo\u00adpez lo", ["lo"]),
        ("राम को", "रामू को", ["को"]),
        ("转账", "王𠮷转账", ["转账"]),
    ],
)
def test_filter_keeps_the_words_of_three_sites(common_text, text, expected_words):
    vocabulary = create_vocabulary([[text] * 600, [text], [common_text], [common_text], [common_text]])
    assert vocabulary.filter_text(text).split() == expected_words
    assert create_vocabulary([[text]] * 3).filter_text(text) == text


def test_pair_without_a_remaining_word_is_left_out():
    pairs = [("Lopez?", "wire Lopez"), ("wire", "Lopez"), ("wire Lopez", "wire")]
    assert create_vocabulary([["wire"]] * 3).filter_pairs(pairs) == [("wire  ", "wire")]
    assert Vocabulary(b"", b"").filter_pairs(pairs) == []


def test_collisions_of_full_samples_admit_no_word_of_one_site():
    generator = random.Random(0)
    site_words = [
        [
            "".join(generator.choices(string.ascii_lowercase, k=12))
            for _ in range(WORDS_PER_FILTER_BLOCK + 100)
        ]
        for _ in range(4)
    ]
    site_texts = [[" ".join([*words, "wire"]), "wire"] for words in site_words]
    assert len(select_words(SiteSample([], site_texts[0]), WORDS_PER_FILTER_BLOCK)) == WORDS_PER_FILTER_BLOCK
    assert create_vocabulary(site_texts).filter_text(site_texts[0][0]).split() == ["wire"]


@pytest.mark.parametrize("site_count", [255, 256])
def test_cell_that_every_site_marks_is_neither_clipped_nor_carried(site_count):
    layout, cell_type = create_vocabulary_layout(site_count), np.min_scalar_type(site_count)
    assert layout.statistics_size == len(mark_words([], KEY, site_count))
    counters = np.ones(4 // cell_type.itemsize, cell_type).view(np.uint32)
    layout = replace(layout, statistics_size=1)
    payload = layout.encode_contribution(np.empty(0, np.float32), counters, np.random.default_rng(0))
    total = layout.split_sections(payload)[0][1:] * np.uint32(site_count)
    assert set(total.view(cell_type)) == {site_count}


def test_group_key_is_common_to_the_sites_and_new_in_each_sum():
    keys = []
    for seed in range(2):
        model = ModelRound(4, seed=seed, kind=SumKind.VOCABULARY)
        model.run_phases(dropouts={Phase.SHARE: SITES[:1]})
        model.check_aggregate()
        (key,) = {model.sites[site].state.group_key for site in SITES[1:4]}
        keys.append(key)
    assert len(keys[0]) == 32
    assert keys[0] != keys[1]


@pytest.mark.parametrize(("holder_count", "is_encoder_fast"), [(1, False), (2, True), (3, True)])
@run_in_event_loop
async def test_model_depends_on_a_name_only_if_three_sites_hold_it(
    tmp_path, monkeypatch, holder_count, is_encoder_fast
):
    monkeypatch.setattr(HashedEncoder, "is_fast", is_encoder_fast)
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        load_common_samples(consortium)
        for node in consortium.list_nodes():
            node.run_isolated = node.run
        without_name = load_candidate(consortium, await consortium.run_round(1))
        for index in range(holder_count):
            consortium.nodes[index][0].sample = create_common_sample(index, " Okonkwo")
        outcome = await consortium.run_round(2)
        assert outcome.contributors == outcome.statistics_contributors == MEMBERS
        assert consortium.recorded_phases[:3] == ["vocabulary", "train", "share"]
        model = load_candidate(consortium, outcome)
        await wait_until(lambda: not consortium.list_round_files())

    is_published = holder_count == 3
    assert np.array_equal(model.lexical.idf_codes, without_name.lexical.idf_codes) != is_published
    # The average length counts every word, but depends on no spelling.
    assert model.lexical.average_length == pytest.approx(
        without_name.lexical.average_length + holder_count / SITE_COUNT
    )
    without_name.lexical = dataclasses.replace(
        without_name.lexical, average_length=model.lexical.average_length
    )
    base_parameters = consortium.base.get_parameters()
    assert (model.serialize(base_parameters) == without_name.serialize(base_parameters)) != is_published
    changed_rows = (model.get_parameters() != base_parameters).reshape(-1, DIMENSION).any(axis=1)
    common_texts = [f"{first} {second}" for first in COMMON_WORDS for second in COMMON_WORDS]
    common_rows = set(extract_features(common_texts, BUCKET_COUNT).buckets)
    assert changed_rows.any()
    assert common_rows.issuperset(np.flatnonzero(changed_rows)) != is_published
    assert model.score_documents("Okonkwo", ["cash deposit", "cash Okonkwo", "wire fee"]).argmax() == 1


@pytest.fixture
def counted_words(monkeypatch):
    """The words that reach the statistics of any site."""
    words, count_statistics = set(), HashedEncoder.count_statistics

    def record_words(encoder, texts):
        words.update(" ".join(texts).split())
        return count_statistics(encoder, texts)

    monkeypatch.setattr(HashedEncoder, "count_statistics", record_words)
    return words


@run_in_event_loop
async def test_all_words_of_three_sites_are_kept_however_many_there_are(tmp_path, counted_words):
    """The first filter overflows. It would admit about 20 of the words of two sites."""
    shared_words, private_words = create_random_words(20_000, 0), create_random_words(100_000, 1)
    async with start_consortium(tmp_path, 3, vocabulary_member_count=3) as consortium:
        for node, words in zip(consortium.list_nodes(), (private_words, private_words, []), strict=True):
            node.sample = SiteSample([], join_words(words + shared_words))
        outcome = await consortium.run_round(1)
        assert counted_words.issuperset(shared_words)
        assert len(counted_words.intersection(private_words)) <= 3
        assert consortium.recorded_phases.count("vocabulary") == 2
        assert "vocabulary_word_limit" not in outcome.evaluation

        consortium.base_manifest = replace(consortium.base_manifest, evaluation=outcome.evaluation)
        await consortium.run_round(2)
        assert consortium.recorded_phases.count("vocabulary") == 3


@run_in_event_loop
async def test_words_beyond_the_largest_filter_are_reported(tmp_path, monkeypatch, counted_words):
    monkeypatch.setattr(vocabulary_sum, "_MAX_BLOCK_COUNT", 6)
    private_words = create_random_words(70_000, 1)
    async with start_consortium(tmp_path, 3, vocabulary_member_count=3) as consortium:
        for node, words in zip(consortium.list_nodes(), (private_words, private_words, []), strict=True):
            node.sample = SiteSample([], [*join_words(words), "wire fee", "fee wire"])
        outcome = await consortium.run_round()
    assert counted_words == {"wire", "fee"}
    assert outcome.evaluation["vocabulary_word_limit"] == WORDS_PER_FILTER_BLOCK


@run_in_event_loop
async def test_average_length_counts_the_words_outside_the_vocabulary(tmp_path):
    texts = [f"wire fee {' '.join(create_random_words(8, seed))}" for seed in range(SITE_COUNT)]
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        for node, text in zip(consortium.list_nodes(), texts, strict=True):
            node.sample = SiteSample([], [text])
        lexical = load_candidate(consortium, await consortium.run_round()).lexical
    assert lexical.average_length == extract_terms(texts).total_length / SITE_COUNT == 10


@run_in_event_loop
async def test_vocabulary_sum_has_no_counts_and_other_cells_in_each_round(tmp_path, monkeypatch):
    sums, compute_aggregate = [], CoordinatorRound.compute_aggregate

    def record_sum(state):
        if state.kind is SumKind.VOCABULARY:
            sums.append(compute_aggregate(state)[1].view(np.uint8))
        return compute_aggregate(state)

    monkeypatch.setattr(CoordinatorRound, "compute_aggregate", record_sum)
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        for node in consortium.list_nodes():
            node.config = replace(node.config, excluded_terms=("lopez",))
            node.sample = SiteSample([], ["48213907 Lopez ."])
        consortium.nodes[0][0].sample = SiteSample([], ["Okonkwo"] * 600)
        await consortium.run_round(1)
        await consortium.run_round(2)
    assert [cells.max() for cells in sums] == [1, 1]
    assert 0 < sums[0].sum() <= 8
    assert not np.array_equal(*sums)
    assert not any(zlib.decompress(select_shared_cells(sums[0].view(np.uint32), SITE_COUNT)))


@run_in_event_loop
async def test_held_out_pairs_are_those_of_the_unfiltered_sample(tmp_path, monkeypatch):
    trained_pairs, train = [], HashedEncoder.train

    def record_pairs(encoder, pairs, *arguments):
        trained_pairs.extend(pairs)
        return train(encoder, pairs, *arguments)

    monkeypatch.setattr(HashedEncoder, "train", record_pairs)
    words = [f"{first}{second}" for first in COMMON_WORDS for second in COMMON_WORDS]
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        for node in consortium.list_nodes():
            node.sample = SiteSample([], words)
        pairs = [(word, f"{word} Okonkwo") for word in words]
        consortium.nodes[0][0].sample = SiteSample(pairs, words)
        assert "no training pairs" in (await consortium.run_round()).training_skip_reason
    training_pairs, held_out_pairs = split_pairs(pairs)
    assert held_out_pairs
    assert trained_pairs == [(query, f"{query}  ") for query, _ in training_pairs]


@pytest.mark.parametrize(("site_count", "member_count", "has_vocabulary"), [(3, 3, True), (7, 8, False)])
@run_in_event_loop
async def test_setting_selects_the_consortia_with_a_vocabulary(
    tmp_path, site_count, member_count, has_vocabulary
):
    async with start_consortium(tmp_path, site_count, vocabulary_member_count=member_count) as consortium:
        load_common_samples(consortium)
        assert (await consortium.run_round()).contributors == SITES[:site_count]
        assert ("vocabulary" in consortium.recorded_phases) == has_vocabulary


@run_in_event_loop
async def test_abstaining_sites_lower_the_thresholds(tmp_path):
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        load_common_samples(consortium)
        nodes = consortium.list_nodes()
        for node in nodes[:2]:
            node.config = replace(node.config, train=False)
        for node in nodes[2:3]:
            node.sample = SiteSample([], [])
        nodes[3].sample = SiteSample([("Okonkwo", "cash")], ["cash"])
        outcome = await consortium.run_round()
        assert (outcome.contributors, outcome.statistics_contributors) == (MEMBERS[4:], MEMBERS[3:])
        assert nodes[0].job_types == []


@run_in_event_loop
async def test_round_without_a_vocabulary_trains_nothing(tmp_path):
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        for node in consortium.list_nodes()[2:]:
            node.sample = SiteSample([], [])
        with pytest.raises(RoundFailedError, match=r"the vocabulary was not summed.*no documents"):
            await consortium.run_round()
        assert not any(TrainJob in node.job_types for node in consortium.list_nodes())


@pytest.mark.parametrize("phase", ["train", "share", "evaluate"])
@pytest.mark.parametrize("restart_count", [1, 3])
@run_in_event_loop
async def test_restarted_node_contributes_no_unfiltered_text(tmp_path, phase, restart_count):
    """One restart is a dropout. With three, a round that is not yet unmasked starts again."""
    async with start_consortium(tmp_path, SITE_COUNT) as consortium:
        load_common_samples(consortium)
        consortium.nodes[0][0].sample = create_common_sample(0, " Okonkwo")

        async def restart_nodes(name):
            if name == phase and consortium.recorded_phases.count(name) == 1:
                for node in consortium.list_nodes()[:restart_count]:
                    await restart_node(node)

        outcome = await consortium.run_round(1, restart_nodes)
        is_dropped = restart_count == 1 and phase != "evaluate"
        assert outcome.contributors == outcome.statistics_contributors == MEMBERS[is_dropped:]
        assert outcome.evaluation["evaluating_site_count"] == len(MEMBERS) - is_dropped
        lexical = load_candidate(consortium, outcome).lexical
        assert lexical.parse_query("okonkwo cash").list_terms()["weight"].max() == pytest.approx(
            lexical.parse_query("nakamura cash").list_terms()["weight"].max()
        )


@pytest.mark.parametrize(
    ("job_type", "is_dropped"),
    [(SelectWordsJob, False), (MarkWordsJob, True), (TrainJob, True), (EvaluateJob, False)],
)
@run_in_event_loop
async def test_second_node_takes_over_only_steps_without_the_key(tmp_path, job_type, is_dropped):
    async def fail_job(job):
        if isinstance(job, job_type):
            raise OSError("No space left on device")

    async with start_consortium(tmp_path, SITE_COUNT, node_count=2) as consortium:
        load_common_samples(consortium)
        consortium.nodes[0][0].job_hook = fail_job
        outcome = await consortium.run_round()
        assert outcome.contributors == outcome.statistics_contributors == MEMBERS[is_dropped:]
        assert outcome.evaluation["evaluating_site_count"] == len(MEMBERS) - is_dropped


@pytest.mark.parametrize(
    "kinds", [(SumKind.VOCABULARY, SumKind.WEIGHTS), (SumKind.WEIGHTS, SumKind.VOCABULARY)]
)
@run_in_event_loop
async def test_node_refuses_a_step_that_would_take_a_second_sample(tmp_path, kinds):
    async with start_consortium(tmp_path, 1) as consortium:
        peer = consortium.network.get_peer("site-00-node-0")
        step = TrainStep(consortium.base_manifest.model.sha256, 1, 60)
        await peer.call(RUN_ROUND_STEP, StepRequest(1, kinds[0], step, 30), 60)
        with pytest.raises(RoundProtocolError, match="after another sum"):
            await peer.call(RUN_ROUND_STEP, StepRequest(1, kinds[1], step, 30), 60)


@run_in_event_loop
async def test_round_ends_although_a_word_selection_never_does(tmp_path):
    async with start_consortium(tmp_path, SITE_COUNT, round_timeout_s=1.0) as consortium:
        for node in consortium.list_nodes():
            node.job_hook = lambda job: asyncio.Event().wait()
        with pytest.raises(RoundFailedError):
            await consortium.run_round()
        await wait_until(lambda: not consortium.list_round_files())


def test_cluster_publishes_no_name_of_one_site_and_finds_it(start_cluster, tmp_path):
    cluster = start_cluster(
        settings={"encoder_buckets": BUCKET_COUNT},
        sites=SITE_COUNT,
        shards=1,
        replicas=1,
        nodes_per_site=1,
    )
    for index, site in enumerate(MEMBERS):
        texts = create_common_sample(index, " Okonkwo" * (index == 1)).texts
        cluster.create_client(site, "loader").put_documents(
            {"id": str(number), "text": text} for number, text in enumerate(texts)
        )
    coordinator = cluster.create_coordinator_client()
    info = coordinator.wait_for_round(coordinator.start_round())
    assert (info.state, info.statistics_contributors) == ("committed", MEMBERS)
    coordinator.wait_for_version(info.model_version)
    (tmp_path / "model").write_bytes(coordinator.download_weights(info.model_version))
    words = ["okonkwo", "nakamura", "cash"]
    name_score, absent_score, common_score = load_encoder(tmp_path / "model").lexical.score_texts(
        [" ".join(words)], words
    )[0]
    assert name_score == absent_score > common_score
    hits = (
        cluster.create_client(read_retry_timeout_s=120).search("Okonkwo", timeout_ms=SEARCH_TIMEOUT_MS).hits
    )
    assert {hit.site for hit in hits} == {MEMBERS[1]}
