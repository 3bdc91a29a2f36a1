"""The replicas of a shard and their roles. The rules and their proof are in journal/voter-changes.md."""

from collections.abc import Iterable
from enum import StrEnum
from typing import Literal

import msgspec

Role = Literal["voters", "staging", "learners"]

# With one voter, an old disk could recover alone.
MIN_VOTER_COUNT = 2


class Configuration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`members` should be voters, and `observers` learners. The other fields give each replica's role now.

    Only `voters` lead, hold leases and count toward a quorum. `learners` just receive the log. A replica
    passes through `staging` in both directions: it does not count, but recovery and barriers await it,
    because it is a voter in an adjacent configuration. Adjacent configurations differ by one such step.
    """

    members: tuple[str, ...]
    voters: tuple[str, ...]
    staging: tuple[str, ...] = ()
    learners: tuple[str, ...] = ()
    observers: tuple[str, ...] = ()

    @property
    def participants(self) -> tuple[str, ...]:
        """The voters of this configuration and of every adjacent one."""
        return self.voters + self.staging

    @property
    def replicas(self) -> tuple[str, ...]:
        return self.voters + self.staging + self.learners

    @property
    def quorum_size(self) -> int:
        return len(self.voters) // 2 + 1

    @property
    def min_quorum_size(self) -> int:
        """The smallest `quorum_size` of this configuration and the adjacent ones."""
        return max((len(self.voters) + 1) // 2, min(len(self.voters), MIN_VOTER_COUNT))

    @property
    def target(self) -> tuple[tuple[str, ...], tuple[str, ...]]:
        return self.members, self.observers

    def assign_target(self, members: Iterable[str], observers: Iterable[str]) -> "Configuration":
        """Return a copy with these `members` and `observers`, in which the new names are learners."""
        members, observers = set(members), set(observers)
        learners = (members | observers).difference(self.participants).union(self.learners)
        return msgspec.structs.replace(
            self,
            members=tuple(sorted(members)),
            observers=tuple(sorted(observers - members)),
            learners=tuple(sorted(learners)),
        )

    def assign_role(self, name: str, role: Role | None) -> "Configuration":
        """Return a copy in which `name` has `role`, or no replica."""
        roles: dict[Role, set[str]] = {
            "voters": set(self.voters) - {name},
            "staging": set(self.staging) - {name},
            "learners": set(self.learners) - {name},
        }
        if role is not None:
            roles[role].add(name)
        return msgspec.structs.replace(self, **{key: tuple(sorted(names)) for key, names in roles.items()})


def create_configuration(voters: Iterable[str]) -> Configuration:
    names = tuple(sorted(voters))
    return Configuration(names, names)


class ConfigureCommand(msgspec.Struct, array_like=True, forbid_unknown_fields=True, tag=90):
    """A log entry that takes effect when it is appended. `payload` is applied as part of the same entry."""

    configuration: Configuration
    payload: bytes = b""


# The array header and the tag.
_COMMAND_PREFIX = msgspec.msgpack.encode(ConfigureCommand(Configuration((), ())))[:2]


def encode_configuration(configuration: Configuration, payload: bytes = b"") -> bytes:
    return msgspec.msgpack.encode(ConfigureCommand(configuration, payload))


def find_configuration(payload: bytes) -> Configuration | None:
    """Return the configuration that the log entry with `payload` sets, if any."""
    if not payload.startswith(_COMMAND_PREFIX):
        return None
    return msgspec.msgpack.decode(payload, type=ConfigureCommand).configuration


class ReplicaState(StrEnum):
    """The first that applies. The log decides all but `LAGGING` and `UNVERIFIED`, which the node adds."""

    # Awaits the replies of the recovery exchange, and neither votes nor serves.
    RECOVERING = "recovering"
    # Its disk predates a loss of data in its shard.
    OUTDATED = "outdated"
    # The newest configuration that it knows does not list it.
    UNLISTED = "unlisted"
    # Lacks entries that it may have acknowledged before its start.
    CATCHING_UP = "catching_up"
    # Has not confirmed within the last lease that it has applied every committed entry.
    LAGGING = "lagging"
    # Neither a gateway nor a serving peer has confirmed that its disk was not rolled back.
    UNVERIFIED = "unverified"
    # A learner, or in staging.
    LEARNER = "learner"
    FOLLOWER = "follower"
    LEADER = "leader"

    @property
    def is_current(self) -> bool:
        """Whether the replica keeps up with its shard. Only a lease permits a read."""
        return self in (ReplicaState.LEARNER, ReplicaState.FOLLOWER, ReplicaState.LEADER)
