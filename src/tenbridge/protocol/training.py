"""Federated rounds (docs/internals/training.md). The coordinator asks each site to run one step per phase."""

from enum import StrEnum
from typing import Annotated, Literal

from msgspec import Struct

from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method


class SumKind(StrEnum):
    """The secure sums of a round. Each has its own participants, threshold, keys and survivor list."""

    WEIGHTS = "weights"
    STATISTICS = "statistics"
    VOCABULARY = "vocabulary"


# The unit of the size of the vocabulary's filter. A node of level 1 marks at most this many words.
WORDS_PER_FILTER_BLOCK = 1 << 14

# These pass through the phases together, after the vocabulary if the round has one.
MODEL_SUM_KINDS = (SumKind.WEIGHTS, SumKind.STATISTICS)


class Statement(Struct, frozen=True, tag=True):
    """A site's claim about a round. It travels signed, because the coordinator relays it to other sites."""

    round: int
    site: str


class KeyAdvertisement(Statement, frozen=True):
    """The site has a contribution for `base_sha256`. Both keys are X25519 public keys for one sum only.

    `members` are the sites in its consortium file, which determine the lowest threshold that it accepts.
    """

    base_sha256: str
    members: tuple[str, ...]
    encryption_key: bytes
    mask_key: bytes
    self_seed_digest: bytes


AbstentionReason = Literal[
    "opted out of training",
    "no training pairs",
    "no pairs with shared words",
    "no documents",
    "non-finite update",
]


class Abstention(Statement, frozen=True):
    reason: AbstentionReason


class UpdateHeader(Statement, frozen=True):
    """`transcript_digest` covers the participants' keys and the sites that the update was masked with."""

    base_sha256: str
    transcript_digest: bytes
    payload_sha256: str


class SurvivorConfirmation(Statement, frozen=True):
    """`transcript_digest` covers that of the update headers, and the survivor list."""

    transcript_digest: bytes


class SignedStatement(Struct, frozen=True, tag=True):
    """A MessagePack `Statement`, signed with the key of a node's DER `certificate`."""

    certificate: bytes
    payload: bytes
    signature: bytes


class TrainStep(Struct, frozen=True, tag=True):
    """Result: a signed `KeyAdvertisement` or `Abstention`. The site discards the round after `timeout_s`.

    With `has_vocabulary`, the node must have received STORE_VOCABULARY in this attempt.
    For the vocabulary's own sum, `site_count` is the number of the filter's blocks, which is at least that of
    the sites, and a site marks its `max_word_count` most frequent words.
    """

    base_sha256: str
    site_count: int
    timeout_s: float
    splits_by_query: bool = False
    has_vocabulary: bool = False
    max_word_count: Annotated[int, gate_field(2, is_ignorable=True)] = WORDS_PER_FILTER_BLOCK


class ShareStep(Struct, frozen=True, tag=True):
    """`announcements` holds the results of all `TrainStep`s. Result: `EncryptedShares` by recipient."""

    announcements: list[SignedStatement]
    threshold: int


class MaskStep(Struct, frozen=True, tag=True):
    """`encrypted_shares` is keyed by sender. Result: a signed `UpdateHeader`."""

    encrypted_shares: dict[str, bytes]


class ConfirmStep(Struct, frozen=True, tag=True):
    """`headers` lists the survivors' updates, which are in the sum. Result: a signed confirmation."""

    headers: list[SignedStatement]


class UnmaskStep(Struct, frozen=True, tag=True):
    """Result: `RevealedShares`."""

    confirmations: list[SignedStatement]


class EvaluateStep(Struct, frozen=True, tag=True):
    """Compares the candidate with the best version so far. Result: `EvaluationReport`.

    The candidate is scored under each of `lexical_weights`, and the reference under the first.
    The identifier probes also compare it with `origin_sha256`, the model from which training began.
    It needs no secrets, so any node of a site can run it: one that lacks a sample runs `train_step` first.
    """

    candidate_sha256: str
    reference_sha256: str
    lexical_weights: tuple[float, ...]
    origin_sha256: str | None = None
    train_step: TrainStep | None = None


class EncryptedShares(Struct, frozen=True, tag=True):
    by_recipient: dict[str, bytes]


class RevealedShares(Struct, frozen=True, tag=True):
    """One share per site: of its self-mask seed if it survived, of its mask-key seed if it dropped out."""

    by_owner: dict[str, bytes]


class ScoreTotals(Struct, frozen=True):
    """Sums over the scores of `query_count` queries, under the reference model and under the candidate."""

    query_count: int = 0
    reference_sum: float = 0.0
    candidate_sum: float = 0.0
    squared_difference_sum: float = 0.0


class RankingTotals(Struct, frozen=True):
    """A query's scores are its reciprocal rank and the logarithm of that."""

    arithmetic: ScoreTotals = ScoreTotals()
    geometric: ScoreTotals = ScoreTotals()


class EvaluationReport(Struct, frozen=True, tag=True):
    """`held_out` has one item per lexical weight. The other tasks are ranked by the inner product."""

    is_finite: bool
    held_out: tuple[RankingTotals, ...]
    dense_held_out: ScoreTotals = ScoreTotals()
    identifier_probes: ScoreTotals = ScoreTotals()
    origin_probes: ScoreTotals = ScoreTotals()


Step = TrainStep | ShareStep | MaskStep | ConfirmStep | UnmaskStep | EvaluateStep
StepResult = SignedStatement | EncryptedShares | RevealedShares | EvaluationReport


class StepRequest(Struct, frozen=True):
    """Starts `step`, or joins it when it is a resend, and waits up to `wait_s` for its result.

    The `TrainStep` of a higher `attempt` starts the round again, with new secrets.
    """

    round: int
    kind: SumKind
    step: Step
    wait_s: float
    attempt: int = 0


class StepReply(Struct, frozen=True):
    """`result` is None while the step is running."""

    result: StepResult | None
    is_disk_stalled: bool = False


class ReadUpdateRequest(Struct, frozen=True):
    round: int
    kind: SumKind
    offset: int


class UpdateChunk(Struct, frozen=True):
    content: bytes


class VocabularyRequest(Struct, frozen=True):
    """`shared_cells` is the result of `training.vocabulary_sum.select_shared_cells`."""

    round: int
    attempt: int
    shared_cells: bytes


class EndRoundRequest(Struct, frozen=True):
    round: int


RUN_ROUND_STEP = Method("run_round_step", StepRequest, StepReply, Caller.COORDINATOR)
READ_MASKED_UPDATE = Method(
    "read_masked_update", ReadUpdateRequest, UpdateChunk, Caller.COORDINATOR, bulk=True
)
STORE_VOCABULARY = Method("store_vocabulary", VocabularyRequest, Empty, Caller.COORDINATOR, bulk=True)
END_ROUND = Method("end_round", EndRoundRequest, Empty, Caller.COORDINATOR)
