import json
import math
import re
import sys

import pytest

from benchmarks.quality.__main__ import main
from benchmarks.quality.dataset import Dataset, read_dataset
from benchmarks.quality.partition import split_dataset
from benchmarks.quality.scoring import compute_ndcg, evaluate_bm25

SYNONYMS = {"theft": "stolen", "wire": "transfer", "loan": "credit", "fee": "charge", "limit": "maximum"}


@pytest.fixture
def data_directory(tmp_path):
    """Queries share no word with their relevant documents, so only training can find them."""
    documents = [
        {"_id": f"{word}-{index}", "text": f"{word} case {index}", "metadata": {"group": word}}
        for word in SYNONYMS
        for index in range(20)
    ]
    queries = [{"_id": word, "text": synonym} for word, synonym in SYNONYMS.items()]
    for name, records in (("corpus", documents), ("queries", queries)):
        (tmp_path / f"{name}.jsonl").write_text("\n".join(map(json.dumps, records)))
    rows = [f"{word}\t{word}-{index}\t1\n" for word in SYNONYMS for index in range(20)]
    (tmp_path / "qrels").mkdir()
    for split in ("train", "test"):
        (tmp_path / "qrels" / f"{split}.tsv").write_text("query-id\tcorpus-id\tscore\n" + "".join(rows))
    return tmp_path


def test_ndcg_uses_grades_and_ranks():
    dataset = Dataset({}, {}, {}, {}, {"query": {"a": 2, "b": 1}})
    assert compute_ndcg(dataset, [["a", "b"]]) == 1
    assert compute_ndcg(dataset, [["b", "other", "a"]]) == pytest.approx((1 + 2 / 2) / (2 + 1 / math.log2(3)))


def test_bm25_prefers_rare_terms():
    documents = {"a": "card card", "b": "card", "c": "Fraud alert", "d": "card fee"}
    queries = {"known": "card fraud", "unknown": "absent"}
    assert evaluate_bm25(Dataset(documents, {}, queries, {}, {"known": {"c": 1}})) == 1
    assert evaluate_bm25(Dataset(documents, {}, queries, {}, {"unknown": {"z": 1}})) == 0


def test_split_keeps_each_document_once_and_pairs_local(data_directory):
    dataset = read_dataset(data_directory)
    sites = split_dataset(dataset, site_count=4, pairs_per_query=2, seed=0)
    assert sorted(document_id for site in sites for document_id in site.documents) == sorted(
        dataset.documents
    )
    assert len(SYNONYMS) <= sum(len(site.pairs) for site in sites) <= 2 * len(SYNONYMS)
    for site in sites:
        for query, document_id in site.pairs:
            assert SYNONYMS[site.documents[document_id].split()[0]] == query


def test_malformed_judgement_names_its_line(data_directory):
    (data_directory / "qrels" / "test.tsv").write_text("header\nabsent\tfee-0\t1\n")
    with pytest.raises(ValueError, match=r"test\.tsv:2"):
        read_dataset(data_directory)


def test_offline_command_reports_rising_quality(data_directory, monkeypatch, capsys):
    monkeypatch.setattr(sys, "argv", ["quality", str(data_directory), "--offline", "--sites=2", "--rounds=3"])
    main()
    scores = dict(re.findall(r"^\| +(\d+) \| +([\d.]+)", capsys.readouterr().out, re.MULTILINE))
    assert list(scores) == ["0", "1", "3"]
    assert float(scores["0"]) < 0.5 < 0.9 < float(scores["3"])
