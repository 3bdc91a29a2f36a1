"""Recomputes each recorded search from the named version's weights and the recorded writes."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tests.faults.conditions import (
    FIELD_VARIANTS,
    get_fields,
    get_variant_index,
    list_searched_sites,
    matches_conditions,
    matches_filter,
    selects_rows,
    split_words,
)
from tests.faults.corpus import find_case_id, find_identifier, get_owner
from tests.faults.history import Record, get_ranking
from tests.faults.matched_terms import has_correct_terms
from tests.faults.policies import list_withholding_sites

SCORE_TOLERANCE = 0.01
IDENTICAL_SCORE = 0.999
QUERY_BATCH_SIZE = 256


class Scores(NamedTuple):
    """The expected `score` and `dense_score` of some texts."""

    total: np.ndarray
    dense: np.ndarray


@dataclass(slots=True)
class ScoredSearch:
    """One list of a response: `hits`, or with `identifier` set, `identifier_hits`.

    `verdicts` has one entry per hit: "correct", "deleted", "stale", "private", "no_identifier",
    "excluded", "wrong_terms", "wrong_metadata", "unknown" or "wrong_score". `sites` are those that may
    contribute hits.

    `omissions` maps a document id to its lowest possible score, for documents of covered sites that were
    certainly searchable and score above the last hit. `has_verified_probe` says that the query was the text
    of such a document and found it. With `group_by`, a case has at most one omission.
    `missed_probes` lists the omissions whose text was the query.

    The match counts of `identifier_hits` bound each covered site's number of documents with the identifier.
    """

    record: Record
    sites: frozenset
    identifier: str | None = None
    verdicts: list = field(default_factory=list)
    omissions: dict = field(default_factory=dict)
    has_verified_probe: bool = False
    missed_probes: list = field(default_factory=list)
    min_match_counts: Counter | None = None
    max_match_counts: Counter | None = None

    @property
    def hits(self):
        return self.record.response.get("identifier_hits" if self.identifier else "hits", [])


class VersionScorer:
    """Scores the searches that name one version."""

    def __init__(self, encoder, parameters, registers, policy_timelines, searches, staleness_s):
        self._policy_timelines = policy_timelines
        self._parameters = parameters
        self._staleness_s = staleness_s
        self._encoder = encoder
        self._registers = registers
        self._searches = searches
        start, end = min(search.start for search in searches), max(search.end for search in searches)
        self._candidates = {
            document_id: [write for write in writes if write.is_visible(start, end, staleness_s)]
            for document_id, writes in registers.items()
        }
        self._puts = [write for writes in self._candidates.values() for write in writes if write.text]
        self._row_indexes = {write: index for index, write in enumerate(self._puts)}
        self._identifiers = np.array([find_identifier(write.text) or "" for write in self._puts])
        self._variant_indexes = np.array([get_variant_index(write.text) for write in self._puts], int)
        self._folded_texts = [write.text.casefold() for write in self._puts]

    def score_searches(self):
        texts = [write.text for write in self._puts]
        document_vectors = self._encoder.encode_documents(texts)
        for offset in range(0, len(self._searches), QUERY_BATCH_SIZE):
            batch = self._searches[offset : offset + QUERY_BATCH_SIZE]
            for record, scores in zip(
                batch, self._compute_scores(batch, texts, document_vectors), strict=True
            ):
                sites = frozenset(list_searched_sites(self._parameters, record.request))
                sites = sites.difference(
                    list_withholding_sites(self._parameters, self._policy_timelines, record, all),
                    record.response.get("withheld_sites", ()),
                )
                for identifier in dict.fromkeys([None, find_identifier(record.request["query"])]):
                    result = ScoredSearch(record, sites, identifier)
                    result.verdicts = [self._judge_hit(result, hit, scores) for hit in result.hits]
                    self._find_omissions(result, scores)
                    if identifier:
                        self._count_matches(result)
                    yield result

    def _compute_scores(self, records, texts, document_vectors):
        queries = [record.request["query"] for record in records]
        dense = self._encoder.encode_queries(queries) @ document_vectors.T
        is_hybrid = np.array([[get_ranking(record) == "hybrid"] for record in records])
        return list(map(Scores, dense + is_hybrid * self._encoder.lexical.score_texts(queries, texts), dense))

    def _list_visible(self, record, document_id):
        writes = self._candidates[document_id]
        return [write for write in writes if write.is_visible(record.start, record.end, self._staleness_s)]

    def _judge_hit(self, result, hit, scores):
        record = result.record

        def is_match(write, expected, index):
            errors = expected.total[index] - hit["score"], expected.dense[index] - hit["dense_score"]
            return max(map(abs, errors)) <= SCORE_TOLERANCE and hit.get("text", write.text) == write.text

        if hit["id"] not in self._registers or hit["site"] != get_owner(hit["id"]):
            return "unknown"
        visible_puts = [write for write in self._list_visible(record, hit["id"]) if write.text]
        if matches := [write for write in visible_puts if is_match(write, scores, self._row_indexes[write])]:
            permitted = [
                write for write in matches if hit["site"] == record.site or write.is_shared(record.start)
            ]
            return self._judge_content(result, hit, permitted) if permitted else "private"
        old_puts = [write for write in self._registers[hit["id"]] if write.text and write.start <= record.end]
        if not old_puts:
            return "unknown"
        old_texts = [write.text for write in old_puts]
        (old_scores,) = self._compute_scores([record], old_texts, self._encoder.encode_documents(old_texts))
        matches = [write for index, write in enumerate(old_puts) if is_match(write, old_scores, index)]
        if not visible_puts or any(write.deleted_at < record.start for write in matches):
            return "deleted"
        return "stale" if matches else "wrong_score"

    def _judge_content(self, result, hit, writes):
        """One of `writes`, which all match the hit's score, must pass every test."""
        if not (writes := [write for write in writes if has_identifier(result, write)]):
            return "no_identifier"
        if not (writes := [write for write in writes if is_selected(result, write)]):
            return "excluded"
        if not any(has_correct_terms(result.record, hit, write.text) for write in writes):
            return "wrong_terms"
        if hit["site"] == result.record.site:
            return "correct"
        released = [
            {name: value for name, value in get_fields(write.text).items() if name in policy.released_fields}
            for policy in self._policy_timelines[hit["site"]].list_possible(result.record)
            for write in writes
        ]
        return "correct" if hit["metadata"] in released else "wrong_metadata"

    def _count_matches(self, result):
        record = result.record
        result.min_match_counts, result.max_match_counts = Counter(), Counter()
        covered_sites = result.sites - {entry["site"] for entry in record.response["missing_sites"]}
        indexes = np.flatnonzero(self._identifiers == result.identifier)
        for document_id in {self._puts[index].document_id for index in indexes}:
            if (owner := get_owner(document_id)) in covered_sites:
                writes = self._list_visible(record, document_id)
                eligible = [write for write in writes if is_eligible(result, write)]
                result.min_match_counts[owner] += len(eligible) == len(writes) > 0
                result.max_match_counts[owner] += any(
                    owner == record.site or write.is_shared(record.start) for write in eligible
                )

    def _preselect_rows(self, request):
        """Return a mask that includes every put that satisfies the conditions of `request`."""
        mask = np.array([matches_filter(request, fields) for fields in FIELD_VARIANTS])[self._variant_indexes]
        for term in request.get("terms", ()):
            word = split_words(term)[0]
            mask &= np.array([word in text for text in self._folded_texts], bool)
        return mask

    def _find_omissions(self, result, scores):
        record, hits = result.record, result.hits
        missing_sites = {entry["site"] for entry in record.response["missing_sites"]}
        hit_ids = {hit["id"] for hit in hits}
        threshold = hits[-1]["score"] + SCORE_TOLERANCE if len(hits) >= record.request["k"] else -math.inf
        is_candidate = (scores.total > threshold) | (scores.dense > IDENTICAL_SCORE)
        if result.identifier:
            is_candidate &= self._identifiers == result.identifier
        if selects_rows(record.request):
            is_candidate &= self._preselect_rows(record.request)
        case_scores = {get_hit_case(hit): hit["score"] for hit in hits}
        for index in sorted(np.flatnonzero(is_candidate), key=lambda index: -scores.total[index]):
            document_id = self._puts[index].document_id
            owner = get_owner(document_id)
            if owner in missing_sites or owner not in result.sites:
                continue
            writes = self._list_visible(record, document_id)
            if not all(is_eligible(result, write) for write in writes):
                continue
            rows = [self._row_indexes[write] for write in writes]
            lowest_score = float(scores.total[rows].min())
            is_probe = bool(scores.dense[rows].min() > IDENTICAL_SCORE)
            if document_id in hit_ids:
                result.has_verified_probe |= is_probe
            elif lowest_score > threshold:
                if case := self._find_grouped_case(result, self._puts[index]):
                    if lowest_score <= case_scores.get(case, -math.inf) + SCORE_TOLERANCE:
                        continue
                    case_scores[case] = math.inf
                result.omissions[document_id] = lowest_score
                if is_probe:
                    result.missed_probes.append(document_id)

    def _find_grouped_case(self, result, write):
        """Return (site, case id) if the search may have grouped `write` with its case."""
        record, owner = result.record, get_owner(write.document_id)
        if "group_by" not in record.request or (case_id := find_case_id(write.text)) is None:
            return None
        policies = self._policy_timelines[owner].list_possible(record)
        is_readable = owner == record.site or any("case_id" in policy.released_fields for policy in policies)
        return (owner, case_id) if is_readable else None


def get_hit_case(hit):
    return (hit["site"], hit["metadata"]["case_id"]) if "case_id" in hit["metadata"] else None


def has_identifier(result, write):
    return result.identifier is None or result.identifier in write.text


def is_selected(result, write):
    request = result.record.request
    is_searched = get_owner(write.document_id) in result.sites
    return is_searched and (not selects_rows(request) or matches_conditions(request, write.text))


def is_eligible(result, write):
    """Whether the value of `write` competes for the list `result`."""
    is_own = get_owner(write.document_id) == result.record.site
    is_readable = bool(write.text) and (is_own or not write.is_private)
    return is_readable and has_identifier(result, write) and is_selected(result, write)


def group_searches_by_version(history):
    searches = defaultdict(list)
    for record in history.select_successes("search"):
        searches[record.response.get("model_version")].append(record)
    return searches
