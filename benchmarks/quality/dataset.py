"""Reads a BEIR directory: corpus.jsonl, queries.jsonl and qrels/<split>.tsv."""

import csv
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

# Query id -> document id -> positive relevance grade.
Judgements = dict[str, dict[str, int]]


class _Record(msgspec.Struct):
    id: str = msgspec.field(name="_id")
    text: str
    title: str | None = None
    metadata: dict[str, Any] | None = None


@dataclass(frozen=True)
class Dataset:
    documents: dict[str, str]
    groups: dict[str, str]
    """Each document's `metadata.group`, or "". It may reveal relevance, so it is only used for splitting."""
    queries: dict[str, str]
    training_judgements: Judgements
    test_judgements: Judgements

    def list_test_queries(self) -> list[str]:
        return [self.queries[query_id] for query_id in self.test_judgements]


def read_dataset(directory: Path, training_split: str = "train", test_split: str = "test") -> Dataset:
    corpus = _read_records(directory / "corpus.jsonl")
    documents = {record.id: f"{record.title or ''} {record.text}".strip() for record in corpus}
    queries = {record.id: record.text for record in _read_records(directory / "queries.jsonl")}
    return Dataset(
        documents={document_id: text for document_id, text in documents.items() if text},
        groups={record.id: str((record.metadata or {}).get("group", "")) for record in corpus},
        queries=queries,
        training_judgements=_read_judgements(directory / "qrels" / f"{training_split}.tsv", queries),
        test_judgements=_read_judgements(directory / "qrels" / f"{test_split}.tsv", queries),
    )


def _read_records(path: Path) -> list[_Record]:
    try:
        return msgspec.json.Decoder(_Record).decode_lines(path.read_text(encoding="utf-8-sig"))
    except msgspec.DecodeError as error:
        raise ValueError(f"{path}: {error}") from error


def _read_judgements(path: Path, queries: dict[str, str]) -> Judgements:
    judgements: Judgements = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = csv.reader(file, delimiter="\t")
        next(rows, None)
        for row in filter(None, rows):
            if len(row) != 3 or row[0] not in queries:
                raise ValueError(
                    f"{path}:{rows.line_num}: row={row}, expected a known query id, document id, score"
                )
            if int(row[2]) > 0:
                judgements.setdefault(row[0], {})[row[1]] = int(row[2])
    if not judgements:
        raise ValueError(f"{path} has no positive judgement")
    return judgements
