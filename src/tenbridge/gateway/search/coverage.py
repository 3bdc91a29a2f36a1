"""How many sites a search needs (P5, P8), and the refusal when it has fewer."""

from collections.abc import Mapping

import msgspec

from tenbridge.errors import InsufficientCoverageError, LimitExceededError, VersionUnconfirmedError
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.queries import Scope
from tenbridge.protocol.api import MissingSite
from tenbridge.protocol.search import Failure
from tenbridge.protocol.versions import RolloutRecord
from tenbridge.rollout.quorums import compute_required


def count_required_sites(record: RolloutRecord, scope: Scope, min_coverage: float) -> int:
    """Return how many of the searched sites must answer. A request can only raise the minimum."""
    min_coverage = max(min_coverage, scope.min_coverage or 0)
    if scope.sites is not None:
        return compute_required(len(scope.sites), min_coverage)
    return count_required_members(record, min_coverage)


def count_required_members(record: RolloutRecord, min_coverage: float) -> int:
    """The gateway's own `min_coverage` applies even before a coordinator has put it in `record`."""
    return max(record.required, compute_required(len(record.members), min_coverage))


def list_missing_sites(failures: Mapping[str, Failure]) -> list[MissingSite]:
    return [
        MissingSite(site, "incomplete" if failure == "limit_exceeded" else failure)
        for site, failure in failures.items()
    ]


def list_limited_sites(outcome: Outcome) -> list[str]:
    return [site for site, failure in outcome.failures.items() if failure == "limit_exceeded"]


def describe_read_limit(sites: list[str]) -> str:
    return (
        f"a phrase or group_by needs more documents at sites={sites} than can be read within timeout_ms; "
        "add a rarer term or a filter, or raise timeout_ms; with names that repeat words, send fewer"
    )


def check_coverage(outcome: Outcome, required_count: int) -> None:
    record, coverage = outcome.record, outcome.coverage
    if coverage.covered_site_count < required_count:
        fields = msgspec.to_builtins(
            {"coverage": coverage, "missing_sites": list_missing_sites(outcome.failures)}
        )
        limited_sites = list_limited_sites(outcome)
        if coverage.site_count - len(limited_sites) < required_count:
            raise LimitExceededError(describe_read_limit(limited_sites), **fields)
        raise InsufficientCoverageError(
            f"covered_site_count={coverage.covered_site_count} of site_count={coverage.site_count} "
            f"is below the required {required_count}",
            required_site_count=required_count,
            answered_sites=[site for site in outcome.covered_sites if site not in outcome.failures],
            **fields,
        )
    if len(outcome.replies) < record.confirmation_count:
        failures = dict(sorted(outcome.results.failures.items()))
        raise VersionUnconfirmedError(
            f"{len(outcome.replies)} of {len(record.members)} sites confirmed that "
            f"model_version={record.active.version} is current, and every search needs "
            f"{record.confirmation_count}; sites={list(failures)} did not",
            unconfirmed_sites=msgspec.to_builtins(list_missing_sites(failures)),
        )
