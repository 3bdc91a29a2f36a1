"""Which nodes of a site hold which shards. `placement/planning.py` has the rules."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from tenbridge.config import Address, Name, NodeEntry, SiteEntry
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method

MAX_NODE_COUNT = 256
# A move takes one replica of a shard out of service at a time, and the others must remain a majority.
MOVABLE_REPLICA_COUNT = 3

Shards = tuple[int, ...]


class PlacedNode(Struct, frozen=True):
    """The node votes in `shards` and serves them. It has a replica of `hosted_shards`, which include those.

    The moves end when both equal `target_shards`. A node without `target_shards` is a spare, unless it
    `is_leaving`. `may_store_data` stays true until the node has reported that its last shard is deleted.
    It `is_restarting` from a change of `hosted_shards` until it serves again, and has deleted the others.
    """

    name: Name
    address: Address
    shards: Shards = ()
    hosted_shards: Shards = ()
    target_shards: Shards = ()
    may_store_data: bool = False
    is_leaving: bool = False
    is_restarting: bool = False


class SitePlacement(Struct, frozen=True):
    """`revision` is 0 for the provisioned placement. A later one is at least its Unix time in milliseconds.

    `active_count` nodes are to hold replicas. The present targets needed `move_count` new replicas when they
    were chosen, at `start_time`. `unwiped_nodes` were removed before they had deleted their shards.
    """

    revision: int
    shard_count: int
    nodes: Annotated[tuple[PlacedNode, ...], Meta(max_length=MAX_NODE_COUNT)]
    active_count: int = 0
    move_count: int = 0
    start_time: float = 0.0
    unwiped_nodes: Annotated[tuple[Name, ...], gate_field(2)] = ()

    @property
    def is_moving(self) -> bool:
        return sum(bool(node.target_shards) for node in self.nodes) != self.active_count or any(
            node.is_leaving
            or node.is_restarting
            or not node.shards == node.hosted_shards == node.target_shards
            for node in self.nodes
        )

    @property
    def is_movable(self) -> bool:
        return all(len(self.list_voters(shard)) == MOVABLE_REPLICA_COUNT for shard in range(self.shard_count))

    def get_node(self, name: str) -> PlacedNode | None:
        return next((node for node in self.nodes if node.name == name), None)

    def get_hosted_shards(self, name: str) -> Shards:
        return node.hosted_shards if (node := self.get_node(name)) else ()

    def list_voters(self, shard: int) -> list[str]:
        return [node.name for node in self.nodes if shard in node.shards]

    def list_learners(self, shard: int) -> list[str]:
        return [node.name for node in self.nodes if shard in node.hosted_shards and shard not in node.shards]

    def describe_to_members(self) -> "SitePlacement":
        """Other organisations need only the routes."""
        nodes = (PlacedNode(node.name, node.address, node.shards) for node in self.nodes if node.shards)
        return SitePlacement(self.revision, self.shard_count, tuple(nodes))

    def update_entry(self, entry: SiteEntry) -> SiteEntry:
        """Return `entry` with these nodes. Its addresses stay, as a replacement changes only the file."""
        addresses = {node.name: node.address for node in entry.nodes}
        nodes = tuple(
            NodeEntry(name=node.name, address=addresses.get(node.name, node.address), shards=node.shards)
            for node in self.nodes
        )
        return replace(entry, nodes=nodes)


def create_placement(entry: SiteEntry) -> SitePlacement:
    nodes = []
    for node in entry.nodes:
        shards = tuple(sorted(node.shards))
        nodes.append(PlacedNode(node.name, node.address, shards, shards, shards, may_store_data=bool(shards)))
    active_count = sum(bool(node.shards) for node in nodes)
    return SitePlacement(entry.placement_revision, entry.shard_count, tuple(nodes), active_count)


class PlacementReply(Struct, frozen=True):
    """`placement` is None if the caller has the same `revision`."""

    revision: int
    placement: SitePlacement | None


MoveStage = Literal["waiting", "documents", "vectors", "terms", "segments", "models", "ready"]


class ReplicaReport(Struct, frozen=True):
    """`stage` is the first part of the active version that the replica lacks, and `fraction` its progress.

    At the stage "ready", `fraction` is its share of the building version's vectors, or 0 if it reports none.
    `is_built` says that it has the building version too. Only a leader whose voters are not changing lists
    its `voters`.
    """

    stage: MoveStage
    fraction: float = 0.0
    is_built: bool = False
    voters: frozenset[str] | None = None


class PlacementReport(Struct, frozen=True):
    """`replicas` has the shards that the process has opened. It `has_leftover_files` of other shards.

    A restart would abort its `activity`. It `is_erasing` while an administrator waits for a receipt.
    """

    revision: int
    replicas: dict[int, ReplicaReport]
    has_leftover_files: bool = False
    activity: str | None = None
    is_erasing: bool = False


class NodeAddress(Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    address: Address


class ResizeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """All nodes that the site is to have. `spare_count` of them, which the site chooses, hold no replica."""

    nodes: Annotated[list[NodeAddress], Meta(max_length=MAX_NODE_COUNT)]
    spare_count: Annotated[int, Meta(ge=0)] = 0


class KeyedResize(Struct, frozen=True):
    """Only the first request with a `key` can change the placement."""

    since_level = 2

    key: bytes
    resize: ResizeRequest


class ReplicaMove(Struct, frozen=True):
    """A replica of `shard` that `node` is to take over."""

    shard: int
    node: str
    stage: MoveStage
    fraction: float


class PlacementStatus(Struct, frozen=True, kw_only=True):
    """`estimated_remaining_s` is null at first. `blockers` says in words what the moves await."""

    revision: int
    nodes: tuple[PlacedNode, ...]
    is_moving: bool
    fraction: float
    estimated_remaining_s: float | None
    moves: list[ReplicaMove]
    blockers: list[str]


_ANY_CALLER = ~Caller(0)
# Takes the caller's revision.
READ_PLACEMENT = Method("read_placement", int, PlacementReply, _ANY_CALLER)
ANNOUNCE_PLACEMENT = Method("announce_placement", SitePlacement, Empty, Caller.OWN_NODE)
READ_PLACEMENT_REPORT = Method("read_placement_report", Empty, PlacementReport, Caller.OWN_NODE)
# Served by the leader of the given shard. Succeeds if the shard is intact without the caller's replica.
CONFIRM_REMOVAL = Method("confirm_removal", int, Empty, Caller.OWN_NODE)
# Served by the leader of shard 0. Returns the placement that holds the request.
RESIZE_SITE = Method("resize_site", ResizeRequest, SitePlacement, Caller.OWN_GATEWAY)
RESIZE_SITE_ONCE = Method("resize_site_once", KeyedResize, SitePlacement, Caller.OWN_GATEWAY, since_level=2)
# Served by the leader of shard 0. Removes the given name from `unwiped_nodes`.
CONFIRM_WIPED_NODE = Method("confirm_wiped_node", str, SitePlacement, Caller.OWN_GATEWAY, since_level=2)
