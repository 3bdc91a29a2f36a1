"""A history together with what several checkers derive from it."""

import itertools
import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cached_property

from tenbridge import load_encoder
from tests.faults.corpus import get_owner, is_restricted
from tests.faults.policies import PolicyTimeline
from tests.faults.registers import SEARCHABLE_WITHIN_S, build_registers
from tests.faults.scoring import VersionScorer, group_searches_by_version

worker_state = {}


def set_worker_analysis(analysis):
    worker_state["analysis"] = analysis


def score_version_in_worker(version):
    return worker_state["analysis"].score_version(version)


class Analysis:
    """Checkers add to `figures`, which show how much each of them has had to check."""

    def __init__(self, history, load_weights=load_encoder, process_count=1, staleness_s=SEARCHABLE_WITHIN_S):
        self.staleness_s = staleness_s
        self._process_count = process_count
        self._load_weights = load_weights
        self.history = history
        self.parameters = history.parameters
        self.figures = {}

    @cached_property
    def registers(self):
        return build_registers(self.history)

    @cached_property
    def policy_timelines(self):
        return {site: PolicyTimeline(self.history, site) for site in self.parameters.site_names}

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
        versions = [version for version in self.searches_by_version if version in self.weight_files]
        if self._process_count == 1:
            results = list(map(self.score_version, versions))
        else:
            # The registers are built before the fork, so that the processes inherit them.
            _ = self.registers
            context = multiprocessing.get_context("fork")
            with ProcessPoolExecutor(self._process_count, context, set_worker_analysis, (self,)) as pool:
                results = list(pool.map(score_version_in_worker, versions))
        return list(itertools.chain.from_iterable(results))

    @cached_property
    def stages(self):
        return {record.request["name"]: record for record in self.history.select("stage")}

    def load_encoder(self, version):
        return self._load_weights(self.weight_files[version])

    def score_version(self, version):
        searches = self.searches_by_version[version]
        scorer = VersionScorer(
            self.load_encoder(version),
            self.parameters,
            self.registers,
            self.policy_timelines,
            searches,
            self.staleness_s,
        )
        return list(scorer.score_searches())

    def list_hits(self, *verdicts):
        """Return (search record, hit) for each hit that has one of `verdicts`."""
        return [
            (search.record, hit)
            for search in self.scored_searches
            for hit, verdict in zip(search.hits, search.verdicts, strict=True)
            if verdict in verdicts
        ]
