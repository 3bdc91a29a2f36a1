"""How many sites a round needs. The coordinator and every site evaluate these rules independently."""

from collections.abc import Iterable

from msgspec import Struct

# Either of two contributors can subtract its own update from the sum.
MIN_PRIVATE_CONTRIBUTORS = 3


class QuorumPolicy(Struct, frozen=True):
    members: tuple[str, ...]
    min_participants: int

    @property
    def has_private_updates(self) -> bool:
        return len(self.members) >= MIN_PRIVATE_CONTRIBUTORS

    def compute_threshold(self, abstaining_sites: Iterable[str]) -> int:
        """Return the number of shares that recover a seed: over two thirds of the possible participants.

        Two survivor lists can then both be confirmed only if over a third of those sites sign both.

        Only a signed abstention takes a site out of the base. An unreachable site stays in it, because
        otherwise the coordinator could isolate a few sites by reporting all others as unreachable.
        """
        return 2 * len(set(self.members).difference(abstaining_sites)) // 3 + 1

    def compute_required_contributors(self, threshold: int) -> int:
        privacy_minimum = MIN_PRIVATE_CONTRIBUTORS if self.has_private_updates else 1
        return max(threshold, self.min_participants, privacy_minimum)
