"""The results of a run so far, in a file that survives any interruption."""

import hashlib
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct, field

from tenbridge.errors import ConflictError
from tenbridge.files import write_atomically
from tenbridge.screening.customers import Batch

# After a longer pause, the sites' documents have changed, so a resumed run would clear rows wrongly.
MAX_PAUSE_S = 3_600


class Match(Struct, array_like=True, frozen=True, gc=False):
    """`subject` is an index of the batch's identifiers if `kind` is "identifier", and else of its names."""

    subject: int
    kind: str
    site: str
    id: str


class BatchResult(Struct, array_like=True, frozen=True):
    """All that `sites` hold for the batch with `index`."""

    index: int
    sites: list[str]
    matches: list[Match]
    notices: list[str]
    end_time: float = field(default_factory=time.time)


class Progress:
    """The file has a digest of the run's input, and then one `BatchResult` per line."""

    def __init__(self, path: Path, batches: Sequence[Batch], gateway: str, resumes: bool) -> None:
        """Raises ConflictError if `resumes` and the file belongs to another input.

        The results of a run that ended over `MAX_PAUSE_S` ago are discarded.
        """
        self.path = path
        self.results: list[BatchResult] = []
        self.searched_sites: defaultdict[int, set[str]] = defaultdict(set)
        lines = [hashlib.sha256(msgspec.json.encode((gateway, batches))).hexdigest().encode()]
        if resumes and path.exists():
            digest, *result_lines = path.read_bytes().split(b"\n")
            if digest != lines[0]:
                raise ConflictError(
                    f"{path} is the progress of another file, other columns or another gateway; "
                    "omit --resume to start again"
                )
            lines += filter(self._restore_result, result_lines)
            if self.results and time.time() - self.results[-1].end_time > MAX_PAUSE_S:
                del lines[1:], self.results[:]
                self.searched_sites.clear()
        write_atomically(path, b"\n".join([*lines, b""]))

    def add_result(self, result: BatchResult) -> None:
        with self.path.open("ab") as file:
            file.write(msgspec.json.encode(result) + b"\n")
        self._record_result(result)

    def count_searches(self) -> int:
        """Return the number of pairs of a batch and a site that are complete."""
        return sum(map(len, self.searched_sites.values()))

    def remove_file(self) -> None:
        self.path.unlink()

    def _restore_result(self, line: bytes) -> bool:
        """A line that a crash has torn is searched again."""
        try:
            self._record_result(msgspec.json.decode(line, type=BatchResult))
        except ValueError:
            return False
        return True

    def _record_result(self, result: BatchResult) -> None:
        self.results.append(result)
        self.searched_sites[result.index].update(result.sites)
