"""A second position of a lane, with which the other users' watches pass one user's backlog of matches.

It is not stored. The lane's own position follows with all watches, and recording a match is idempotent.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from tenbridge.limits import MAX_K


@dataclass
class Bypass:
    """It lasts as long as one poll of the lane. `position` is empty until its first scan."""

    position: bytes = b""
    poll_time: float = -math.inf
    _match_counts: Counter[str] = field(default_factory=Counter)

    @property
    def busy_owners(self) -> frozenset[str]:
        """The users whose matches have filled a whole reply."""
        return frozenset(owner for owner, count in self._match_counts.items() if count >= MAX_K)

    def count_matches(self, owners: Iterable[str]) -> None:
        self._match_counts.update(owners)
