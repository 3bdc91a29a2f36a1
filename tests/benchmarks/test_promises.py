"""Each check accepts a correct observation and reports a violating one."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import promises
from benchmarks.analysis import analyze_file
from benchmarks.corpus import Query, QueryKind
from benchmarks.history import WriteHistory
from benchmarks.measurement import Window
from benchmarks.profiles import Dataset, RunOptions
from benchmarks.records import (
    NEVER,
    Coverage,
    Hit,
    MissingSite,
    SearchRecord,
    SearchResponse,
    WriteRecord,
    write_records,
)

SITE_NAMES = [f"site-{number:02d}" for number in range(10)]
RECORD = SearchRecord(Query("text", 2, QueryKind.SHORT, 0, 1, 0), 0, 99.9, 100, 101, 200, b"")
FIRST_HIT = Hit("site-00", "case-1", 0.9, text="")
RESPONSE = SearchResponse(2, [FIRST_HIT, Hit("site-01", "case-2", 0.8)], Coverage(1, 10, 10), [])
PARTIAL = replace(RESPONSE, coverage=Coverage(0.9, 9, 10), missing_sites=[MissingSite("site-09", "timeout")])
DENSE_RESPONSE = replace(RESPONSE, hits=[FIRST_HIT, Hit("site-01", "case-3", 0.8)], ranking="dense")


def list_violated_promises(response, writes=()):
    checker = promises.ResponseChecker(SITE_NAMES, WriteHistory([10] * 10, writes))
    return [violation.partition(":")[0] for violation in checker.check_response(RECORD, response)]


@pytest.mark.parametrize(
    ("response", "expected"),
    [
        (RESPONSE, []),
        (PARTIAL, []),
        (replace(PARTIAL, missing_sites=[]), ["P8"]),
        (replace(PARTIAL, missing_sites=[MissingSite("site-09", "unknown")]), ["P8"]),
        (
            replace(
                RESPONSE,
                coverage=Coverage(0.8, 8, 10),
                missing_sites=[MissingSite(name, "timeout") for name in SITE_NAMES[8:]],
            ),
            ["P8"],
        ),
        (replace(RESPONSE, hits=[FIRST_HIT]), ["hits"]),
        (replace(RESPONSE, hits=[FIRST_HIT, FIRST_HIT]), ["hits"]),
        (replace(RESPONSE, hits=RESPONSE.hits[::-1]), ["hits"]),
        (replace(RESPONSE, hits=[FIRST_HIT, Hit("site-77", "case-2", 0.8)]), ["hits"]),
        (replace(RESPONSE, identifier_hits=[Hit("site-01", "case-2", 3, dense_score=0.8)]), []),
        (replace(RESPONSE, identifier_hits=[Hit("site-01", "case-2", 3)]), ["hits"]),
        (replace(RESPONSE, identifier_hits=[Hit("site-01", "case-2", 3, dense_score=1.1)]), ["hits"]),
        (replace(RESPONSE, identifier_hits=[Hit("site-01", "case-2", 0.7, dense_score=0.8)]), ["hits"]),
        (replace(RESPONSE, hits=[FIRST_HIT, Hit("site-01", "case-2", 0.8, text="")]), ["P9"]),
        (replace(RESPONSE, hits=[FIRST_HIT, Hit("site-01", "case-10", 0.8)]), ["P3"]),
        (replace(RESPONSE, identifier_hits=[Hit("site-01", "case-10", 0.8)]), ["P3"]),
    ],
)
def test_response_checks(response, expected):
    assert list_violated_promises(response) == expected


@pytest.mark.parametrize(
    ("writes", "expected"),
    [
        pytest.param([(None, 98, 99)], ["P3"], id="delete acknowledged before the search"),
        pytest.param([(None, 98, 100.5)], [], id="delete concurrent with the search"),
        pytest.param([(None, 98, NEVER)], [], id="delete not acknowledged"),
        pytest.param([(7, 90, 91), (None, 98, 99)], ["P3"], id="put before the delete"),
        pytest.param([(7, 97, 98.5), (None, 98, 99)], [], id="put concurrent with the delete"),
        pytest.param([(7, 90, NEVER), (None, 98, 99)], [], id="put not acknowledged"),
        pytest.param([(None, 98, 99), (7, 100.5, 102)], [], id="put during the search"),
        pytest.param([(None, 98, 99), (7, 102, 103)], ["P3"], id="put after the search"),
    ],
)
def test_deleted_document_as_a_hit(writes, expected):
    records = [WriteRecord(0, "case-1", *write) for write in writes]
    assert list_violated_promises(RESPONSE, records) == expected


def test_overwritten_text_is_possible_for_thirty_seconds():
    history = WriteHistory([10], [WriteRecord(0, "case-1", 77, 10, 11)])
    assert history.find_possible_contents(0, "case-1", 40, 41) == {1, 77}
    assert history.find_possible_contents(0, "case-1", 42, 43) == {77}


@pytest.mark.parametrize(
    ("second_send_time", "initial_version", "expected_count"), [(1.5, 1, 0), (2.5, 1, 1), (1.5, 2, 1)]
)
def test_version_order(second_send_time, initial_version, expected_count):
    violations = promises.check_version_order(
        np.array([1, second_send_time]), np.array([2.0, 3.0]), np.array([2, 1]), initial_version
    )
    assert len(list(violations)) == expected_count


def test_checks_of_probes_models_rounds_and_status():
    writes = [WriteRecord(0, "a", 1, 1, 2, time) for time in (None, 2.5, NEVER)]
    assert len(list(promises.check_searchability(writes))) == 1
    models = {"models": [{"version": 1, "sha256": "a"}]}
    assert not list(promises.check_model_list(models, models))
    assert list(promises.check_model_list(models, {"models": [{"version": 2, "sha256": "a"}]}))
    assert not list(promises.check_round({"round": 1, "contributors": ["a", "b"]}))
    assert list(promises.check_round({"round": 1, "contributors": ["a", "a"]}))
    assert not list(promises.check_status({"site": "a", "index_versions": [1, 2]}))
    assert list(promises.check_status({"site": "a", "index_versions": [1, 2, 3]}))


def test_analysis_counts_misses_and_uses_the_deletes_of_earlier_runs(tmp_path):
    for name in ("0001", "0002"):
        (tmp_path / name).mkdir()
    write_records(tmp_path / "0001" / "writes-0", [WriteRecord(1, "case-2", None, 1, 2)])
    records = [
        replace(RECORD, body=msgspec.json.encode(RESPONSE)),
        replace(RECORD, body=msgspec.json.encode(replace(PARTIAL, hits=[]))),
        replace(RECORD, status=429, body=b'{"code": "overloaded"}'),
        replace(RECORD, status=0),
        replace(RECORD, body=b"{}"),
        replace(RECORD, body=msgspec.json.encode(DENSE_RESPONSE)),
    ]
    write_records(tmp_path / "0002" / "searches-0", records)
    window = Window(
        dataset=Dataset(site_count=10, document_count=1_000, training_pairs_per_site=1, round_count=1),
        options=RunOptions(rate=1),
        site_names=SITE_NAMES,
        initial_version=2,
        start_time=90,
    )
    analysis = analyze_file(tmp_path / "0002" / "searches-0", window)
    assert analysis.timings["latency"].tolist() == [pytest.approx(1.1), *[NEVER] * 5]
    assert set(analysis.miss_reasons) == {
        "partial_timeout",
        "429_overloaded",
        "no_response",
        "malformed",
        "ranking_dense",
    }
    assert [violation.partition(":")[0] for violation in analysis.violations] == ["P3", "format"]
