import asyncio
import functools
import inspect
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge import files
from tenbridge.encoder.hashed import HashedEncoder
from tenbridge.encoder.hashed_training import MAX_STEP_NORM
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.loading import load_encoder
from tenbridge.encoder.model_file import replace_lexical_model
from tenbridge.errors import DeadlineExceededError, NotFoundError, UnavailableError
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.protocol.training import (
    MODEL_SUM_KINDS,
    READ_MASKED_UPDATE,
    RUN_ROUND_STEP,
    StepRequest,
    SumKind,
    TrainStep,
)
from tenbridge.training import coordinator_round
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.errors import RoundFailedError
from tenbridge.training.jobs import EvaluateJob, MaskJob, TrainJob
from tenbridge.training.samples import SiteSample
from tenbridge.training.statistics import create_layouts
from tenbridge.transport.peer import Peer
from tests.support.async_waiting import wait_until
from tests.training.consortium import create_sample, start_consortium
from tests.training.support import SITES

REPLY_TIMEOUT_S = 2.0
JOBS_OF_ONE_ROUND = [TrainJob, MaskJob, MaskJob, EvaluateJob]


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**arguments):
        asyncio.run(test(**arguments))

    run_test.__signature__ = inspect.signature(test)
    return run_test


@pytest.fixture(autouse=True)
def shorten_reply_timeout(monkeypatch):
    monkeypatch.setattr(coordinator_round, "MAX_REPLY_TIMEOUT_S", REPLY_TIMEOUT_S)


@pytest.fixture
def unmasked_sums(monkeypatch):
    """The kind and the contributors of each sum that the coordinator computes."""
    sums, compute_aggregate = [], coordinator_round.CoordinatorRound.compute_aggregate

    def record_sum(state):
        sums.append((state.kind, state.contributors))
        return compute_aggregate(state)

    monkeypatch.setattr(coordinator_round.CoordinatorRound, "compute_aggregate", record_sum)
    return sums


async def restart_node(node, **config_changes):
    node.network.close()
    await asyncio.sleep(0.01)
    node.config = replace(node.config, **config_changes)
    await node.start()


def use_plain_averaging(monkeypatch):
    monkeypatch.setattr(HashedEncoder, "compute_step", lambda self, mean_update, count: mean_update)


def patch_training(monkeypatch, values_by_site):
    """Make the update of site i equal `values_by_site[i]` in every coordinate."""
    values = {
        pair: value for index, value in enumerate(values_by_site) for pair in create_sample(index).pairs
    }
    monkeypatch.setattr(
        HashedEncoder,
        "train",
        lambda self, pairs, *_: np.full_like(self.get_parameters(), values[pairs[0]]),
    )
    use_plain_averaging(monkeypatch)


def check_mean_update(consortium, outcome, expected_value):
    parameters = load_encoder(consortium.models.get_path(outcome.sha256)).get_parameters()
    np.testing.assert_allclose(parameters - consortium.base.get_parameters(), expected_value, atol=6e-4)


@pytest.mark.parametrize("site_count", [1, 2, 3])
@run_in_event_loop
async def test_round_yields_an_evaluated_model_and_leaves_no_files(tmp_path, site_count):
    async with start_consortium(tmp_path, site_count) as consortium:
        outcome = await consortium.run_round()
        assert (outcome.contributors, outcome.private_updates) == (SITES[:site_count], site_count == 3)
        assert outcome.rejection_reason is None
        assert outcome.evaluation["identifier_query_count"] == 30 * site_count
        assert consortium.recorded_phases == ["train", "share", "mask", "confirm", "unmask", "evaluate"]
        candidate = load_encoder(consortium.models.get_path(outcome.sha256))
        assert (candidate.get_parameters() != consortium.base.get_parameters()).any()
        await wait_until(lambda: not consortium.list_round_files())


@run_in_event_loop
async def test_lost_replies_in_every_phase_repeat_no_work(tmp_path, monkeypatch):
    call, lost_replies = Peer.call, set()

    async def lose_first_reply(peer, method, request, timeout_s):
        reply = await call(peer, method, request, timeout_s)
        if method is READ_MASKED_UPDATE or (method is RUN_ROUND_STEP and reply.result is not None):
            key = (
                peer.name,
                request.kind,
                request.offset if method is READ_MASKED_UPDATE else type(request.step),
            )
            if key not in lost_replies:
                lost_replies.add(key)
                raise DeadlineExceededError("the reply was lost")
        return reply

    monkeypatch.setattr(Peer, "call", lose_first_reply)
    patch_training(monkeypatch, [0.003, 0.006, 0.021])
    async with start_consortium(tmp_path, 3) as consortium:
        check_mean_update(consortium, await consortium.run_round(), 0.01)
        layouts = create_layouts(consortium.base, 3).values()
        chunk_count = sum(-(-layout.byte_count // TRANSFER_CHUNK_BYTES) for layout in layouts)
        assert len(lost_replies) == 3 * (2 * len(Phase) - 1 + chunk_count)
        assert all(node.job_types == JOBS_OF_ONE_ROUND for node in consortium.list_nodes())


@pytest.mark.parametrize("phase", list(Phase)[1:], ids=str)
@run_in_event_loop
async def test_restarted_node_is_a_dropout_and_joins_the_next_round(tmp_path, monkeypatch, phase):
    patch_training(monkeypatch, [0.05, 0.01, 0.01, 0.01])
    async with start_consortium(tmp_path, 4) as consortium:

        async def restart_first_site(name):
            if name == str(phase):
                await restart_node(consortium.nodes[0][0])

        outcome = await consortium.run_round(1, restart_first_site)
        has_uploaded = phase.value > Phase.MASK.value
        assert outcome.contributors == (SITES[:4] if has_uploaded else SITES[1:4])
        check_mean_update(consortium, outcome, 0.02 if has_uploaded else 0.01)
        assert (await consortium.run_round(2)).contributors == SITES[:4]


@run_in_event_loop
async def test_dead_site_is_dropped_while_a_slow_site_is_awaited(tmp_path):
    async with start_consortium(tmp_path, 4, node_count=2) as consortium:
        for node in (*consortium.nodes[0], consortium.nodes[1][0]):
            node.network.close()
        consortium.nodes[2][0].job_hook = lambda job: asyncio.sleep(
            1.5 * REPLY_TIMEOUT_S * isinstance(job, TrainJob)
        )
        assert (await consortium.run_round()).contributors == SITES[1:4]
        assert consortium.nodes[1][1].job_types == JOBS_OF_ONE_ROUND


@run_in_event_loop
async def test_sites_with_nan_without_pairs_or_opted_out_do_not_contribute(tmp_path, monkeypatch):
    patch_training(monkeypatch, [np.nan, 1, 1, 0.01, 0.01, 0.01])
    async with start_consortium(tmp_path, 6) as consortium:
        consortium.nodes[1][0].sample = SiteSample([], ["a document"])
        await restart_node(consortium.nodes[2][0], train=False)
        outcome = await consortium.run_round()
        assert outcome.contributors == SITES[3:6]
        assert outcome.statistics_contributors == SITES[:2] + SITES[3:6]
        check_mean_update(consortium, outcome, 0.01)


@run_in_event_loop
async def test_round_without_pairs_and_documents_fails_with_both_reasons(tmp_path):
    async with start_consortium(tmp_path, 3) as consortium:
        for node in consortium.list_nodes():
            node.sample = SiteSample([], [])
        with pytest.raises(RoundFailedError, match=r"no training pairs.*no documents"):
            await consortium.run_round()


@run_in_event_loop
async def test_harmful_update_is_rejected(tmp_path, monkeypatch):
    monkeypatch.setattr(HashedEncoder, "train", lambda self, *_: 0.5 - self.get_parameters())
    use_plain_averaging(monkeypatch)
    async with start_consortium(tmp_path, 3) as consortium:
        assert "identifier_mrr fell" in (await consortium.run_round()).rejection_reason


@run_in_event_loop
async def test_candidate_that_equals_its_base_is_rejected_against_a_better_version(tmp_path, monkeypatch):
    monkeypatch.setattr(HashedEncoder, "train", lambda self, *_: 0 * self.get_parameters())
    async with start_consortium(tmp_path, 1) as consortium:
        consortium.nodes[0][0].sample = create_sample(0, 400)
        collapsed = consortium.models.add(
            consortium.base.serialize(np.ones_like(consortium.base.get_parameters()))
        )
        best = consortium.reference_manifest
        consortium.base_manifest = replace(best, model=replace(best.model, version=2, sha256=collapsed))
        outcome = await consortium.run_round()
        assert "dense_held_out_mrr fell" in outcome.rejection_reason
        assert outcome.best_version == outcome.evaluation["reference_version"] == 1


@run_in_event_loop
async def test_step_is_scaled_as_planned(tmp_path, monkeypatch):
    patch_training(monkeypatch, [0.04] * 3)
    async with start_consortium(tmp_path, 3) as consortium:
        check_mean_update(consortium, await consortium.run_round(1, step_scale=0.5), 0.02)
        check_mean_update(consortium, await consortium.run_round(2, step_scale=0.125), 0.005)


@run_in_event_loop
async def test_step_of_extreme_updates_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(HashedEncoder, "train", lambda self, *_: np.ones_like(self.get_parameters()))
    async with start_consortium(tmp_path, 3) as consortium:
        candidate = load_encoder(consortium.models.get_path((await consortium.run_round()).sha256))
        step_norm = np.linalg.norm(candidate.get_parameters() - consortium.base.get_parameters())
        assert MAX_STEP_NORM / 2 < step_norm < MAX_STEP_NORM * 1.001


@run_in_event_loop
async def test_failed_job_is_retried_and_its_text_stays_at_the_site(tmp_path):
    async with start_consortium(tmp_path, 3) as consortium:
        node = consortium.nodes[0][0]

        async def fail_first_attempt(job):
            if node.job_types.count(type(job)) == 1:
                raise OSError("confidential")

        async def fail_every_attempt(job):
            raise OSError("confidential")

        node.job_hook = fail_first_attempt
        assert (await consortium.run_round(1)).contributors == SITES[:3]
        node.job_hook = fail_every_attempt
        with pytest.raises(RoundFailedError, match=r"\(site-00: TrainStep failed with OSError\)$"):
            await consortium.run_round(2)


@pytest.mark.parametrize("timeout_s", [1e-4, 0.05, 1.0])
@run_in_event_loop
async def test_round_ends_although_training_never_does(tmp_path, timeout_s):
    async with start_consortium(tmp_path, 3, round_timeout_s=timeout_s) as consortium:
        consortium.nodes[0][0].job_hook = lambda job: asyncio.Event().wait()
        with pytest.raises(RoundFailedError):
            await consortium.run_round()
        await wait_until(lambda: not consortium.list_round_files())


@run_in_event_loop
async def test_cancelled_round_is_discarded_and_cannot_restart(tmp_path):
    async with start_consortium(tmp_path, 3) as consortium:
        consortium.nodes[0][0].job_hook = lambda job: asyncio.Event().wait()
        task = asyncio.create_task(consortium.run_round(5))
        await wait_until(lambda: all(node.job_types for node in consortium.list_nodes()))
        task.cancel()
        await wait_until(
            lambda: task.cancelled() and not (tmp_path / "site-00-node-0/training/round-5").exists()
        )
        peer = consortium.network.get_peer("site-00-node-0")
        for round_number in (4, 5):
            with pytest.raises(NotFoundError, match="has ended"):
                await peer.call(
                    RUN_ROUND_STEP,
                    StepRequest(round_number, SumKind.WEIGHTS, TrainStep("0" * 64, 3, 10), 0),
                    10,
                )


@run_in_event_loop
async def test_second_node_trains_if_the_first_answers_but_is_stalled(tmp_path):
    async with start_consortium(tmp_path, 1, node_count=2, round_timeout_s=40) as consortium:
        consortium.nodes[0][0].job_hook = lambda job: asyncio.Event().wait()
        outcome = await consortium.run_round()
        assert (outcome.contributors, outcome.training_skip_reason) == (SITES[:1], None)


@run_in_event_loop
async def test_failures_of_a_second_trainer_do_not_drop_the_site(tmp_path):
    async def fail_job(job):
        raise MemoryError

    async with start_consortium(tmp_path, 1, node_count=2, round_timeout_s=40) as consortium:
        first, second = consortium.nodes[0]
        first.job_hook, second.job_hook = lambda job: wait_until(lambda: len(second.job_types) > 4), fail_job
        assert (await consortium.run_round()).training_skip_reason is None


@run_in_event_loop
async def test_statistics_commit_if_too_few_trainers_evaluate(tmp_path):
    async def stop_trainer(phase):
        if phase == "evaluate":
            consortium.nodes[0][0].network.close()

    async with start_consortium(tmp_path, 4) as consortium:
        consortium.nodes[3][0].sample = SiteSample([], create_sample(3).texts)
        outcome = await consortium.run_round(phase_hook=stop_trainer)
        assert "phase=evaluate" in outcome.training_skip_reason
        assert outcome.statistics_contributors == SITES[:4]
        check_mean_update(consortium, outcome, 0)


@run_in_event_loop
async def test_slow_training_is_cancelled_and_the_statistics_commit(tmp_path, monkeypatch):
    cancellation = asyncio.Event()

    async def run_isolated(job, result_type):
        if isinstance(job, EvaluateJob):
            return await node.run(job, result_type)
        try:
            await asyncio.Event().wait()
        finally:
            cancellation.set()

    monkeypatch.setattr(HashedEncoder, "is_fast", False)
    monkeypatch.setattr(HashedEncoder, "train", lambda *_: 1 / 0)
    async with start_consortium(tmp_path, 1, round_timeout_s=40) as consortium:
        node = consortium.nodes[0][0]
        node.run_isolated = run_isolated
        outcome = await consortium.run_round()
        assert "missed the deadline" in outcome.training_skip_reason
        assert outcome.statistics_contributors == SITES[:1]
        await wait_until(cancellation.is_set)


@run_in_event_loop
async def test_round_without_pairs_keeps_an_uploaded_lexical_weight(tmp_path):
    async with start_consortium(tmp_path, 1) as consortium:
        sha256 = consortium.models.add(replace_lexical_model(consortium.base.serialize(), LexicalModel(3)))
        manifest = replace(
            consortium.base_manifest, model=replace(consortium.base_manifest.model, sha256=sha256)
        )
        consortium.base_manifest = consortium.reference_manifest = manifest
        consortium.nodes[0][0].sample = SiteSample([], create_sample(0).texts)
        assert (await consortium.run_round()).evaluation["lexical_weight"] == 3


@run_in_event_loop
async def test_incomplete_removal_of_round_files_is_repeated(tmp_path, monkeypatch):
    async with start_consortium(tmp_path, 1) as consortium:
        removals = iter([lambda *_, **__: None, shutil.rmtree])
        monkeypatch.setattr(shutil, "rmtree", lambda *args, **kwargs: next(removals)(*args, **kwargs))
        await consortium.run_round()
        await wait_until(lambda: not consortium.list_round_files())


@pytest.mark.parametrize("phase", list(Phase)[1:], ids=str)
@pytest.mark.parametrize("node_count", [1, 2], ids=["restarted", "dead"])
@run_in_event_loop
async def test_round_of_three_sites_survives_the_loss_of_one_node(tmp_path, monkeypatch, phase, node_count):
    patch_training(monkeypatch, [0.003, 0.006, 0.021])
    async with start_consortium(tmp_path, 3, node_count=node_count) as consortium:

        async def interrupt_training_node(name):
            if name == str(phase) and consortium.recorded_phases.count(name) == 1:
                node = next(node for node in consortium.nodes[0] if node.job_types)
                node.network.close()
                if node_count == 1:
                    await restart_node(node)

        outcome = await consortium.run_round(1, interrupt_training_node)
        assert outcome.contributors == SITES[:3]
        check_mean_update(consortium, outcome, 0.01)


@run_in_event_loop
async def test_sites_compare_the_identifier_probes_with_the_origin(tmp_path, monkeypatch):
    monkeypatch.setattr(HashedEncoder, "train", lambda self, *_: 0.5 - self.get_parameters())
    use_plain_averaging(monkeypatch)
    async with start_consortium(tmp_path, 3, lexical_weight=0) as consortium:
        outcome = await consortium.run_round(origin=consortium.base_manifest)
        assert "origin_identifier_mrr fell" in outcome.rejection_reason


@pytest.mark.parametrize("job_type", [TrainJob, MaskJob, EvaluateJob])
@run_in_event_loop
async def test_another_node_replaces_one_whose_disk_is_full(tmp_path, job_type):
    async def fail_job(job):
        if isinstance(job, job_type):
            raise OSError("No space left on device")

    async with start_consortium(tmp_path, 3, node_count=2) as consortium:
        consortium.nodes[0][0].job_hook = fail_job
        outcome = await consortium.run_round()
        assert outcome.contributors == outcome.statistics_contributors == SITES[:3]


@pytest.mark.parametrize("phase", ["unmask", "evaluate"])
@run_in_event_loop
async def test_round_unmasks_the_sums_of_one_set_of_sites(tmp_path, unmasked_sums, phase):
    async def interrupt_two_sites(name):
        if name == phase and consortium.recorded_phases.count(name) == 1:
            await restart_node(consortium.nodes[2][0])
            consortium.nodes[3][0].network.close()

    async with start_consortium(tmp_path, 4) as consortium:
        outcome = await consortium.run_round(1, interrupt_two_sites)
        assert sorted(unmasked_sums) == sorted((kind, outcome.contributors) for kind in MODEL_SUM_KINDS)


@run_in_event_loop
async def test_failed_evaluation_starts_no_further_attempt(tmp_path):
    async def fail_evaluation(job):
        if isinstance(job, EvaluateJob):
            raise MemoryError

    async with start_consortium(tmp_path, 3) as consortium:
        consortium.nodes[0][0].job_hook = fail_evaluation
        with pytest.raises(RoundFailedError, match="EvaluateStep failed"):
            await consortium.run_round()
        assert consortium.recorded_phases.count("unmask") == 1


@run_in_event_loop
async def test_site_that_has_opted_out_takes_no_new_sample_for_the_evaluation(tmp_path):
    async def opt_out(phase):
        if phase == "evaluate":
            await restart_node(consortium.nodes[0][0], train=False)

    async with start_consortium(tmp_path, 4) as consortium:
        assert (await consortium.run_round(1, opt_out)).evaluation["evaluating_site_count"] == 3
        assert consortium.nodes[0][0].job_types == JOBS_OF_ONE_ROUND[:-1]


@pytest.mark.parametrize(
    ("job_type", "is_stall_reported", "round_timeout_s"),
    [(TrainJob, True, 1800), (EvaluateJob, True, 1800), (EvaluateJob, False, 40)],
)
@run_in_event_loop
async def test_another_node_replaces_one_whose_disk_hangs(
    tmp_path, monkeypatch, job_type, is_stall_reported, round_timeout_s
):
    async def block_job(job):
        if isinstance(job, job_type):
            monkeypatch.setattr(files, "_write_start_times", {"write": 0.0} if is_stall_reported else {})
            await asyncio.Event().wait()

    async with start_consortium(tmp_path, 1, node_count=2, round_timeout_s=round_timeout_s) as consortium:
        consortium.nodes[0][0].job_hook = block_job
        outcome = await asyncio.wait_for(consortium.run_round(), 60)
        assert (outcome.contributors, outcome.training_skip_reason) == (SITES[:1], None)


@pytest.mark.parametrize(("timeout_count", "expected_site_count"), [(1, 4), (1_000, 3)])
@run_in_event_loop
async def test_refusal_of_a_second_node_leaves_the_evaluation_to_the_first(
    tmp_path, monkeypatch, timeout_count, expected_site_count
):
    call, timeouts = Peer.call, []

    async def opt_out_and_time_out(phase):
        if phase != "evaluate":
            return
        for node in consortium.nodes[0]:
            node.config = replace(node.config, train=False)
        (trainer_name,) = (node.config.name for node in consortium.nodes[0] if MaskJob in node.job_types)

        async def call_with_timeouts(peer, method, *arguments):
            if peer.name == trainer_name and method is RUN_ROUND_STEP and len(timeouts) < timeout_count:
                timeouts.append(DeadlineExceededError("the node is paused"))
                raise timeouts[-1]
            return await call(peer, method, *arguments)

        monkeypatch.setattr(Peer, "call", call_with_timeouts)

    monkeypatch.setattr(coordinator_round, "MAX_REPLY_TIMEOUT_S", 10.0)
    async with start_consortium(tmp_path, 4, node_count=2) as consortium:
        outcome = await consortium.run_round(1, opt_out_and_time_out)
        assert timeouts
        assert outcome.evaluation["evaluating_site_count"] == expected_site_count


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize(
    ("phase", "method_name"),
    [("evaluate", "fetch"), ("train", "fetch"), ("train", "read_settings"), ("train", "collect_pairs")],
)
@run_in_event_loop
async def test_round_survives_a_short_outage_of_the_calls_of_a_site(
    tmp_path, monkeypatch, phase, method_name, node_count
):
    errors = [UnavailableError("the connection was reset") for _ in range(4)]

    async def call_after_errors(method, *arguments):
        if errors and consortium.recorded_phases[-1] == phase:
            raise errors.pop()
        return await method(*arguments)

    monkeypatch.setattr(coordinator_round, "MAX_REPLY_TIMEOUT_S", 10.0)
    async with start_consortium(tmp_path, 3, node_count) as consortium:
        for node in consortium.nodes[0]:
            target = node.models if method_name == "fetch" else node
            setattr(target, method_name, functools.partial(call_after_errors, getattr(target, method_name)))
        outcome = await consortium.run_round()
    assert not errors
    assert (outcome.statistics_contributors, outcome.training_skip_reason) == (SITES[:3], None)


@run_in_event_loop
async def test_site_whose_downloads_keep_failing_is_dropped_before_the_deadline(tmp_path):
    async def fail_download(sha256):
        raise UnavailableError("confidential")

    async with start_consortium(tmp_path, 3) as consortium:
        consortium.nodes[0][0].models.fetch = fail_download
        with pytest.raises(RoundFailedError, match=r"\(site-00: TrainStep failed with UnavailableError\)$"):
            await asyncio.wait_for(consortium.run_round(), 60)


@run_in_event_loop
async def test_round_survives_resets_that_are_further_apart_than_the_reply_timeout(tmp_path):
    delays_s = [0, coordinator_round.MAX_REPLY_TIMEOUT_S + 0.5, 0]

    async def fetch_after_resets(sha256):
        if delays_s and consortium.recorded_phases[-1] == "evaluate":
            await asyncio.sleep(delays_s.pop())
            raise UnavailableError("the connection was reset")
        return await fetch(sha256)

    async with start_consortium(tmp_path, 3) as consortium:
        models = consortium.nodes[0][0].models
        fetch, models.fetch = models.fetch, fetch_after_resets
        outcome = await consortium.run_round()
    assert not delays_s
    assert outcome.training_skip_reason is None
