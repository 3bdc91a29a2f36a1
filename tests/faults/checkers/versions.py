"""P4, P5 and P10: the version under which requests are answered."""

import itertools

import numpy as np

from tests.faults.registers import pair_with_highest_predecessor
from tests.faults.scoring import SCORE_TOLERANCE

SENSITIVITY_SAMPLE_SIZE = 20
MAX_INDEX_COUNT = 2


def check_scores(analysis):
    """Every score is the dot product under the named version, and another version's score would differ."""
    analysis.figures["hits_rescored"] = sum(len(search.verdicts) for search in analysis.scored_searches)
    for version, searches in analysis.searches_by_version.items():
        if version not in analysis.weight_files:
            yield f"model_version={version} has no downloadable weights", searches[:1]
    for record, hit in analysis.list_hits("wrong_score", "unknown"):
        yield f"score={hit['score']} of id={hit['id']} matches no write under the named version", [record]

    versions = sorted(analysis.searches_by_version.keys() & analysis.weight_files.keys())
    changes = [
        (old, new)
        for old, new in itertools.pairwise(versions)
        if analysis.weight_files[old] != analysis.weight_files[new]
    ]
    detectable_count = sum(is_change_detectable(analysis, old, new) for old, new in changes)
    analysis.figures["cutovers_to_other_weights"] = len(changes)
    analysis.figures["cutovers_detectable_by_score"] = detectable_count
    if detectable_count < len(changes) / 2:
        yield f"only {detectable_count} of {len(changes)} changes of weights would show in the scores", []


def is_change_detectable(analysis, old_version, new_version):
    """Whether, in a sample of hits, the versions' scores differ by more than twice the tolerance."""
    searches = analysis.searches_by_version[new_version][:SENSITIVITY_SAMPLE_SIZE]
    pairs = [
        (record.request["query"], write.text)
        for record in searches
        for hit in record.response["hits"]
        for write in analysis.registers.get(hit["id"], [])
        if write.text and write.is_visible(record.start, record.end)
    ]
    if not pairs:
        return False
    queries, texts = map(list, zip(*pairs, strict=True))
    old_scores, new_scores = (
        (encoder.encode_queries(queries) * encoder.encode_documents(texts)).sum(axis=1)
        for encoder in map(analysis.load_encoder, (old_version, new_version))
    )
    return bool(np.abs(old_scores - new_scores).max() > 2 * SCORE_TOLERANCE)


def check_version_monotonicity(analysis):
    """Searches and status routes, at all gateways and coordinators, form one non-decreasing sequence."""
    observations = []
    for record in analysis.history.select_successes("search", "site_status", "coordinator_status", "models"):
        version = record.response.get("model_version" if record.kind == "search" else "active_version")
        if version is not None:
            observations.append((record, version))
            if version < record.request.get("min_version", 0):
                yield f"version={version} is below min_version={record.request['min_version']}", [record]
    analysis.figures["version_observations"] = len(observations)
    for (record, version), (earlier_record, earlier_version) in pair_with_highest_predecessor(observations):
        if version < earlier_version:
            yield f"version={version} was reported after version={earlier_version}", [earlier_record, record]


def check_index_versions(analysis):
    """No status and no node's disk shows three indexes, and a site's hits come from one of them."""
    for record in analysis.history.select_successes("site_status"):
        if len(record.response["index_versions"]) > MAX_INDEX_COUNT:
            yield f"site={record.site} reports index_versions={record.response['index_versions']}", [record]
    inspections = analysis.history.select("indexes")
    analysis.figures["index_directory_listings"] = len(inspections)
    for record in inspections:
        if len(record.response["digests"]) > MAX_INDEX_COUNT:
            yield (
                f"process={record.request['process']} has {len(record.response['digests'])} indexes",
                [record],
            )
    for search in analysis.scored_searches:
        verdicts = {(hit["site"], verdict) for hit, verdict in zip(search.hits, search.verdicts, strict=True)}
        for site, verdict in verdicts:
            if verdict == "wrong_score" and (site, "correct") in verdicts:
                yield f"only some hits of site={site} are scored under the named version", [search.record]
