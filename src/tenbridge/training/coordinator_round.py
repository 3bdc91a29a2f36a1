"""The coordinator's side of one secure sum of a round, without I/O: phases, deadlines, dropouts and quorums.

For each `Phase` in order, the driver calls `start_phase`, sends `create_step(site)` to the `awaited_sites`,
records what happens, and calls `check_phase` until that returns True.
"""

import enum
from collections import Counter, defaultdict
from itertools import islice
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tenbridge.errors import CorruptionError, NotFoundError, TenbridgeError
from tenbridge.protocol.training import (
    WORDS_PER_FILTER_BLOCK,
    Abstention,
    ConfirmStep,
    EncryptedShares,
    EvaluateStep,
    EvaluationReport,
    KeyAdvertisement,
    MaskStep,
    RevealedShares,
    ShareStep,
    SignedStatement,
    Statement,
    Step,
    StepResult,
    SurvivorConfirmation,
    TrainStep,
    UnmaskStep,
)
from tenbridge.training.aggregation import MaskedSum, recover_masks
from tenbridge.training.errors import (
    RoundFailedError,
    RoundProtocolError,
    StepFailedError,
    StepUnavailableError,
)
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.secret_sharing import SHARE_BYTES
from tenbridge.training.statements import StatementVerifier

ResultT = TypeVar("ResultT", bound=StepResult)

MAX_REPLY_TIMEOUT_S = 10.0
# A failing attempt can itself take many seconds, for example when a shard has no quorum.
MAX_STEP_FAILURES = 2
# Fewer errors may be separate resets, between which a slow download advanced.
MIN_OUTAGE_ERRORS = 4


class Phase(enum.Enum):
    """The value is the share of the round's timeout by which the phase ends; unused time carries over."""

    TRAIN = 0.50
    SHARE = 0.56
    MASK = 0.72
    CONFIRM = 0.76
    UNMASK = 0.80
    EVALUATE = 0.93

    def __str__(self) -> str:
        return self.name.lower()


class CoordinatorRound:
    """In the mask phase, add a site's update to `masked_sum` before recording its header as the result.
    Before the evaluate phase, set `evaluate_step`.
    """

    def __init__(
        self,
        base_sha256: str,
        layout: PayloadLayout,
        policy: QuorumPolicy,
        verifier: StatementVerifier,
        timeout_s: float,
        start_time: float,
        *,
        splits_by_query: bool = False,
        has_vocabulary: bool = False,
        max_word_count: int = WORDS_PER_FILTER_BLOCK,
    ) -> None:
        self.number = verifier.round_number
        self.kind = verifier.kind
        self.phase = Phase.TRAIN
        self.reply_timeout_s = min(MAX_REPLY_TIMEOUT_S, timeout_s / 4)
        self.masked_sum = MaskedSum(base_sha256, layout, verifier)
        self.evaluate_step = EvaluateStep("", "", ())
        self.absence_reasons: dict[str, str] = {}
        # Dropped because the node with their secrets restarted, failed or fell silent.
        self.interrupted_sites: set[str] = set()
        self._train_step = TrainStep(
            base_sha256, layout.site_count, timeout_s, splits_by_query, has_vocabulary, max_word_count
        )
        self._policy = policy
        self._verifier = verifier
        self._start_time = start_time
        self._results: dict[Phase, dict[str, StepResult]] = {phase: {} for phase in Phase}
        self._participants: dict[str, KeyAdvertisement] = {}
        self._abstaining_sites: set[str] = set()
        self._survivor_headers: dict[str, SignedStatement] = {}
        self._progress_times: dict[str, float] = {}
        self._aggregate: tuple[NDArray[np.float32], NDArray[np.uint32]] | None = None
        self._failure_counts: Counter[str] = Counter()
        self._outage_start_times: dict[str, float] = {}
        self._outage_counts: Counter[str] = Counter()

    @property
    def awaited_sites(self) -> list[str]:
        return list(self._progress_times)

    @property
    def contributors(self) -> tuple[str, ...]:
        return tuple(self._survivor_headers)

    @property
    def needs_same_node(self) -> bool:
        """Whether the current phase needs secrets of an earlier one, such as the vocabulary's key."""
        if self.phase is Phase.TRAIN:
            return self._train_step.has_vocabulary
        return self.phase is not Phase.EVALUATE

    @property
    def dropout_reasons(self) -> dict[str, str]:
        """The absences that are not abstentions."""
        return {
            site: reason
            for site, reason in self.absence_reasons.items()
            if site not in self._abstaining_sites
        }

    @property
    def threshold(self) -> int:
        """The highest threshold that a participant requires and enough participants accept.

        While a bank joins or leaves, the sites count more members than the coordinator.
        """
        site_thresholds = sorted(
            replace(self._policy, members=participant.members).compute_threshold(self._abstaining_sites)
            for participant in self._participants.values()
        )
        reachable_thresholds = [
            threshold for site_count, threshold in enumerate(site_thresholds, 1) if threshold <= site_count
        ]
        return max([self._policy.compute_threshold(self._abstaining_sites), *reachable_thresholds])

    def get_deadline(self, phase: Phase) -> float:
        return self._start_time + phase.value * self._train_step.timeout_s

    def start_phase(self, phase: Phase, now: float) -> None:
        if phase is Phase.CONFIRM:
            self._survivor_headers = self.masked_sum.close()
        self.phase = phase
        self._progress_times = {
            site: now for site in self._policy.members if site not in self.absence_reasons
        }
        self._failure_counts.clear()
        self._outage_start_times.clear()
        self._outage_counts.clear()

    def create_step(self, site: str) -> Step:
        match self.phase:
            case Phase.TRAIN:
                return self._train_step
            case Phase.SHARE:
                return ShareStep(
                    list(self._get_results(Phase.TRAIN, SignedStatement).values()), self.threshold
                )
            case Phase.MASK:
                sent_shares = self._get_results(Phase.SHARE, EncryptedShares)
                return MaskStep({sender: shares.by_recipient[site] for sender, shares in sent_shares.items()})
            case Phase.CONFIRM:
                return ConfirmStep(list(self._survivor_headers.values()))
            case Phase.UNMASK:
                return UnmaskStep(list(self._get_results(Phase.CONFIRM, SignedStatement).values()))
            case Phase.EVALUATE:
                return replace(self.evaluate_step, train_step=self._train_step)

    def record_progress(self, site: str, now: float) -> None:
        """The site is still working on its step, so it gets time until the phase's deadline."""
        if site in self._progress_times:
            self._progress_times[site] = now

    def record_failure(self, site: str, error: TenbridgeError) -> None:
        """Drop the site if a resend cannot help. Transport errors only count as silence."""
        self._failure_counts[site] += isinstance(error, StepFailedError)
        if not error.retryable or self._failure_counts[site] >= MAX_STEP_FAILURES:
            self._drop_site(
                site, error.detail, is_interrupted=isinstance(error, NotFoundError | StepFailedError)
            )

    def record_outage(self, site: str, error: StepUnavailableError, now: float) -> None:
        """A failure of the site's own calls is tolerated for at least as long as its silence."""
        self.record_progress(site, now)
        self._outage_counts[site] += 1
        duration_s = now - self._outage_start_times.setdefault(site, now)
        if duration_s >= self.reply_timeout_s and self._outage_counts[site] >= MIN_OUTAGE_ERRORS:
            self._drop_site(site, error.detail, is_interrupted=True)

    def record_result(self, phase: Phase, site: str, result: StepResult) -> None:
        """A site's first result in a phase wins. Later ones, and those of dropped sites, are ignored."""
        if phase is not self.phase or site not in self._progress_times:
            return
        try:
            self._accept_result(site, result)
        except RoundProtocolError as error:
            self._drop_site(site, error.detail)
        else:
            self._results[phase][site] = result
            del self._progress_times[site]

    def check_phase(self, now: float) -> bool:
        """Drop silent and late sites, and return whether the phase is complete.

        Raises RoundFailedError as soon as too few sites remain.
        """
        for site, progress_time in list(self._progress_times.items()):
            if now - progress_time >= self.reply_timeout_s:
                reason = f"unreachable for {self.reply_timeout_s:g} s in phase={self.phase}"
                self._drop_site(site, reason, is_interrupted=True)
            elif now >= self.get_deadline(self.phase):
                self._drop_site(site, f"missed the deadline of phase={self.phase}")
        required_count = self.threshold
        if self.phase in (Phase.TRAIN, Phase.SHARE, Phase.MASK):
            required_count = self._policy.compute_required_contributors(self.threshold)
        remaining_count = len(self._policy.members) - len(self.absence_reasons)
        if remaining_count < required_count:
            raise RoundFailedError(
                f"round={self.number} needs {required_count} sites in phase={self.phase}, but at most "
                f"{remaining_count} remain ({self.describe_absences()})"
            )
        return not self._progress_times

    def compute_aggregate(self) -> tuple[NDArray[np.float32], NDArray[np.uint32]]:
        """After the unmask phase, return the mean update and the summed statistics. Takes seconds of CPU."""
        revealed = dict(islice(self._get_results(Phase.UNMASK, RevealedShares).items(), self.threshold))
        try:
            masks = recover_masks(self._participants, self._results[Phase.SHARE], self.contributors, revealed)
            self._aggregate = self._aggregate or self.masked_sum.remove_masks(masks)
            return self._aggregate
        except CorruptionError as error:
            raise RoundFailedError(f"round={self.number} could not be unmasked: {error.detail}") from error

    def get_reports(self) -> list[EvaluationReport]:
        return list(self._get_results(Phase.EVALUATE, EvaluationReport).values())

    def describe_absences(self) -> str:
        sites_by_reason = defaultdict(list)
        for site, reason in sorted(self.absence_reasons.items()):
            sites_by_reason[reason].append(site)
        descriptions = [f"{', '.join(sites)}: {reason}" for reason, sites in sites_by_reason.items()]
        return "; ".join(descriptions) or f"min_round_participants={self._policy.min_participants}"

    def _get_results(self, phase: Phase, result_type: type[ResultT]) -> dict[str, ResultT]:
        return {
            site: result for site, result in self._results[phase].items() if isinstance(result, result_type)
        }

    def _accept_result(self, site: str, result: StepResult) -> None:
        """Refuse a result that would make other sites fail if it were relayed to them."""
        match self.phase, result:
            case Phase.TRAIN, SignedStatement() as signed:
                self._accept_announcement(site, self._verifier.open_statement(signed, Statement))
                return
            case Phase.SHARE, EncryptedShares(by_recipient=shares):
                is_valid = shares.keys() == self._participants.keys()
            case Phase.CONFIRM, SignedStatement() as signed:
                is_valid = self._verifier.open_statement(signed, SurvivorConfirmation).site == site
            case Phase.UNMASK, RevealedShares(by_owner=shares):
                share_sizes = {owner: len(share) for owner, share in shares.items()}
                is_valid = share_sizes == dict.fromkeys(self._results[Phase.SHARE], SHARE_BYTES)
            case Phase.EVALUATE, EvaluationReport(held_out=totals):
                is_valid = len(totals) == len(self.evaluate_step.lexical_weights)
            case Phase.MASK, SignedStatement():
                is_valid = True
            case _:
                is_valid = False
        if not is_valid:
            raise RoundProtocolError(f"sent an invalid {type(result).__name__} in phase={self.phase}")

    def _accept_announcement(self, site: str, statement: Statement) -> None:
        base_sha256 = self._train_step.base_sha256
        match statement:
            case KeyAdvertisement() if (statement.site, statement.base_sha256) == (site, base_sha256):
                self._participants[site] = statement
            case Abstention() if statement.site == site:
                self._abstaining_sites.add(site)
                self.absence_reasons[site] = statement.reason
            case _:
                raise RoundProtocolError(f"announced neither an abstention nor keys for sha256={base_sha256}")

    def _drop_site(self, site: str, reason: str, *, is_interrupted: bool = False) -> None:
        if self._progress_times.pop(site, None) is not None:
            self.absence_reasons[site] = reason
            if is_interrupted and (self.phase is not Phase.TRAIN or self.needs_same_node):
                self.interrupted_sites.add(site)
