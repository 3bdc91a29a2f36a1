"""The CPU-heavy steps of a round, which a node runs in its worker process.

Texts and arrays travel through files in the round's scratch directory. Mask keys travel only in the job.
"""

import hashlib
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import load_encoder
from tenbridge.protocol.training import AbstentionReason, EvaluationReport, SumKind
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.masking import Mask, apply_masks
from tenbridge.training.payload import Payload, PayloadLayout
from tenbridge.training.samples import SiteSample, select_negative_pairs, split_pairs
from tenbridge.training.statistics import count_statistics, create_layouts
from tenbridge.training.vocabulary import Vocabulary, select_words
from tenbridge.training.vocabulary_sum import create_vocabulary_layout, mark_words

_SAMPLE_FILE = "sample.jsonl"
_SAMPLE_PAGE_SIZE = 128
_LAYOUTS_FILE = "layouts.msgpack"
_WORDS_FILE = "words.msgpack"
_SHARED_CELLS_FILE = "shared-cells.bin"


class SelectWordsJob(Struct, frozen=True, tag=True):
    """Removes identifiers from the file of `write_sample`, and selects its words. Result: TrainResult."""

    directory: str
    excluded_terms: tuple[str, ...]
    max_word_count: int


class TrainJob(Struct, frozen=True, tag=True):
    """Removes identifiers from the file of `write_sample`, and writes the contribution to each sum.

    With `vocabulary_key`, a SelectWordsJob has removed them, and only the words of `write_shared_cells`
    contribute. The file keeps the other words, because the evaluation must see text as it is served.
    """

    directory: str
    base_path: str
    site_count: int
    excluded_terms: tuple[str, ...]
    seed: int
    splits_by_query: bool = False
    vocabulary_key: bytes | None = None


class TrainResult(Struct, frozen=True):
    """With `is_encoder_slow`, the contribution to the weights is left to an UpdateJob."""

    abstention_reasons: dict[SumKind, AbstentionReason]
    is_encoder_slow: bool = False


class UpdateJob(Struct, frozen=True, tag=True):
    """Writes the contribution to the weights that `train_job` has left out. The result is a TrainResult."""

    train_job: TrainJob


class MaskJob(Struct, frozen=True, tag=True):
    """Writes the file of `get_masked_payload_path`."""

    directory: str
    kind: SumKind
    masks: list[Mask]


class MarkWordsJob(Struct, frozen=True, tag=True):
    """Writes the selected words' contribution to the vocabulary, and then runs `mask_job` on it."""

    mask_job: MaskJob
    site_count: int
    vocabulary_key: bytes


class MaskResult(Struct, frozen=True):
    payload_sha256: str


class EvaluateJob(Struct, frozen=True, tag=True):
    directory: str
    base_path: str
    reference_path: str
    candidate_path: str
    lexical_weights: tuple[float, ...]
    splits_by_query: bool = False
    origin_path: str | None = None


TrainingJob = SelectWordsJob | MarkWordsJob | TrainJob | UpdateJob | MaskJob | EvaluateJob


def get_masked_payload_path(directory: Path, kind: SumKind) -> Path:
    return directory / f"masked-{kind}.bin"


def write_sample(directory: Path, sample: SiteSample) -> None:
    """Writes one page per line, so that the calling node's thread releases the GIL between pages."""
    with (directory / _SAMPLE_FILE).open("wb") as file:
        for start in range(
            0, max(len(sample.pairs), len(sample.texts), len(sample.negative_pairs)), _SAMPLE_PAGE_SIZE
        ):
            page = slice(start, start + _SAMPLE_PAGE_SIZE)
            part = SiteSample(sample.pairs[page], sample.texts[page], sample.negative_pairs[page])
            file.write(msgspec.json.encode(part) + b"\n")


def write_shared_cells(directory: Path, shared_cells: bytes) -> None:
    (directory / _SHARED_CELLS_FILE).write_bytes(shared_cells)


def run_training_job(job: TrainingJob) -> Struct:
    match job:
        case SelectWordsJob():
            return _select_words(job, Path(job.directory))
        case MarkWordsJob():
            return _mark_words(job, Path(job.mask_job.directory))
        case TrainJob():
            return _train_update(job, Path(job.directory))
        case UpdateJob(train_job):
            sample, encoder = _read_sample(Path(train_job.directory)), load_encoder(Path(train_job.base_path))
            return TrainResult(_write_update(train_job, encoder, sample, _read_vocabulary(train_job)))
        case MaskJob():
            return _mask_update(job, Path(job.directory))
        case EvaluateJob():
            return _evaluate_candidate(job, Path(job.directory))


def _select_words(job: SelectWordsJob, directory: Path) -> TrainResult:
    sample = _read_sample(directory).remove_identifiers(job.excluded_terms)
    (directory / _WORDS_FILE).write_bytes(msgspec.msgpack.encode(select_words(sample, job.max_word_count)))
    write_sample(directory, sample)
    return TrainResult({} if sample.texts or sample.pairs else {SumKind.VOCABULARY: "no documents"})


def _mark_words(job: MarkWordsJob, directory: Path) -> MaskResult:
    words = msgspec.msgpack.decode((directory / _WORDS_FILE).read_bytes(), type=list[str])
    layout = create_vocabulary_layout(job.site_count)
    counters = mark_words(words, job.vocabulary_key, job.site_count)
    payload = layout.encode_contribution(np.empty(0, np.float32), counters, np.random.default_rng())
    return _write_masked_payload(job.mask_job, layout, payload)


def _read_vocabulary(job: TrainJob) -> Vocabulary | None:
    if job.vocabulary_key is None:
        return None
    return Vocabulary(Path(job.directory, _SHARED_CELLS_FILE).read_bytes(), job.vocabulary_key)


def _train_update(job: TrainJob, directory: Path) -> TrainResult:
    sample, vocabulary = _read_sample(directory), _read_vocabulary(job)
    if vocabulary is None:
        sample = sample.remove_identifiers(job.excluded_terms)
    encoder = load_encoder(Path(job.base_path))
    layouts = create_layouts(encoder, job.site_count)
    reasons: dict[SumKind, AbstentionReason] = {}
    if sample.texts:
        texts = sample.texts if vocabulary is None else vocabulary.filter_texts(sample.texts)
        statistics = count_statistics(encoder, texts, sample.texts)
        _write_payload(job, encoder, SumKind.STATISTICS, np.empty(0, np.float32), statistics)
    else:
        reasons[SumKind.STATISTICS] = "no documents"
    if encoder.is_fast or not sample.pairs:
        reasons |= _write_update(job, encoder, sample, vocabulary)
    (directory / _LAYOUTS_FILE).write_bytes(msgspec.msgpack.encode(layouts))
    if vocabulary is None:
        write_sample(directory, sample)
    return TrainResult(reasons, not encoder.is_fast)


def _write_update(
    job: TrainJob, encoder: Encoder, sample: SiteSample, vocabulary: Vocabulary | None
) -> dict[SumKind, AbstentionReason]:
    # The split precedes the filter: it hashes the text, and must not change with the vocabulary.
    if not (training_pairs := split_pairs(sample.pairs, by_query=job.splits_by_query)[0]):
        return {SumKind.WEIGHTS: "no training pairs"}
    negative_pairs = select_negative_pairs(sample, training_pairs)
    if vocabulary is not None:
        training_pairs, negative_pairs = map(vocabulary.filter_pairs, (training_pairs, negative_pairs))
    if not training_pairs:
        return {SumKind.WEIGHTS: "no pairs with shared words"}
    if not np.isfinite(update := encoder.train(training_pairs, job.seed, negative_pairs)).all():
        return {SumKind.WEIGHTS: "non-finite update"}
    _write_payload(job, encoder, SumKind.WEIGHTS, update, np.empty(0, np.uint32))
    return {}


def _write_payload(
    job: TrainJob,
    encoder: Encoder,
    kind: SumKind,
    update: NDArray[np.float32],
    statistics: NDArray[np.uint32],
) -> None:
    layout = create_layouts(encoder, job.site_count)[kind]
    payload = layout.encode_contribution(update, statistics, np.random.default_rng(job.seed))
    _get_payload_path(Path(job.directory), kind).write_bytes(payload.data)


def _mask_update(job: MaskJob, directory: Path) -> MaskResult:
    content = (directory / _LAYOUTS_FILE).read_bytes()
    layout = msgspec.msgpack.decode(content, type=dict[SumKind, PayloadLayout])[job.kind]
    return _write_masked_payload(job, layout, np.fromfile(_get_payload_path(directory, job.kind), np.uint8))


def _write_masked_payload(job: MaskJob, layout: PayloadLayout, payload: Payload) -> MaskResult:
    apply_masks(payload, layout, job.masks)
    get_masked_payload_path(Path(job.directory), job.kind).write_bytes(payload.data)
    return MaskResult(hashlib.sha256(payload.data).hexdigest())


def _evaluate_candidate(job: EvaluateJob, directory: Path) -> EvaluationReport:
    paths = map(Path, (job.base_path, job.reference_path, job.candidate_path))
    load_once = cache(load_encoder)
    base, reference, candidate = map(load_once, paths)
    return evaluate_candidate(
        base,
        reference,
        candidate,
        _read_sample(directory),
        job.lexical_weights,
        splits_by_query=job.splits_by_query,
        origin=load_once(Path(job.origin_path)) if job.origin_path else None,
    )


def _get_payload_path(directory: Path, kind: SumKind) -> Path:
    return directory / f"{kind}.bin"


def _read_sample(directory: Path) -> SiteSample:
    pages = msgspec.json.Decoder(SiteSample).decode_lines((directory / _SAMPLE_FILE).read_bytes())
    return SiteSample(
        [pair for page in pages for pair in page.pairs],
        [text for page in pages for text in page.texts],
        [pair for page in pages for pair in page.negative_pairs],
    )
