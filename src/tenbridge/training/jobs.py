"""The CPU-heavy steps of a round, which a node runs in its worker process.

Texts and arrays travel through files in the round's scratch directory. Mask keys travel only in the job.
"""

import hashlib
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from tenbridge.encoder.loading import load_encoder
from tenbridge.protocol.training import AbstentionReason, EvaluationReport
from tenbridge.training.evaluation import evaluate_candidate
from tenbridge.training.masking import Mask, apply_masks
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.samples import SiteSample, split_pairs

MASKED_UPDATE_FILE = "masked-update.bin"
_SAMPLE_FILE = "sample.jsonl"
_SAMPLE_PAGE_SIZE = 128
_UPDATE_FILE = "update.bin"
_LAYOUT_FILE = "layout.msgpack"


class TrainJob(Struct, frozen=True, tag=True):
    """Removes identifiers from the file of `write_sample`, trains, and leaves the other two jobs' files."""

    directory: str
    base_path: str
    site_count: int
    excluded_terms: tuple[str, ...]
    seed: int


class TrainResult(Struct, frozen=True):
    abstention_reason: AbstentionReason | None = None


class MaskJob(Struct, frozen=True, tag=True):
    """Writes `MASKED_UPDATE_FILE`."""

    directory: str
    masks: list[Mask]


class MaskResult(Struct, frozen=True):
    payload_sha256: str


class EvaluateJob(Struct, frozen=True, tag=True):
    directory: str
    base_path: str
    candidate_path: str


TrainingJob = TrainJob | MaskJob | EvaluateJob


def write_sample(directory: Path, sample: SiteSample) -> None:
    """Writes one page per line, so that the calling node's thread releases the GIL between pages."""
    with (directory / _SAMPLE_FILE).open("wb") as file:
        for start in range(0, max(len(sample.pairs), len(sample.texts)), _SAMPLE_PAGE_SIZE):
            page = slice(start, start + _SAMPLE_PAGE_SIZE)
            file.write(msgspec.json.encode(SiteSample(sample.pairs[page], sample.texts[page])) + b"\n")


def run_training_job(job: TrainingJob) -> Struct:
    match job:
        case TrainJob():
            return _train_update(job, Path(job.directory))
        case MaskJob():
            return _mask_update(job, Path(job.directory))
        case EvaluateJob():
            return _evaluate_candidate(job, Path(job.directory))


def _train_update(job: TrainJob, directory: Path) -> TrainResult:
    sample = _read_sample(directory).remove_identifiers(job.excluded_terms)
    training_pairs, _ = split_pairs(sample.pairs)
    if not training_pairs:
        return TrainResult("no training pairs")
    encoder = load_encoder(Path(job.base_path))
    update = encoder.train(training_pairs, job.seed)
    if not np.isfinite(update).all():
        return TrainResult("non-finite update")
    layout = PayloadLayout(job.site_count, encoder.statistics_size, len(update))
    statistics = encoder.count_statistics(sample.texts)
    payload = layout.encode_contribution(update, statistics, np.random.default_rng(job.seed))
    (directory / _UPDATE_FILE).write_bytes(payload.data)
    (directory / _LAYOUT_FILE).write_bytes(msgspec.msgpack.encode(layout))
    write_sample(directory, sample)
    return TrainResult()


def _mask_update(job: MaskJob, directory: Path) -> MaskResult:
    layout = msgspec.msgpack.decode((directory / _LAYOUT_FILE).read_bytes(), type=PayloadLayout)
    payload = np.fromfile(directory / _UPDATE_FILE, np.uint8)
    apply_masks(payload, layout, job.masks)
    (directory / MASKED_UPDATE_FILE).write_bytes(payload.data)
    return MaskResult(hashlib.sha256(payload.data).hexdigest())


def _evaluate_candidate(job: EvaluateJob, directory: Path) -> EvaluationReport:
    base, candidate = load_encoder(Path(job.base_path)), load_encoder(Path(job.candidate_path))
    return evaluate_candidate(base, candidate, _read_sample(directory))


def _read_sample(directory: Path) -> SiteSample:
    pages = msgspec.json.Decoder(SiteSample).decode_lines((directory / _SAMPLE_FILE).read_bytes())
    return SiteSample(
        [pair for page in pages for pair in page.pairs], [text for page in pages for text in page.texts]
    )
