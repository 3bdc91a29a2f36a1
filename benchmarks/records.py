"""What the load processes observed. Times are Unix seconds derived from the monotonic clock."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from benchmarks.corpus import Query

# The time of an event that was never observed.
NEVER = math.inf


class SearchRecord(Struct, array_like=True, gc=False):
    """`origin` is a site number.

    A probe, and the slower attempt of a hedged search, have no `scheduled_time`: they are only checked.
    """

    query: Query
    origin: int
    scheduled_time: float | None
    send_time: float
    receive_time: float
    status: int
    body: bytes
    is_hedge: bool = False


class WriteRecord(Struct, array_like=True, gc=False):
    """`content` is the corpus index of the text that was put, or None for a delete.

    A write without an acknowledgement may take effect at any later time.
    `searchable_time` is set for a probed put only.
    """

    site: int
    id: str
    content: int | None
    send_time: float
    acknowledge_time: float = NEVER
    searchable_time: float | None = None


class Hit(Struct, gc=False):
    site: str
    id: str
    score: float
    text: str | None = None
    dense_score: float | None = None

    @property
    def inner_product(self) -> float:
        return self.score if self.dense_score is None else self.dense_score


class Coverage(Struct, gc=False):
    fraction: float
    covered_site_count: int
    site_count: int


class MissingSite(Struct, gc=False):
    site: str
    reason: str


class SearchResponse(Struct, gc=False):
    model_version: int
    hits: list[Hit]
    coverage: Coverage
    missing_sites: list[MissingSite]
    identifier_hits: list[Hit] | None = None
    ranking: str | None = None


class Answer(Struct, gc=False):
    """A search that every site answered."""

    record: SearchRecord
    response: SearchResponse


decode_search_response = msgspec.json.Decoder(SearchResponse).decode

RecordT = TypeVar("RecordT", SearchRecord, WriteRecord)


def write_records(path: Path, records: list[RecordT]) -> None:
    path.write_bytes(msgspec.msgpack.encode(records))


def read_records(paths: Iterable[Path], record_type: type[RecordT]) -> list[RecordT]:
    decoder = msgspec.msgpack.Decoder(list[record_type])
    return [record for path in paths for record in decoder.decode(path.read_bytes())]
