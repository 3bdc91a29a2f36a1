"""A batch repeats the searches that lack a site. The gateway and the clock are simulated."""

import json
import random
from types import SimpleNamespace

import httpx
import pytest

from tenbridge.client import search_retries, session
from tenbridge.client.gateway import search_batch
from tenbridge.client.session import Session, Sleep
from tenbridge.limits import MAX_BATCH_SEARCHES
from tests.client.test_clients import create_search_reply
from tests.support.commands import run_command

QUERIES = list(map(str, range(640)))


def create_results(searches, reasons, took_ms=1):
    missing_sites = [{"site": site, "reason": reason} for site, reason in reasons.items()]
    response = create_search_reply(1)[1] | {"missing_sites": missing_sites, "took_ms": took_ms}
    return {"results": [{"response": response | {"request_id": each["query"]}} for each in searches]}


@pytest.fixture(params=range(8), ids="seed-{}".format)
def run_batch(monkeypatch, request):
    monkeypatch.setattr(session, "random", random.Random(request.param))

    def run_simulation(list_failures, search_ms=1):
        """`list_failures(queries, time_s)` returns the reasons by site for one request."""
        run = SimpleNamespace(time_s=0.0, request_sizes=[])
        monkeypatch.setattr(search_retries, "time", SimpleNamespace(monotonic=lambda: run.time_s))
        operation, response = search_batch(Session(["https://gateway.example"], "t", 1, 5, 5), QUERIES), None
        with pytest.raises(StopIteration) as completion:
            while len(run.request_sizes) < 10 * len(QUERIES):
                step, response = operation.send(response), None
                if isinstance(step, Sleep):
                    run.time_s += step.duration_s
                    continue
                searches = json.loads(step.content)["searches"]
                reasons = list_failures([each["query"] for each in searches], run.time_s)
                took_ms = min(search_ms * len(searches), 1_000)
                run.time_s += took_ms / 1000
                run.request_sizes.append(len(searches))
                response = httpx.Response(200, json=create_results(searches, reasons, took_ms))
        responses = [result.response for result in completion.value.value]
        assert [each.request_id for each in responses] == QUERIES
        run.missing_sites = [[missing.site for missing in each.missing_sites] for each in responses]
        return run

    return run_simulation


@pytest.mark.parametrize("reason", ["timeout", "incomplete", "overloaded"])
@pytest.mark.parametrize("capacity", [1, 3, 27])
def test_request_size_converges_on_the_capacity_of_a_slow_site(run_batch, capacity, reason):
    run = run_batch(lambda queries, _: {"b": reason} if len(queries) > capacity else {}, 990 / capacity)
    assert run.missing_sites == [[]] * len(QUERIES)
    assert sum(run.request_sizes) == len(QUERIES) + 64


def test_site_that_is_down_costs_one_retry_timeout_per_call(run_batch):
    run = run_batch(lambda *_: {"b": "unreachable"})
    assert run.missing_sites == [["b"]] * len(QUERIES)
    assert run.time_s < 7 and sum(run.request_sizes) < len(QUERIES) + 12


@pytest.mark.parametrize(("reason", "max_cost_ratio"), [("unreachable", 1.25), ("timeout", 2.5)])
def test_slow_site_is_searched_although_another_is_down(run_batch, reason, max_cost_ratio):
    run = run_batch(lambda queries, _: {"b": reason} | ({"c": "timeout"} if len(queries) > 8 else {}), 120)
    assert run.missing_sites == [["b"]] * len(QUERIES)
    assert sum(run.request_sizes) < max_cost_ratio * len(QUERIES)


def test_brief_outage_leaves_no_site_missing(run_batch):
    run = run_batch(lambda _, time_s: {"b": "unreachable"} if time_s < 2 else {})
    assert run.missing_sites == [[]] * len(QUERIES)


def test_slow_site_is_searched_again_after_a_long_outage(run_batch):
    outage_groups = set()

    def list_failures(queries, time_s):
        if time_s < 8:
            outage_groups.add(int(queries[0]) // MAX_BATCH_SEARCHES)
        return {"b": "timeout"} if time_s < 8 or len(queries) > 8 else {}

    run = run_batch(list_failures, 120)
    # The backoff's jitter decides how many groups start during the outage. Every later group is complete.
    later_searches = run.missing_sites[(max(outage_groups) + 1) * MAX_BATCH_SEARCHES :]
    assert run.missing_sites[0] == ["b"]
    assert len(later_searches) >= 4 * MAX_BATCH_SEARCHES and not any(later_searches)


def test_search_that_always_times_out_does_not_affect_the_others(run_batch):
    run = run_batch(lambda queries, _: {"b": "timeout"} if "3" in queries or len(queries) > 8 else {}, 120)
    assert run.missing_sites == [["b"] if query == "3" else [] for query in QUERIES]


def test_sites_that_fail_in_turn_end_the_repetition(run_batch):
    sites = iter("bc" * 10 * len(QUERIES))
    assert set(map(len, run_batch(lambda *_: {next(sites): "timeout"}).missing_sites)) == {1}


def test_refused_search_is_not_repeated(run_batch):
    assert run_batch(lambda *_: {"b": "refused"}).request_sizes == [64] * 10


@pytest.mark.parametrize(("reasons", "exit_code"), [({}, 0), ({"b": "refused"}, 1), ({"b": "timeout"}, 1)])
def test_command_fails_if_a_site_stays_missing(start_server, credentials, reasons, exit_code):
    def answer_searches():
        searches = json.loads(server.requests[-1].body)["searches"]
        return 200, create_results(searches, reasons if server.requests[1:] else reasons or {"c": "timeout"})

    server = start_server(*[answer_searches] * 20)
    options = ("--url", server.url, "--token", "t", "--ca-file", credentials / "ca.pem")
    arguments = ("search-batch", "-", "--min-coverage", "0.95", "--timeout-ms", "7000", "--json", *options)
    result = run_command(*arguments, stdin="one\ntwo\n", expected_exit_code=exit_code)
    assert len(json.loads(result.stdout)) == 2
    assert ("2 of 2 searches lack b" in result.stderr) == bool(reasons)
    search = json.loads(server.requests[0].body)["searches"][0]
    assert (search["min_coverage"], search["timeout_ms"]) == (0.95, 7_000)
