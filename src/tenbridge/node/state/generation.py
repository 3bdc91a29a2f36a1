"""Keeps the disks of a site apart from those that it had before a restore from nothing.

Such a restore reuses log positions and row numbers, so an earlier disk's log could win an election, and its
vectors would belong to other documents. Each restore therefore starts a generation, and nodes exchange log
entries and vectors only within one. A site that was never restored has generation 0.
"""

import logging
from collections.abc import Callable
from pathlib import Path

from tenbridge.storage.generation import read_generation, write_generation

logger = logging.getLogger(__name__)


class SiteGeneration:
    def __init__(self, data_directory: Path, has_log_entries: Callable[[], bool]) -> None:
        self.number = read_generation(data_directory)
        # By peer, while it has another generation.
        self.problems: dict[str, str] = {}
        self._directory = data_directory
        self._has_log_entries = has_log_entries
        self._had_indexes = any(data_directory.glob("indexes/*/*")) or any(data_directory.glob("terms/*/*"))

    def admit_peer(self, name: str, number: int) -> bool:
        """An empty node joins the newest generation. One that holds data never discards it by itself."""
        if number > self.number and not self._had_indexes and not self._has_log_entries():
            write_generation(self._directory, number)
            self.number = number
        if number == self.number:
            self.problems.pop(name, None)
            return True
        if name not in self.problems:
            self.problems[name] = (
                f"ignores {name}, whose generation={number} differs from its own generation={self.number}; "
                "replace the node whose disk predates the site's restore"
            )
            logger.warning("this node %s", self.problems[name])
        return False
