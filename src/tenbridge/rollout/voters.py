"""Which sites' votes one leader counts. No I/O.

Two majorities share a site, but that proves nothing if the site has lost its state between them.
"""

from collections.abc import Collection, Mapping, Sequence

from tenbridge.protocol.versions import RolloutRecord, WitnessStatus
from tenbridge.rollout.quorums import is_witness_quorum


class Voters:
    """`sites` are the configured ones, and `members` those of the newest known record."""

    def __init__(self, sites: Sequence[str]) -> None:
        self.sites = sites
        self.members: Sequence[str] = ()
        self._initialized_sites: frozenset[str] = frozenset()
        self._statuses: dict[str, WitnessStatus] = {}
        self._elector_generations: dict[str, int] = {}
        self._admitted_generations: dict[str, int] = {}

    def observe_record(self, record: RolloutRecord) -> bool:
        """Return whether `record` changes which votes form a quorum."""
        previous = self.members, self._initialized_sites
        self.members = record.members
        self._initialized_sites = self._initialized_sites.union(record.list_initialized_sites())
        return previous != (self.members, self._initialized_sites)

    def observe_status(self, site: str, status: WitnessStatus) -> bool:
        """Return whether `site` has lost its state since its previous status."""
        previous, self._statuses[site] = self._statuses.get(site, status), status
        return previous.generation != status.generation

    def start_election(self) -> None:
        self._elector_generations.clear()
        self._admitted_generations.clear()

    def finish_election(self, statuses: Mapping[str, WitnessStatus]) -> None:
        """`statuses` are those of the reports that the takeover has read."""
        self._elector_generations = {site: statuses[site].generation for site in self.list_voters(statuses)}

    def admit_sites(self, statuses: Mapping[str, WitnessStatus]) -> None:
        """A leader that has fenced and read every site knows all that remains, so it may count them all."""
        self._elector_generations.clear()
        self._admitted_generations = {site: status.generation for site, status in statuses.items()}

    def is_election_void(self) -> bool:
        """Whether a site that the takeover counted has since found that it had already lost its state."""
        return any(
            self._statuses[site].generation == generation and self._statuses[site].is_recovering
            for site, generation in self._elector_generations.items()
        )

    def can_vote(self, site: str, status: WitnessStatus) -> bool:
        """A vote from an earlier generation is void, because the site no longer holds it."""
        if status.generation != self._statuses.get(site, status).generation:
            return False
        is_emptied = not status.has_record and site in self._initialized_sites
        is_intact = not status.is_recovering and not is_emptied
        return is_intact or self._admitted_generations.get(site) == status.generation

    def list_voters(self, statuses: Mapping[str, WitnessStatus]) -> list[str]:
        return [site for site, status in statuses.items() if self.can_vote(site, status)]

    def list_lost_sites(self) -> list[str]:
        """Return the sites whose last status gives them no vote."""
        return sorted(self._statuses.keys() - self.list_voters(self._statuses))

    def list_absent_sites(self, answering_sites: Collection[str]) -> list[str]:
        return [site for site in self.sites if site not in answering_sites]

    def is_quorum(self, sites: Collection[str]) -> bool:
        return is_witness_quorum(sites, self.sites, self.members)

    def has_quorum(self, statuses: Mapping[str, WitnessStatus]) -> bool:
        return self.is_quorum(self.list_voters(statuses))

    def is_quorum_lost(self) -> bool:
        """Whether too few sites could vote, even if all the silent ones answered."""
        return not self.is_quorum(set(self.sites).difference(self.list_lost_sites()))
