"""A small history without violations, which the checkers' tests modify."""

import zlib

import numpy as np
import safetensors.numpy

from tenbridge.encoder.lexical import LexicalModel
from tests.faults.analysis import Analysis
from tests.faults.client import format_content
from tests.faults.conditions import split_words
from tests.faults.corpus import get_owner
from tests.faults.history import History, Parameters, Record

SITE_NAMES = ["a", "b", "c"]
REQUEST_DURATION_S = 0.1
# By version. Round 1 keeps 0.9 of the earlier count and samples all five documents.
DOCUMENT_COUNTS = {1: 10, 2: 14}


class TableEncoder:
    lexical = LexicalModel(weight=2)

    def __init__(self, path):
        self._table = safetensors.numpy.load_file(path)["table"]

    def encode_documents(self, texts):
        vectors = self._table[[zlib.crc32(text.encode()) % len(self._table) for text in texts]]
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)

    encode_queries = encode_documents


class ExampleHistory:
    """From time 50, the live documents are `LIVE_TEXTS` and version 2 is active.

    `a/1` had the text "overwritten" until time 2, and `c/deleted` had the text "deleted" until time 45.
    """

    LIVE_TEXTS = (("a/1", "first"), ("b/1", "second"), ("b/2", "third"), ("c/1", "fourth"))

    def __init__(self, weights_directory):
        self.weights_directory = weights_directory
        self.parameters = Parameters(SITE_NAMES, min_coverage=0.6, round_timeout_s=30, min_cutovers=1)
        self.parameters.released_fields = {"c": ["kind"]}
        self.records = []
        for version in (1, 2):
            self.write_weights(version, seed=version)
            self.add("weights", 10 * version, {"version": version}, {"sha256": f"digest-{version}"})
        self.add_put(1, "a/1", "overwritten", revision=1)
        self.add_put(1, "c/deleted", "deleted", revision=1)
        for document_id, text in self.LIVE_TEXTS:
            self.add_put(2, document_id, text, revision=2)
        self.add_search(5, "first", version=1, texts=[*self.LIVE_TEXTS, ("c/deleted", "deleted")])
        self.add("start_round", 10, {}, {"round": 1}, status=202)
        self.add_round(11, state="running")
        self.add_round(12)
        self.add("delete", 45, {"key": "delete", "texts": {"c/deleted": None}}, {}, site="c")
        self.add_models(46)
        self.add_search(46, "first")
        self.add_get(46, "a/1", "first", revision=2)
        self.add_get(46, "c/deleted", None)
        for start, name in enumerate(("faults", "recovery", "audit"), 1000):
            self.add("stage", start, {"name": name}, {"is_complete": True}, url="").end = start

    def shift_weights(self, version, base_version, change):
        table = safetensors.numpy.load_file(self._get_weights_path(base_version))["table"] + change
        self._save_weights(version, table, DOCUMENT_COUNTS[version])

    def write_weights(self, version, seed, scale=0.01, document_count=None):
        table = scale * np.random.default_rng(seed).normal(size=(4096, 16))
        self._save_weights(version, table, document_count or DOCUMENT_COUNTS[version])

    def add(self, kind, start, request, response, status=200, site="a", url="https://gateway"):
        self.records.append(
            Record(kind, start, start + REQUEST_DURATION_S, site, url, status, request, response)
        )
        return self.records[-1]

    def add_put(self, start, document_id, text, revision, status=200):
        request = {"key": text, "texts": {document_id: text}}
        return self.add("put", start, request, {"id": document_id, "revision": revision}, status)

    def add_get(self, start, document_id, text, revision=None, site=None):
        response = (
            {"id": document_id, "revision": revision} | format_content(text)
            if text
            else {"code": "not_found"}
        )
        site = site or get_owner(document_id)
        return self.add("get", start, {"id": document_id}, response, 200 if text else 404, site)

    def add_search(self, start, query, version=2, texts=LIVE_TEXTS, missing_sites=(), scoring_versions=None):
        """Add an exact search whose hits are `texts`. `scoring_versions` overrides the version by id."""
        hits = []
        for document_id, text in texts:
            encoder = TableEncoder(self._get_weights_path((scoring_versions or {}).get(document_id, version)))
            dense_score = float(np.dot(*encoder.encode_documents([query, text])))
            score = dense_score + float(encoder.lexical.score_texts([query], [text])[0, 0])
            if get_owner(document_id) not in missing_sites:
                content = format_content(text)
                if get_owner(document_id) != "a":
                    names = self.parameters.released_fields.get(get_owner(document_id), ())
                    content = {"metadata": {name: content["metadata"][name] for name in names}}
                hits.append(
                    {
                        "site": get_owner(document_id),
                        "id": document_id,
                        "score": score,
                        "dense_score": dense_score,
                        "matched_terms": sorted(set(split_words(query)) & set(split_words(text))),
                    }
                    | content
                )
        covered_count = len(SITE_NAMES) - len(missing_sites)
        response = {
            "model_version": version,
            "ranking": "hybrid",
            "took_ms": 1000 * REQUEST_DURATION_S,
            "hits": sorted(hits, key=lambda hit: -hit["score"]),
            "coverage": {"fraction": covered_count / 3, "covered_site_count": covered_count, "site_count": 3},
            "missing_sites": [{"site": site, "reason": "timeout"} for site in missing_sites],
        }
        return self.add("search", start, {"query": query, "k": 10, "exact": True}, response)

    def add_site_status(self, start, **fields):
        response = {"active_version": 2, "index_versions": [2], "builds": [], "replicas_healthy": True}
        return self.add("site_status", start, {}, response | fields)

    def add_round(self, start, **fields):
        response = {"state": "committed", "contributors": SITE_NAMES, "base_version": 1, "model_version": 2}
        response |= {"statistics_contributors": SITE_NAMES, "training_skip_reason": None}
        return self.add("round", start, {"round": 1}, response | fields)

    def add_models(self, start, versions=(1, 2)):
        models = [
            {
                "version": version,
                "sha256": f"digest-{version}",
                "state": "committed",
                "round": None if version == 1 else 1,
                "contributors": SITE_NAMES,
            }
            for version in versions
        ]
        return self.add("models", start, {}, {"active_version": 2, "models": models})

    def find(self, kind, start):
        return next(record for record in self.records if (record.kind, record.start) == (kind, start))

    def list_messages(self, checker, **options):
        history = History(self.records, self.parameters, self.weights_directory)
        analysis = Analysis(history, TableEncoder, **options)
        return [message for message, _ in checker(analysis)]

    def _save_weights(self, version, table, document_count):
        tensors = {"table": table.astype(np.float32), "document_count": np.array(document_count, np.float32)}
        safetensors.numpy.save_file(tensors, self._get_weights_path(version))

    def _get_weights_path(self, version):
        return self.weights_directory / f"digest-{version}"
