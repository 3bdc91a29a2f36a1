"""The interface of the state that a group replicates."""

from pathlib import Path
from typing import Any, Protocol

from tenbridge.protocol.configuration import Configuration


class StateMachine(Protocol):
    """`flush`, `create_snapshot` and `install_snapshot` never overlap each other.

    An exception from `create_snapshot` is retried; any other stops the host.
    """

    @property
    def applied_index(self) -> int:
        """Restored from the state machine's own disk; may be lower than before a crash."""

    @property
    def applied_term(self) -> int:
        """The term of the entry at `applied_index`."""

    @property
    def configuration(self) -> Configuration | None:
        """That of the last applied `ConfigureCommand`, stored atomically with `applied_index`."""

    def apply_entry(self, index: int, term: int, payload: bytes) -> object:
        """Apply one entry in the event loop and return the proposer's result. `b""` is a no-op."""

    def flush(self) -> None:
        """Make everything applied before the call durable. Blocks; runs concurrently with `apply_entry`."""

    def create_snapshot(self, directory: Path) -> tuple[int, int]:
        """Create `directory` with flat files and return their (index, term). Blocks, like `flush`."""

    def prepare_snapshot(self, directory: Path) -> Any:
        """Do the part of `install_snapshot` that grows with the state. Blocks, and changes no state."""

    def install_snapshot(self, directory: Path, prepared: Any, /) -> None:
        """Take over the fsynced `directory` atomically and durably, in the event loop."""
