"""A thread that appends to a file and syncs it without taking the GIL."""

from collections.abc import Callable
from typing import final

STATUS_FILE_CHANGED: int

@final
class AppendThread:
    def start_append(
        self,
        owner: object,
        path: bytes,
        inode: int,
        descriptor: int,
        offset: int,
        content: bytes,
        index_descriptor: int,
        index_offset: int,
        index_entry: bytes,
        sync_function: Callable[[int], object] | None,
        /,
    ) -> None:
        """Write and sync `content`, if `path` still has `inode` and ends at `offset`. One runs at a time.

        An empty `path` skips that check. After the sync, `index_entry` is written unless `index_descriptor`
        is negative. Its failure does not change the status.
        `owner` is kept alive meanwhile. `sync_function` replaces fdatasync, and is called with the GIL.
        """

    def finish_append(self) -> tuple[int, float] | None:
        """Reset the event file. Return the status and the duration in seconds, if an append has ended.

        The status is 0, an error number, or `STATUS_FILE_CHANGED` if nothing was written.
        """

    def has_succeeded(self) -> bool:
        """Return whether `finish_append` would return the status 0."""

    def get_index_error(self) -> int:
        """After an append with the status 0, return the error number of its `index_entry`, or 0."""

    def fileno(self) -> int:
        """Return an eventfd that becomes readable when an append ends."""
