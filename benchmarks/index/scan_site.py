"""The files of one benchmark site: a trained model and its vectors, and each build's own indexes of them.

DIRECTORY/site.json, model.safetensors, vectors/    shared by all builds
DIRECTORY/terms-NAME/, segments-NAME/               the term index and the dense segments of one build

This module also runs under the interpreter of an older build, so it uses only interfaces that both have.
"""

import dataclasses
import functools
import inspect
import os
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np

from benchmarks.case_notes import CaseNotes
from benchmarks.corpus import BaseCorpus, Corpus
from benchmarks.form_letters import LAYOUTS, FormLetters
from benchmarks.index.sites import SHARD_COUNT, Site, create_snapshot
from benchmarks.passages import Passages, select_excerpt
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalModel, count_terms
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.index.column import VectorColumn
from tenbridge.index.jobs import run_index_job
from tenbridge.protocol.documents import Document
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import ShardTerms

CORPUS_NAMES = ("synthetic", "text", "notes", "letters")
# The training of the `consortium` profile.
TRAINING_SITE_COUNT, TRAINING_PAIR_COUNT = 40, 5_000
STATISTICS_DOCUMENTS_PER_SITE = 4_000
ROWS_PER_BUILD = 2_500
# Per shard, in a load of 50,000 documents per second.
LOADED_ROWS_PER_S = 6_250
CALIBRATION_QUERY_COUNT = 512


class SiteDescription(msgspec.Struct, frozen=True):
    """`passages` is the file of "text" and "letters". The seed also selects the letters' layout."""

    corpus: str
    row_count: int
    seed: int
    passages: str = ""


def read_description(directory: Path) -> SiteDescription:
    return msgspec.json.decode((directory / "site.json").read_bytes(), type=SiteDescription)


@functools.cache
def open_corpus(description: SiteDescription) -> BaseCorpus:
    if description.corpus == "text":
        return Passages(description.seed, Path(description.passages))
    if description.corpus == "letters":
        passages = Path(description.passages).read_text().split("\n")
        return FormLetters(description.seed, passages, LAYOUTS[description.seed % len(LAYOUTS)])
    return {"synthetic": Corpus, "notes": CaseNotes}[description.corpus](description.seed)


def create_site(
    directory: Path, description: SiteDescription, round_count: int, model: Path | None, process_count: int
) -> None:
    """Train a model, unless `model` is given, and encode the documents."""
    (directory / "vectors").mkdir(parents=True)
    model_path = directory / "model.safetensors"
    open_corpus(description)  # The forked processes inherit it.
    with ProcessPoolExecutor(process_count) as pool:
        if model:
            shutil.copy(model, model_path)
        else:
            model_path.write_bytes(create_initial_model(Settings()))
            for round_number in range(round_count):
                _run_round(pool, process_count, model_path, description, round_number)
        list(pool.map(functools.partial(_encode_shard, directory, description), range(SHARD_COUNT)))
    (directory / "site.json").write_bytes(msgspec.json.encode(description))


def _train_sites(
    model_path: Path, description: SiteDescription, round_number: int, sites: np.ndarray
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the sums of the sites' updates, encoder statistics and term counts."""
    corpus, encoder, sums = open_corpus(description), load_encoder(model_path), (0, 0, 0)
    for site in sites.tolist():
        pairs = corpus.generate_training_pairs(site, TRAINING_PAIR_COUNT, TRAINING_PAIR_COUNT)
        texts = corpus.generate_texts(site, range(TRAINING_PAIR_COUNT))
        update = encoder.train([(query, texts[index]) for query, index in pairs], round_number)
        sample = texts[:STATISTICS_DOCUMENTS_PER_SITE]
        parts = update, encoder.count_statistics(sample), count_terms(sample)
        sums = tuple(part + total for part, total in zip(parts, sums, strict=True))
    return sums


def _run_round(
    pool: ProcessPoolExecutor, task_count: int, model_path: Path, description: SiteDescription, number: int
) -> None:
    groups = np.array_split(np.arange(TRAINING_SITE_COUNT), min(task_count, TRAINING_SITE_COUNT))
    results = pool.map(functools.partial(_train_sites, model_path, description, number), groups)
    update, statistics, term_counts = map(sum, zip(*results, strict=True))
    encoder = load_encoder(model_path)
    lexical = LexicalModel.from_counts(term_counts, encoder.default_lexical_weight)
    # Older builds read only this format. Each worker then scores as its own build's rounds would.
    encoder.lexical = dataclasses.replace(lexical, omits_frequent_terms=False)
    step = encoder.compute_step(update / TRAINING_SITE_COUNT, TRAINING_SITE_COUNT)
    content = encoder.serialize(encoder.get_parameters() + step, statistics)
    model_path.unlink()  # The encoder still maps the old file.
    model_path.write_bytes(content)


def _split_rows(description: SiteDescription, shard: int) -> list[np.ndarray]:
    indices = np.arange(shard, description.row_count, SHARD_COUNT)
    return np.array_split(indices, max(len(indices) // ROWS_PER_BUILD, 1))


def _encode_shard(directory: Path, description: SiteDescription, shard: int) -> None:
    encoder = load_encoder(directory / "model.safetensors")
    column = VectorColumn(directory / "vectors", shard, encoder.dimension)
    for indices in _split_rows(description, shard):
        vectors = encoder.encode_documents(open_corpus(description).generate_texts(0, indices))
        column.append_vectors(int(indices[0]) // SHARD_COUNT, vectors.astype(np.float16))
    column.close()


def _build_shard_terms(output_directory: Path, description: SiteDescription, shard: int) -> float:
    """Write one shard's term segments, as a node does during a load, and return the CPU seconds of that."""
    rows = create_snapshot(shard, np.ones(len(range(shard, description.row_count, SHARD_COUNT)), bool))
    source = SimpleNamespace(rows=create_snapshot(shard, np.ones(0, bool)))
    terms, seconds = ShardTerms(output_directory / str(shard), source), 0.0
    for indices in _split_rows(description, shard):
        texts, start = open_corpus(description).generate_texts(0, indices), source.rows.row_count
        terms.add_records(start, [msgspec.msgpack.encode(Document("", text)) for text in texts])
        stop = start + len(texts)
        source.rows = RowSnapshot(stop, stop, rows.liveness, rows.id_offsets, rows.id_bytes)
        seconds += _run_term_jobs(terms, is_loading=True)
    return seconds + _run_term_jobs(terms, is_loading=False)


def _run_term_jobs(terms: ShardTerms, is_loading: bool) -> float:
    """Return the CPU seconds. An older build merges alike at every rate of writes."""
    has_rate = "rows_per_s" in inspect.signature(terms.plan_job).parameters
    options = {"rows_per_s": LOADED_ROWS_PER_S if is_loading else 0} if has_rate else {}
    start_time = time.process_time()
    while job := terms.plan_job(**options):
        segment = job()
        terms.remove_files(terms.install_segment(segment), segment)
    return time.process_time() - start_time


def build_terms(directory: Path, output_directory: Path, process_count: int) -> float:
    """Return the CPU seconds."""
    description = read_description(directory)
    open_corpus(description)
    with ProcessPoolExecutor(process_count) as pool:
        return sum(
            pool.map(functools.partial(_build_shard_terms, output_directory, description), range(SHARD_COUNT))
        )


def generate_calibration_queries(description: SiteDescription, build_name: str) -> list[str]:
    """Half training queries and half excerpts, as a node collects them, random in each build."""
    corpus, count = open_corpus(description), CALIBRATION_QUERY_COUNT // 2
    random = np.random.default_rng(list(build_name.encode()))
    texts = corpus.generate_texts(0, random.integers(description.row_count, size=count))
    pairs = corpus.generate_training_pairs(0, description.row_count, count)
    return [query for query, _ in pairs] + [select_excerpt(text, random, min_length=4) for text in texts]


def _encode_query_groups(encoder: Encoder, description: SiteDescription, build_name: str) -> dict[str, list]:
    """Return the further arguments of `run_index_job`. An older build has none."""
    if "query_groups" not in inspect.signature(run_index_job).parameters:
        return {}
    from tenbridge.node.worker.excerpts import choose_text_count, create_query_groups

    generator = Random(build_name)
    indices = generator.choices(range(description.row_count), k=choose_text_count(description.row_count))
    groups = create_query_groups(open_corpus(description).generate_texts(0, indices), generator)
    return {"query_groups": list(map(encoder.encode_queries, groups))}


def open_vector_index(directory: Path, index_directory: Path) -> Site:
    """Open `index_directory`, after linking the site's vectors into it."""
    link_files(directory / "vectors", index_directory)
    site = Site(index_directory, load_encoder(directory / "model.safetensors").dimension)
    site.row_count = read_description(directory).row_count
    site.set_liveness(np.ones(site.row_count, bool))
    return site


def build_segments(directory: Path, output_directory: Path) -> float:
    """Return the CPU seconds."""
    encoder = load_encoder(directory / "model.safetensors")
    queries = encoder.encode_queries(
        generate_calibration_queries(read_description(directory), output_directory.name)
    )
    options = _encode_query_groups(encoder, read_description(directory), output_directory.name)
    with tempfile.TemporaryDirectory(dir=directory) as index_directory:
        site, start_time = open_vector_index(directory, Path(index_directory)), time.process_time()
        while job := site.index.plan_job(site.snapshots):
            run_index_job(job, queries, **options)
            site.index.install_job(job)
        seconds = time.process_time() - start_time
        link_files(Path(index_directory), output_directory, "*.segment")
    return seconds


def link_files(source_directory: Path, target_directory: Path, pattern: str = "*") -> None:
    for path in filter(Path.is_file, source_directory.rglob(pattern)):
        target = target_directory / path.relative_to(source_directory)
        target.parent.mkdir(parents=True, exist_ok=True)
        os.link(path, target)
