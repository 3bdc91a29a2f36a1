"""The benchmark profiles, and the parameters of one run."""

from typing import Literal

from msgspec import Struct

from benchmarks.case_notes import get_case_notes
from benchmarks.corpus import BaseCorpus, compute_site_sizes, get_corpus
from tenbridge.protocol.api import DEFAULT_RANKING, Ranking

CorpusName = Literal["synthetic", "notes"]
StallModel = Literal["none", "requests", "pauses", "both"]

STALL_FRACTION = 0.01
P99_LIMIT_S = 0.1
# With delays between sites: the allowed latency beyond the longest round trip.
P50_EXCESS_LIMIT_MS = 10
P99_EXCESS_LIMIT_MS = 30


class Dataset(Struct, frozen=True, kw_only=True):
    """What a prepared cluster holds. The first documents of each site are its training documents."""

    site_count: int
    document_count: int
    training_pairs_per_site: int
    round_count: int
    seed: int = 1
    corpus: CorpusName = "synthetic"

    @property
    def site_sizes(self) -> list[int]:
        return compute_site_sizes(self.document_count, self.site_count)

    def get_corpus(self) -> BaseCorpus:
        return get_case_notes(self.seed) if self.corpus == "notes" else get_corpus(self.seed)

    def count_training_documents(self, site: int) -> int:
        return min(self.training_pairs_per_site, self.site_sizes[site])


class Profile(Struct, frozen=True):
    """`round_trips_ms[n]` applies between sites that are n + 1 zones apart."""

    dataset: Dataset
    rate: float
    gateways_per_site: str = "1"
    round_trips_ms: tuple[float, ...] = ()


PROFILES = {
    "smoke": Profile(
        Dataset(site_count=3, document_count=30_000, training_pairs_per_site=2_000, round_count=1),
        rate=40,
        gateways_per_site="2,1",
    ),
    "machine": Profile(
        Dataset(site_count=40, document_count=4_000_000, training_pairs_per_site=5_000, round_count=8),
        rate=3_000,
        gateways_per_site="3,2,1",
    ),
    "distant": Profile(
        Dataset(site_count=10, document_count=10_000_000, training_pairs_per_site=20_000, round_count=8),
        rate=1_000,
        gateways_per_site="2",
        round_trips_ms=(5, 18, 30),
    ),
    "site": Profile(
        Dataset(site_count=1, document_count=30_000_000, training_pairs_per_site=100_000, round_count=8),
        rate=3_000,
        gateways_per_site="9",
    ),
    "consortium": Profile(
        Dataset(site_count=40, document_count=400_000_000, training_pairs_per_site=5_000, round_count=8),
        rate=3_000,
    ),
}


class RunOptions(Struct, frozen=True, kw_only=True):
    """`scenario_start_s` is the offset in the window at which nodes are killed or the overload begins."""

    rate: float
    stalls: StallModel = "both"
    round_trips_ms: tuple[float, ...] = ()
    migration: bool = True
    min_duration_s: float = 20
    migration_timeout_s: float = 19_800
    load_process_count: int | None = None
    sample_count: int = 600
    single_origin: bool = False
    trace_share: float = 0
    ranking: Ranking = DEFAULT_RANKING
    scenario_start_s: float = 10
    killed_site_count: int = 0
    overload_duration_s: float = 0
    abort_when_saturated: bool = False
    settings: dict[str, str] = {}
