"""The states in which a request may legitimately find a document, given all recorded writes."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from benchmarks.cluster import BenchmarkError
from benchmarks.corpus import parse_document_id
from benchmarks.records import NEVER, WriteRecord, read_records

SEARCHABLE_WITHIN_S = 30


class WriteHistory:
    def __init__(self, site_sizes: Sequence[int], writes: Iterable[WriteRecord]) -> None:
        self._site_sizes = site_sizes
        self.writes: defaultdict[tuple[int, str], list[WriteRecord]] = defaultdict(list)
        for write in writes:
            self.writes[write.site, write.id].append(write)

    def get_loaded_content(self, site: int, document_id: str) -> int | None:
        """The corpus index that the bulk load stored under `document_id`, if any."""
        index = parse_document_id(document_id)
        return index if index is not None and index < self._site_sizes[site] else None

    def find_possible_contents(
        self,
        site: int,
        document_id: str,
        send_time: float,
        receive_time: float,
        put_delay_s: float = SEARCHABLE_WITHIN_S,
    ) -> set[int | None]:
        """The corpus indices that a request may see under `document_id`. None stands for no document.

        A delete is binding once acknowledged, and a put `put_delay_s` later. A binding write supersedes
        every write that was acknowledged before it was sent; concurrent writes may apply in any order.
        """
        loaded = self.get_loaded_content(site, document_id)
        writes = self.writes.get((site, document_id))
        if writes is None:
            return {loaded}
        cutoff = max(
            (
                write.send_time
                for write in writes
                if write.acknowledge_time + (0 if write.content is None else put_delay_s) < send_time
            ),
            default=-NEVER,
        )
        contents = {
            write.content
            for write in writes
            if write.send_time < receive_time and write.acknowledge_time >= cutoff
        }
        return contents | {loaded} if cutoff == -NEVER else contents


def check_history_is_complete(directory: Path) -> None:
    """A killed run leaves documents that later runs would report as broken promises."""
    for run_directory in sorted(directory.glob("runs/[0-9]*")):
        if not any(run_directory.glob("writes-*")):
            raise BenchmarkError(
                f"{run_directory} has no record of its writes, so answers cannot be checked; prepare a new "
                "directory, or remove that run if it sent no request"
            )


def read_history(run_directory: Path, site_sizes: Sequence[int]) -> WriteHistory:
    """The writes of this run and of all other runs on the same cluster, which are its sibling directories."""
    return WriteHistory(site_sizes, read_records(run_directory.parent.glob("*/writes-*"), WriteRecord))
