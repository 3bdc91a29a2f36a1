"""A second position of a lane, with which the other users' watches pass one user's slow scans.

It is not stored. The lane's own position follows with all watches, and recording a match is idempotent.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

# A reply ends after 1,000 matches, or 0.1 s in each shard.
MIN_BUSY_REPLY_COUNT = 4


@dataclass
class Bypass:
    """It lasts as long as one poll of the lane. `position` is empty until its first scan."""

    position: bytes = b""
    poll_time: float = -math.inf
    _reply_counts: Counter[str] = field(default_factory=Counter)

    @property
    def busy_owners(self) -> frozenset[str]:
        return frozenset(
            owner for owner, count in self._reply_counts.items() if count >= MIN_BUSY_REPLY_COUNT
        )

    def count_reply(self, owners: Iterable[str]) -> None:
        """An incomplete reply has ended within the watches of `owners`."""
        self._reply_counts.update(set(owners))
