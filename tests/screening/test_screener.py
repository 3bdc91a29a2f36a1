"""What a screening run records after failures of its searches."""

import time
from types import SimpleNamespace

import pytest

from tenbridge.errors import (
    CursorExpiredError,
    InsufficientCoverageError,
    LimitExceededError,
    OverloadedError,
)
from tenbridge.protocol.api import Coverage, Hit, MissingSite, SearchResponse
from tenbridge.screening import screener
from tenbridge.screening.customers import Batch
from tenbridge.screening.progress import BatchResult, Progress

SITES = ["a", "b"]
BATCHES = [Batch(("A A", "B B", "C C"), ("111111", "222222")), Batch(("D D",), ())]
ALL_MATCHES = sorted((site, each) for batch in BATCHES for each in sum(batch, ()) for site in SITES)


def create_page(options, sites, missing_sites=()):
    """Every site has one document per subject, which is its id."""
    hits = [
        Hit(site, each, 0, {}, matched_names={each: "exact"}) for site in sites for each in options["names"]
    ]
    hits += [
        Hit(site, each, 0, {}, matched_identifiers=[each])
        for site in sites
        for each in options["identifiers"]
    ]
    return SearchResponse(
        1, hits, Coverage(1, 2, 2), [MissingSite(site, "timeout") for site in missing_sites], 1
    )


@pytest.fixture
def run_screening(tmp_path, monkeypatch):
    """`list_pages` gets a search's options and sites. Return the matches, and the failures."""
    monkeypatch.setattr(screener, "PASS_DELAY_S", 0)

    def run(list_pages):
        client = SimpleNamespace(
            search_pages=lambda *_, **options: list_pages(options, options["filter"]["site"])
        )
        progress, runner = (
            Progress(tmp_path / "progress", BATCHES, "", False),
            screener.Screener(client, BATCHES),
        )
        runner.run_searches(SITES, progress, 1, lambda: None)
        matches = [(match, BATCHES[result.index]) for result in progress.results for match in result.matches]
        assert all(match.id == batch[match.kind == "identifier"][match.subject] for match, batch in matches)
        unsearched = {
            site for site in SITES for index in (0, 1) if site not in progress.searched_sites[index]
        }
        return sorted((match.site, match.id) for match, _ in matches), {
            site: runner.failures[site] for site in unsearched
        }

    return run


@pytest.mark.parametrize(
    "error",
    [
        CursorExpiredError("cutover"),
        OverloadedError("busy"),
        InsufficientCoverageError("down", missing_sites=[{"site": "b", "reason": "unreachable"}]),
    ],
)
def test_a_search_that_fails_after_a_page_is_repeated(run_screening, error):
    errors = [error]

    def list_pages(options, sites):
        yield create_page(options, sites)
        if errors:
            raise errors.pop()

    assert run_screening(list_pages) == (ALL_MATCHES, {})


def test_only_the_last_page_decides_whether_a_site_was_searched(run_screening):
    def list_pages(options, sites):
        yield create_page(options, {"b"}.intersection(sites), ["a"] if "a" in sites else [])
        yield create_page(options, {"a"}.intersection(sites), ["b"])

    assert run_screening(list_pages) == ([each for each in ALL_MATCHES if each[0] == "a"], {"b": "timeout"})


def test_a_search_beyond_a_limit_is_divided(run_screening):
    def list_pages(options, sites):
        if len(options["names"] + options["identifiers"]) > 1 or not options["exact"]:
            raise LimitExceededError("too many hits")
        yield create_page(options, sites)

    assert run_screening(list_pages) == (ALL_MATCHES, {})


def test_a_name_that_exceeds_a_limit_alone_leaves_its_batch_unsearched_at_that_site(run_screening):
    def list_pages(options, sites):
        if "B B" in options["names"] and "b" in sites:
            raise LimitExceededError("too many reads", missing_sites=[{"site": "b", "reason": "incomplete"}])
        yield create_page(options, sites)

    expected = [each for each in ALL_MATCHES if each[0] == "a" or each[1] == "D D"]
    assert run_screening(list_pages) == (expected, {"b": "too many reads"})


def test_a_subject_without_a_hit_on_several_pages_is_searched_again(run_screening):
    """An edit between the pages has moved `C C` into a document that the first page listed."""

    def list_pages(options, sites):
        if len(options["names"]) == 3:
            yield create_page(options | {"names": ("A A",)}, sites)
            yield create_page({"names": ("B B",), "identifiers": ()}, sites)
        else:
            yield create_page(options, sites)

    assert run_screening(list_pages) == (ALL_MATCHES, {})


def test_results_of_a_run_that_ended_long_ago_are_not_resumed(tmp_path):
    def resume_after(age_s):
        Progress(path, BATCHES, "", False).add_result(BatchResult(0, SITES, [], [], time.time() - age_s))
        return Progress(path, BATCHES, "", True).count_searches()

    path = tmp_path / "progress"
    assert resume_after(60) == len(SITES)
    assert resume_after(24 * 3_600) == 0
