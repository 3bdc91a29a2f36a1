"""The record of a run: one JSON line per request, fault or inspection."""

import math
from collections import defaultdict
from fractions import Fraction
from pathlib import Path
from typing import Any

import msgspec

NO_RESPONSE = 0
DEFAULT_TIMEOUT_MS = 1000
# The `purpose` of a search for a text whose put has just been acknowledged.
SEARCH_AFTER_PUT = "search after put"


class Record(msgspec.Struct, omit_defaults=True):
    """`start` is read before the request is sent and `end` after the response, on one monotonic clock."""

    kind: str
    start: float = 0.0
    end: float = 0.0
    site: str | None = None
    url: str = ""
    status: int = NO_RESPONSE
    request: dict[str, Any] = {}
    response: dict[str, Any] = {}
    retry_after: str | None = None
    is_batch_entry: bool = False
    request_id: str | None = None


def is_feature_search(record):
    """Whether the workload of a single feature sent it. It must not help to reach any minimum."""
    return bool(record.request.keys() & {"terms", "filter", "purpose", "group_by", "ranking"})


def get_ranking(record):
    """Return the ranking that the response states. The `ranking` checker compares it with the request."""
    return record.response.get("ranking")


def count_required_sites(site_count, min_coverage):
    return math.ceil(site_count * Fraction(str(min_coverage)))


class Parameters(msgspec.Struct):
    """What the checkers need to know about the consortium and the run."""

    site_names: list[str]
    min_coverage: float
    round_timeout_s: float
    min_cutovers: int
    # The consortium has `recall_target = 1`, so no search may omit a document.
    has_full_recall: bool = False
    # By site name. The initial policies, which are set before the first document is loaded.
    released_fields: dict[str, list[str]] = {}
    # By URL.
    gateway_names: dict[str, str] = {}
    # These sites opt out of training before the first document is loaded.
    abstaining_sites: list[str] = []

    @property
    def required_site_count(self):
        return count_required_sites(len(self.site_names), self.min_coverage)

    @property
    def confirmation_count(self):
        """The number of sites that must confirm a search's version."""
        return min(self.required_site_count, len(self.site_names) // 2 + 1)


class Recorder:
    def __init__(self, output_directory, parameters):
        self.parameters = parameters
        self.weights_directory = output_directory / "weights"
        self.weights_directory.mkdir(parents=True)
        (output_directory / "parameters.json").write_bytes(msgspec.json.encode(parameters))
        self._path = output_directory / "history.jsonl"

    def __enter__(self):
        self._file = self._path.open("ab")
        return self

    def __exit__(self, *_):
        self._file.close()

    def append(self, record):
        self._file.write(msgspec.json.encode(record) + b"\n")
        self._file.flush()


class History:
    def __init__(self, records, parameters, weights_directory):
        self.parameters = parameters
        self.weights_directory = weights_directory
        self.records = sorted(records, key=lambda record: record.start)
        self._records_by_kind = defaultdict(list)
        for record in self.records:
            self._records_by_kind[record.kind].append(record)

    def select(self, *kinds, statuses=None):
        """Return the records of `kinds`, ordered by start time within each kind."""
        return [
            record
            for kind in kinds
            for record in self._records_by_kind[kind]
            if statuses is None or record.status in statuses
        ]

    def select_successes(self, *kinds):
        return self.select(*kinds, statuses=(200, 202))


def load_history(output_directory: Path):
    """Read every `*.jsonl` file, so that inspections made on other hosts can be added as files."""
    decoder = msgspec.json.Decoder(Record)
    records = [
        record
        for path in output_directory.glob("*.jsonl")
        for record in decoder.decode_lines(path.read_bytes())
    ]
    parameters = msgspec.json.decode((output_directory / "parameters.json").read_bytes(), type=Parameters)
    return History(records, parameters, output_directory / "weights")
