"""Runs a site's steps of federated rounds. The protocol rules are in `training.site_round`."""

import asyncio
import logging
import math
import secrets
import shutil
from functools import cache
from pathlib import Path

import msgspec

from tenbridge.config import Consortium, NodeConfig
from tenbridge.errors import NotFoundError, TenbridgeError, UnavailableError
from tenbridge.files import is_disk_stalled
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.node.builds.samples import SiteSampler
from tenbridge.node.builds.training_policy import TrainingPolicy
from tenbridge.node.state.models import NodeModels
from tenbridge.node.worker.client import WorkerClient
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.training import (
    END_ROUND,
    MODEL_SUM_KINDS,
    READ_MASKED_UPDATE,
    RUN_ROUND_STEP,
    STORE_VOCABULARY,
    AbstentionReason,
    ConfirmStep,
    EndRoundRequest,
    EvaluateStep,
    EvaluationReport,
    MaskStep,
    ReadUpdateRequest,
    ShareStep,
    Step,
    StepReply,
    StepRequest,
    StepResult,
    SumKind,
    TrainStep,
    UnmaskStep,
    UpdateChunk,
    VocabularyRequest,
)
from tenbridge.service import TaskSet
from tenbridge.training import jobs
from tenbridge.training.errors import RoundProtocolError, StepFailedError, StepUnavailableError
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.samples import SiteSample
from tenbridge.training.site_round import SiteRound
from tenbridge.training.statements import StatementVerifier, load_signers
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

MAX_SAMPLE_PAIRS = 16_384
MAX_SAMPLE_TEXTS = 2_048
_REMOVAL_RETRY_S = 1.0
_OPTED_OUT: AbstentionReason = "opted out of training"


class _ActiveRound(msgspec.Struct):
    """`training_task` serves the train steps of MODEL_SUM_KINDS, and `word_task` that of the vocabulary."""

    directory: Path
    expiry_timer: asyncio.TimerHandle
    states: dict[SumKind, SiteRound] = {}
    word_task: asyncio.Task[AbstentionReason | None] | None = None
    shared_cells: bytes = b""
    step_tasks: dict[tuple[SumKind, type[Step]], asyncio.Task[StepResult]] = {}
    training_task: asyncio.Task[dict[SumKind, AbstentionReason]] | None = None
    # Set if the encoder is slow. Its jobs must delay neither the statistics nor a later round.
    update_job: jobs.UpdateJob | None = None


class TrainingService:
    """Takes part in one round at a time. A newer round replaces it, and an ended round cannot restart."""

    def __init__(
        self,
        network: Network,
        config: NodeConfig,
        consortium: Consortium,
        training_policy: TrainingPolicy,
        sampler: SiteSampler,
        worker: WorkerClient,
        models: NodeModels,
    ) -> None:
        self.apply_config(config, consortium)
        self._training_policy = training_policy
        self._sampler = sampler
        self._worker = worker
        self._models = models
        self._trust_store = network.trust_store
        self._tasks = TaskSet()
        self._active: _ActiveRound | None = None
        # A round's number and attempt. The attempt is infinite once that round has ended.
        self._newest_attempt: tuple[int, float] = (-1, 0)
        self._scratch_directory = config.data_directory / "training"
        shutil.rmtree(self._scratch_directory, ignore_errors=True)
        network.register(RUN_ROUND_STEP, self._handle_step)
        network.register(READ_MASKED_UPDATE, self._handle_read)
        network.register(STORE_VOCABULARY, self._handle_vocabulary)
        network.register(END_ROUND, self._handle_end)

    def apply_config(self, config: NodeConfig, consortium: Consortium) -> None:
        """A round in progress keeps its signer and its members."""
        self._config = config
        self._signers = load_signers(config.certificate_file, config.key_file)
        self._policy = QuorumPolicy(
            tuple(site.name for site in consortium.sites), consortium.settings.min_round_participants
        )

    def is_training(self) -> bool:
        return self._active is not None

    async def _handle_step(self, caller: Identity, request: StepRequest) -> StepReply:
        step = request.step
        train_step = step.train_step if isinstance(step, EvaluateStep) else step
        if isinstance(train_step, TrainStep) and (request.round, request.attempt) > self._newest_attempt:
            self._start_round(request.round, request.attempt, train_step)
        active = self._get_attempt(request.round, request.attempt)
        if isinstance(step, TrainStep) and step.has_vocabulary and not active.shared_cells:
            raise NotFoundError(f"{self._config.name} has no vocabulary for round={request.round}")
        if request.kind not in active.states:
            if not isinstance(train_step, TrainStep):
                raise NotFoundError(f"{self._config.name} has not started the {request.kind} of the round")
            self._start_sums(active, request.round, request.kind, train_step)
        active.states[request.kind].accept_step(step)
        key = request.kind, type(step)
        task = active.step_tasks.get(key)
        if task is None:
            name = f"{type(step).__name__} for the {request.kind} of round {request.round}"
            task = active.step_tasks[key] = self._tasks.spawn(
                self._run_step(active, request.kind, step), name
            )
        await asyncio.wait([task], timeout=request.wait_s)
        if not task.done() or task.cancelled():
            return StepReply(None, is_disk_stalled())
        if task.exception() is not None:
            active.step_tasks.pop(key, None)
        return StepReply(task.result())

    async def _handle_read(self, caller: Identity, request: ReadUpdateRequest) -> UpdateChunk:
        path = jobs.get_masked_payload_path(self._get_round(request.round).directory, request.kind)
        return UpdateChunk(await asyncio.to_thread(_read_chunk, path, request.offset))

    async def _handle_vocabulary(self, caller: Identity, request: VocabularyRequest) -> Empty:
        self._get_attempt(request.round, request.attempt).shared_cells = request.shared_cells
        return Empty()

    async def _handle_end(self, caller: Identity, request: EndRoundRequest) -> Empty:
        if request.round >= self._newest_attempt[0]:
            self._newest_attempt = request.round, math.inf
            self._discard_round()
        return Empty()

    def _get_round(self, round_number: int) -> _ActiveRound:
        if self._active is None or self._newest_attempt[0] != round_number:
            raise NotFoundError(f"{self._config.name} has ended round={round_number} or was restarted")
        return self._active

    def _get_attempt(self, round_number: int, attempt: int) -> _ActiveRound:
        active = self._get_round(round_number)
        if (round_number, attempt) != self._newest_attempt:
            raise NotFoundError(f"{self._config.name} does not run attempt={attempt} of the round")
        return active

    def _start_round(self, round_number: int, attempt: int, step: TrainStep) -> None:
        self._discard_round()
        directory = self._scratch_directory / (
            f"round-{round_number}-{attempt}" if attempt else f"round-{round_number}"
        )
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._active = _ActiveRound(directory, self._schedule_expiry(step))
        self._newest_attempt = round_number, attempt
        self._models.round_digests = frozenset([step.base_sha256])

    def _schedule_expiry(self, step: TrainStep) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(step.timeout_s, self._discard_round)

    def _start_sums(
        self, active: _ActiveRound, round_number: int, first_kind: SumKind, step: TrainStep
    ) -> None:
        """Start the sum `first_kind`, and any that passes through the phases with it."""
        if active.states and not (step.has_vocabulary and first_kind in MODEL_SUM_KINDS):
            # It would take a second sample, which a running job could read with its identifiers.
            raise RoundProtocolError(
                f"the {first_kind} cannot start with has_vocabulary={step.has_vocabulary} after another sum"
            )
        # The vocabulary's timeout covers only its own phases.
        active.expiry_timer.cancel()
        active.expiry_timer = self._schedule_expiry(step)
        verify_certificate = cache(self._trust_store.verify_certificate)
        active.states |= {
            kind: SiteRound(
                self._config.site,
                step,
                self._policy,
                self._signers[kind],
                StatementVerifier(round_number, kind, verify_certificate),
                secrets.token_bytes,
            )
            for kind in (MODEL_SUM_KINDS if first_kind in MODEL_SUM_KINDS else [first_kind])
        }

    def _discard_round(self) -> None:
        active, self._active = self._active, None
        if active is None:
            return
        active.expiry_timer.cancel()
        self._models.round_digests = frozenset()
        for task in active.step_tasks.values():
            task.cancel()
        self._tasks.spawn(_remove_directory(active.directory), "remove round files")

    async def _run_step(self, active: _ActiveRound, kind: SumKind, step: Step) -> StepResult:
        state = active.states[kind]
        try:
            match step:
                case TrainStep() if kind is SumKind.VOCABULARY:
                    reason = await self._join_word_selection(active, step)
                    return state.advertise_keys() if reason is None else state.sign_abstention(reason)
                case TrainStep():
                    reason = (await self._join_training(active, step)).get(kind)
                    if reason is None and kind is SumKind.WEIGHTS and active.update_job is not None:
                        result = await self._worker.run_isolated(active.update_job, jobs.TrainResult)
                        reason = result.abstention_reasons.get(kind)
                    return state.advertise_keys() if reason is None else state.sign_abstention(reason)
                case ShareStep():
                    return await asyncio.to_thread(state.share_seeds, step)
                case MaskStep():
                    masks = await asyncio.to_thread(state.derive_masks, step)
                    mask_job = jobs.MaskJob(str(active.directory), kind, masks)
                    job: jobs.TrainingJob = mask_job
                    if kind is SumKind.VOCABULARY:
                        job = jobs.MarkWordsJob(mask_job, state.site_count, state.group_key)
                    return state.sign_update((await self._worker.run(job, jobs.MaskResult)).payload_sha256)
                case ConfirmStep():
                    return await asyncio.to_thread(state.confirm_survivors, step)
                case UnmaskStep():
                    return await asyncio.to_thread(state.reveal_shares, step)
                case EvaluateStep():
                    return await self._evaluate_candidate(active, state, step)
        except RoundProtocolError:
            raise
        except Exception as error:
            # Only the error's class leaves the site: its text could name the site's data.
            cause = f"{type(step).__name__} failed with {type(error).__name__}"
            logger.warning("%s: %s", cause, error, exc_info=not isinstance(error, TenbridgeError))
            error_type = StepUnavailableError if isinstance(error, UnavailableError) else StepFailedError
            raise error_type(cause) from error

    async def _write_sample(self, active: _ActiveRound) -> tuple[str, ...] | None:
        """Return the site's `excluded_terms`, or None if it has opted out and so takes no sample."""
        settings = await self._training_policy.read_settings()
        if not settings.train:
            return None
        pairs, negative_pairs = await self._sampler.collect_pairs(MAX_SAMPLE_PAIRS)
        sample = SiteSample(pairs, await self._sampler.collect_texts(MAX_SAMPLE_TEXTS), negative_pairs)
        await asyncio.to_thread(jobs.write_sample, active.directory, sample)
        return settings.excluded_terms

    async def _join_word_selection(self, active: _ActiveRound, step: TrainStep) -> AbstentionReason | None:
        if active.word_task is None:
            active.word_task = asyncio.create_task(self._select_words(active, step.max_word_count))
        return await active.word_task

    async def _select_words(self, active: _ActiveRound, max_word_count: int) -> AbstentionReason | None:
        """Take the round's sample. Return the reason if the site has no contribution to the vocabulary."""
        try:
            if (excluded_terms := await self._write_sample(active)) is None:
                return _OPTED_OUT
            job = jobs.SelectWordsJob(str(active.directory), excluded_terms, max_word_count)
            return (await self._worker.run(job, jobs.TrainResult)).abstention_reasons.get(SumKind.VOCABULARY)
        except Exception:
            active.word_task = None
            raise

    async def _join_training(self, active: _ActiveRound, step: TrainStep) -> dict[SumKind, AbstentionReason]:
        if active.training_task is None:
            active.training_task = asyncio.create_task(self._compute_contributions(active, step))
        return await active.training_task

    async def _compute_contributions(
        self, active: _ActiveRound, step: TrainStep
    ) -> dict[SumKind, AbstentionReason]:
        """Return the reason for each sum to which the site has no contribution."""
        try:
            excluded_terms: tuple[str, ...] | None
            if step.has_vocabulary:
                # A node that only evaluates has neither cells nor key. It then trains on no word.
                excluded_terms = None if await self._join_word_selection(active, step) == _OPTED_OUT else ()
                await asyncio.to_thread(jobs.write_shared_cells, active.directory, active.shared_cells)
                vocabulary_state = active.states.get(SumKind.VOCABULARY)
                vocabulary_key = vocabulary_state.group_key if vocabulary_state else b""
            else:
                excluded_terms, vocabulary_key = await self._write_sample(active), None
            if excluded_terms is None:
                return dict.fromkeys(MODEL_SUM_KINDS, _OPTED_OUT)
            job = jobs.TrainJob(
                str(active.directory),
                str(await self._models.fetch(step.base_sha256)),
                step.site_count,
                excluded_terms,
                seed=secrets.randbits(63),
                splits_by_query=step.splits_by_query,
                vocabulary_key=vocabulary_key,
            )
            result = await self._worker.run(job, jobs.TrainResult)
            active.update_job = jobs.UpdateJob(job) if result.is_encoder_slow else None
            return result.abstention_reasons
        except Exception:
            # A resend of either train step starts a new attempt.
            active.training_task = None
            raise

    async def _evaluate_candidate(
        self, active: _ActiveRound, state: SiteRound, step: EvaluateStep
    ) -> EvaluationReport:
        self._models.round_digests |= {step.reference_sha256, step.origin_sha256 or state.base_sha256}
        if step.train_step and _OPTED_OUT in (await self._join_training(active, step.train_step)).values():
            raise RoundProtocolError(_OPTED_OUT)
        base_path = await self._models.fetch(state.base_sha256)
        reference_path = await self._models.fetch(step.reference_sha256)
        candidate_path = await self._models.fetch(step.candidate_sha256)
        job = jobs.EvaluateJob(
            str(active.directory),
            str(base_path),
            str(reference_path),
            str(candidate_path),
            step.lexical_weights,
            state.splits_by_query,
            str(await self._models.fetch(step.origin_sha256)) if step.origin_sha256 else None,
        )
        run_job = self._worker.run if active.update_job is None else self._worker.run_isolated
        return await run_job(job, EvaluationReport)


async def _remove_directory(directory: Path) -> None:
    """A cancelled job can write to it during the removal, and an erasure waits until it is gone."""
    while directory.exists():
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
        await asyncio.sleep(_REMOVAL_RETRY_S)


def _read_chunk(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(TRANSFER_CHUNK_BYTES)
