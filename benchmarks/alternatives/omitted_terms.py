"""Rules by which a model version could omit frequent words from the score: their scan CPU and nDCG@10.

python -m benchmarks.alternatives.omitted_terms quality BEIR_DIRECTORY [--suffix ABSENT_WORD]
python -m benchmarks.alternatives.omitted_terms cost SITE_DIRECTORY --terms NAME --segments NAME

`SITE_DIRECTORY` is one of `benchmarks.index.scan`. journal/omitted-terms.md has the results.
"""

import argparse
import dataclasses
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks import accuracy
from benchmarks.corpus import QueryGenerator, format_document_id
from benchmarks.index.scan_queries import Search, generate_mix
from benchmarks.index.scan_site import SiteDescription, open_corpus, read_description
from benchmarks.index.scan_worker import OpenSite, run_scan
from benchmarks.index.sites import parse_vector_index
from benchmarks.quality.dataset import read_dataset
from benchmarks.quality.scoring import CUTOFF, compute_ndcg
from tenbridge.config import Settings
from tenbridge.encoder import lexical
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalModel, LexicalQuery, count_terms
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.index.hits import select_hits

# (max_share, min_weight, min_idf_ratio)
THRESHOLDS = (
    (1, 0, 0),
    (0.5, 1, 1),
    (0.25, 1, 1),
    (0.25, 0.1, 1),
    (0, 1, 1 / 16),
    (0, 1, 1 / 12),
    (0, 1, 1 / 10),
    (0, 1, 1 / 8),
    (0, 1, 1 / 6),
)
QUERIES_PER_TURN = 20


@dataclasses.dataclass(frozen=True, eq=False)
class OmittingModel(LexicalModel):
    """Omits a term that is in over `max_share` of the documents, has under `min_weight` of the query's
    weight, and has under `min_idf_ratio` of its highest IDF.
    """

    max_share: float = 1.0
    min_weight: float = 0.0
    min_idf_ratio: float = 0.0

    def __str__(self) -> str:
        return f"{self.max_share}, {self.min_weight}, {self.min_idf_ratio:.3f}"

    def parse_query(self, query: str) -> LexicalQuery:
        parsed = super().parse_query(query)
        terms = parsed.list_terms()
        rows = zip(self.idf_codes, lexical._ROW_SHIFTS, strict=True)
        codes = np.max([row[(terms["hash"] >> shift) % len(row)] for row, shift in rows], axis=0)
        is_kept = np.exp(-lexical._IDF_STEP * codes) <= self.max_share
        is_kept |= terms["weight"] >= self.min_weight * self.weight
        is_kept |= codes >= self.min_idf_ratio * codes.max(initial=0)
        return LexicalQuery(parsed.content[:4] + terms[is_kept].tobytes()) if is_kept.any() else parsed


class ProductModel(LexicalModel):
    def __str__(self) -> str:
        return "lexical format 2"


def create_variants(model: LexicalModel) -> list[LexicalModel]:
    fields = (model.weight, model.document_count, model.average_length, model.idf_codes)
    return [*(OmittingModel(*fields, False, *each) for each in THRESHOLDS), ProductModel(*fields, True)]


def create_encoder() -> Encoder:
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(create_initial_model(Settings()))
        return load_encoder(file.name)


def measure_quality(directory: Path, query_suffix: str) -> None:
    """The first model's vectors, with the term statistics of the corpus."""
    dataset, encoder = read_dataset(directory), create_encoder()
    ids, texts, queries = (
        list(dataset.documents),
        list(dataset.documents.values()),
        [f"{query} {query_suffix}" for query in dataset.list_test_queries()],
    )
    dense_scores = encoder.encode_queries(queries) @ encoder.encode_documents(texts).T
    for variant in create_variants(LexicalModel.from_counts(count_terms(texts), encoder.lexical.weight)):
        rankings = np.argsort(-(dense_scores + variant.score_texts(queries, texts)), axis=1)[:, :CUTOFF]
        ndcg = compute_ndcg(dataset, [[ids[row] for row in ranking] for ranking in rankings])
        print(
            f"{variant}: nDCG@10 {ndcg:.4f}",
            flush=True,
        )


def compute_labelled_ndcg(site: OpenSite, description: SiteDescription, query_count: int) -> float:
    corpus, ndcgs = open_corpus(description), []
    for query in QueryGenerator(corpus, [description.row_count], 3).generate_queries(query_count):
        block = run_scan(site.get_scan(Search("", ""), False), site.create_batch([Search("", query.text)]))
        hits = [
            SimpleNamespace(site="", id=format_document_id(parse_vector_index(hit[1])))
            for hit in select_hits([block], [10])[0]
        ]
        ndcgs.append(accuracy.compute_ndcg(corpus, {"": 0}, query, hits))
    return float(np.mean(ndcgs))


def measure_cost(directory: Path, terms_name: str, segments_name: str, query_count: int) -> None:
    """The variants take turns on different queries, so they share the machine's load but no cached data."""
    site, searches = (
        OpenSite(directory, terms_name, segments_name),
        generate_mix(read_description(directory), query_count, 2),
    )
    variants, starts = create_variants(site.lexical), range(0, len(searches), QUERIES_PER_TURN)
    seconds: list[list[float]] = [[] for _ in variants]
    site.time_searches(searches)
    for turn in range(len(starts)):
        for number, site.lexical in enumerate(variants):
            start = starts[(turn + number * len(starts) // len(variants)) % len(starts)]
            seconds[number] += [
                each for each, _ in site.time_searches(searches[start : start + QUERIES_PER_TURN])
            ]
    for variant, times in zip(variants, 1e3 * np.array(seconds), strict=True):
        print(f"{variant}: mean {times.mean():.3f} ms, p99 {np.percentile(times, 99):.1f} ms")
        if (description := read_description(directory)).corpus != "text":
            site.lexical = variant
            print(f"  nDCG@10 {compute_labelled_ndcg(site, description, 2 * query_count):.4f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("quality", "cost"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("--terms", default="new")
    parser.add_argument("--segments", default="new")
    parser.add_argument("--queries", type=int, default=1_000)
    parser.add_argument("--suffix", default="", help="a word to append to each query of `quality`")
    options = parser.parse_args()
    if options.command == "quality":
        measure_quality(options.directory, options.suffix)
    else:
        measure_cost(options.directory, options.terms, options.segments, options.queries)


if __name__ == "__main__":
    main()
