"""The migration inside a measurement window: a round, the re-embedding and the cutover."""

import itertools
from collections.abc import Callable

from msgspec import Struct

from benchmarks.api import ClusterApi
from benchmarks.progress import ProgressSample, create_sample
from benchmarks.promises import check_round, check_status

_MAX_ROUNDS = 3


class Migration(Struct, kw_only=True):
    """Times are offsets in the window, late by at most one polling interval."""

    round_start_s: float | None = None
    commit_s: float | None = None
    activation_s: float | None = None
    version: int | None = None
    discarded_rounds: list[str] = []


class MigrationDriver:
    """Starts another round when one fails or its model is rejected, up to `_MAX_ROUNDS`."""

    def __init__(self, api: ClusterApi, read_offset: Callable[[], float]) -> None:
        self.migration = Migration()
        self.violations: list[str] = []
        self.samples: list[ProgressSample] = []
        self._api = api
        self._read_offset = read_offset
        self._round_number: int | None = None
        self._sites = itertools.cycle(api.cluster.sites)

    @property
    def has_failed(self) -> bool:
        return len(self.migration.discarded_rounds) >= _MAX_ROUNDS

    def poll_progress(self) -> None:
        if self.migration.activation_s is not None or self.has_failed:
            return
        if self._round_number is None:
            self.migration.round_start_s = self._read_offset()
            self._round_number = self._api.start_round()
        elif self.migration.version is None:
            self._poll_round(self._round_number)
        else:
            self._poll_rollout(self.migration.version)

    def _poll_round(self, number: int) -> None:
        outcome = self._api.get_round(number)
        if outcome["state"] == "committed":
            self.violations += check_round(outcome)
            self.migration.version = outcome["model_version"]
            self.migration.commit_s = self._read_offset()
        elif outcome["state"] == "failed":
            self._discard_round(f"round={number} failed: {outcome.get('failure_reason')}")

    def _poll_rollout(self, version: int) -> None:
        if (status := self._api.poll_status(next(self._sites))) is not None:
            self.violations += check_status(status)
            self.samples.append(create_sample(status))
        models = self._api.get_models()
        if (models["active_version"] or 0) >= version:
            self.migration.activation_s = self._read_offset()
        for model in models["models"]:
            if model["version"] == version and model["state"] == "rejected":
                self._discard_round(f"version={version} was rejected: {model.get('rejection_reason')}")

    def _discard_round(self, reason: str) -> None:
        self.migration = Migration(discarded_rounds=[*self.migration.discarded_rounds, reason])
        self._round_number = None
