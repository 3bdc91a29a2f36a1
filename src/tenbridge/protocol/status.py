"""Status of nodes and sites."""

from typing import Annotated

from msgspec import Struct

from tenbridge.protocol.configuration import Configuration, ReplicaState
from tenbridge.protocol.feature_levels import FIRST_LEVEL, gate_field
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.placement import PlacementReport, PlacementStatus
from tenbridge.protocol.versions import ModelChunk, ReadModelRequest, Signed


class BuildProgress(Struct, frozen=True, kw_only=True):
    """One index slot of a site. `blockers` says in words what keeps it from being `ready`."""

    version: int
    sha256: str
    ready: bool
    fraction: float
    estimated_remaining_s: float | None
    blockers: list[str]


class SiteProgress(Struct, frozen=True, kw_only=True):
    """What the coordinator learns about a site. The site has retired all versions below `record.active`.

    `rounded_document_count` has one significant digit. `blocked_members` is empty unless it was requested.
    With `lacks_majority`, the reporting node sees no majority of live replicas in some shard.
    """

    site: str
    record: Signed | None
    builds: list[BuildProgress]
    stored_version_count: int
    rounded_document_count: int = 0
    serves_members: bool = True
    closure_revision: int = 0
    blocks_members: bool = False
    blocked_members: frozenset[str] = frozenset()
    lacks_majority: bool = False
    is_witness_recovering: bool = False


class ProgressRequest(Struct, frozen=True):
    includes_blocked_members: bool = False


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    shard: int
    is_leader: bool
    caught_up: bool
    awaited_peers: list[str]
    applied_index: int
    document_count: int
    missing_vector_counts: dict[int, int]
    state: ReplicaState = ReplicaState.FOLLOWER
    # The newest configuration that the replica knows of.
    configuration: Configuration | None = None
    # False for a replica that is empty, corrupt, or known to lack entries that it may have acknowledged.
    has_history: bool = True
    # False while so much of the term index is missing that the replica leaves term searches to its peers.
    has_term_index: bool = True
    # Increases whenever the shard may have lost acknowledged writes.
    generation: int = 0
    # True for a replica without the newest entry that a gateway has seen committed.
    lacks_committed_entry: bool = False
    # True once the replica holds a rollout record of its generation, which follows any closure.
    is_initialized: bool = True
    # True if the shard has ever lost acknowledged writes.
    has_lost_data: bool = False
    # The index of the last closure or loss in the log that a restarted replica has yet to replay, or 0.
    logged_loss_index: int = 0

    @property
    def is_voter(self) -> bool:
        return self.state in (ReplicaState.FOLLOWER, ReplicaState.LEADER)


class ProcessFigures(Struct, frozen=True, kw_only=True):
    """The fields are named after their metrics."""

    disk_free_bytes: int
    disk_size_bytes: int
    certificate_expiry_timestamp_seconds: float
    authority_expiry_timestamp_seconds: float
    reload_failed: bool
    restart_required: bool
    audit_failing: bool
    audit_stalled: bool = False
    audit_archive_overdue: bool
    cpu_seconds: float
    software_version: str = ""
    feature_level: int = FIRST_LEVEL
    supported_feature_level: int = FIRST_LEVEL


class NodeStatus(Struct, frozen=True, kw_only=True):
    name: str
    record: Signed | None
    stored_version_count: int
    replicas: list[ReplicaStatus]
    loaded_versions: list[int]
    indexed_versions: list[int]
    vector_rates: dict[int, float]
    gateway_models: dict[str, list[str]]
    problems: list[str]
    # Why the node cannot accept writes, each as a predicate of its name.
    stalls: list[str] = []
    # The site's readiness for these does not wait for this node, if a majority remains without it.
    stalled_versions: list[int] = []
    # By version, the expected seconds to index its vectors, if the node has measured its speed.
    indexing_times: dict[int, float] = {}
    embedded_row_count: int = 0
    backbone_row_count: int = 0
    lease_lapse_count: int = 0
    erasure_overdue_s: float = 0.0
    figures: ProcessFigures | None = None
    # Live gateways that cannot store a model, with the cause.
    gateway_failures: dict[str, str] = {}
    closed_reason: str | None = None
    policy_revision: int = 0
    is_witness_recovering: bool = False
    placement: PlacementReport | None = None


class SiteStatus(Struct, frozen=True, kw_only=True):
    """What a site's own gateway learns. `problems` says in words why `healthy` is false."""

    progress: SiteProgress
    document_count: int
    healthy: bool
    problems: list[str]
    nodes: list[NodeStatus]
    placement: PlacementStatus | None = None


class GatewayHeartbeat(Struct, frozen=True):
    """Sent to every node of the site. A gateway counts as live for `GATEWAY_TIMEOUT_S` after it."""

    loaded_digests: list[str]
    disk_failure: str | None = None


class HeartbeatReply(Struct, frozen=True):
    """`model_request` asks the gateway for weights that no other source has delivered to the node."""

    record: Signed | None
    model_request: Annotated[ReadModelRequest | None, gate_field(2, is_ignorable=True)] = None


class RelayedChunk(Struct, frozen=True):
    since_level = 2

    request: ReadModelRequest
    chunk: ModelChunk


GATEWAY_TIMEOUT_S = 5.0

GET_NODE_STATUS = Method("get_node_status", Empty, NodeStatus, Caller.OWN_NODE)
GET_SITE_STATUS = Method("get_site_status", Empty, SiteStatus, Caller.OWN_GATEWAY)
GET_SITE_PROGRESS = Method("get_site_progress", ProgressRequest, SiteProgress, Caller.COORDINATOR)
SEND_GATEWAY_HEARTBEAT = Method("gateway_heartbeat", GatewayHeartbeat, HeartbeatReply, Caller.OWN_GATEWAY)
RELAY_MODEL_CHUNK = Method(
    "relay_model_chunk", RelayedChunk, HeartbeatReply, Caller.OWN_GATEWAY, bulk=True, since_level=2
)
