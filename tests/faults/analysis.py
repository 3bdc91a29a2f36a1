"""A history together with what several checkers derive from it."""

from collections import Counter
from functools import cached_property

from tenbridge import load_encoder
from tests.faults.corpus import get_owner, is_restricted
from tests.faults.registers import build_registers
from tests.faults.scoring import VersionScorer, group_searches_by_version


class Analysis:
    """Checkers add to `figures`, which show how much each of them has had to check."""

    def __init__(self, history, load_weights=load_encoder):
        self._load_weights = load_weights
        self.history = history
        self.parameters = history.parameters
        self.figures = {}

    @cached_property
    def registers(self):
        return build_registers(self.history)

    @cached_property
    def shared_id_counts(self):
        """The number of ids that each site has written, without the private ones."""
        return Counter(get_owner(name) for name in self.registers if not is_restricted(name))

    @cached_property
    def weight_files(self):
        return {
            record.request["version"]: self.history.weights_directory / record.response["sha256"]
            for record in self.history.select_successes("weights")
        }

    @cached_property
    def searches_by_version(self):
        return group_searches_by_version(self.history)

    @cached_property
    def scored_searches(self):
        """Searches under a version without weights are left out; the P4 checker reports them."""
        return [
            result
            for version, searches in self.searches_by_version.items()
            if version in self.weight_files
            for result in VersionScorer(self.load_encoder(version), self.registers, searches).score_searches()
        ]

    @cached_property
    def stages(self):
        return {record.request["name"]: record for record in self.history.select("stage")}

    def load_encoder(self, version):
        return self._load_weights(self.weight_files[version])

    def list_hits(self, *verdicts):
        """Return (search record, hit) for each hit that has one of `verdicts`."""
        return [
            (search.record, hit)
            for search in self.scored_searches
            for hit, verdict in zip(search.hits, search.verdicts, strict=True)
            if verdict in verdicts
        ]
