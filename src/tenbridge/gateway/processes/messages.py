"""The methods that a gateway's parent process and its children call on each other."""

from msgspec import Struct

from tenbridge.config import Consortium
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.status import ProcessFigures
from tenbridge.protocol.versions import Signed


class ChildSetup(Struct, frozen=True):
    """The configuration in effect in the parent, which the files may no longer match."""

    config_path: str
    config_toml: bytes
    consortium: Consortium
    pseudonym_key: str
    reload_count: int


class AuditState(Struct, frozen=True):
    write_failure: str | None = None
    pending_bytes: int = 0
    record_delay_s: float = 0.0


class ParentState(Struct, frozen=True):
    record: Signed | None
    site_versions: dict[str, int]
    audit: AuditState
    reload_count: int


class ChildState(Struct, frozen=True):
    record: Signed | None = None
    loaded_digests: frozenset[str] = frozenset()
    is_connected: bool = False
    process_cpu_s: float = 0.0
    reload_failed: bool = False


class AuditRecords(Struct, frozen=True):
    content: bytes
    record_count: int
    refused_count: int


class MetricFamily(Struct, frozen=True):
    """A sample is a name, its labels and its value."""

    name: str
    documentation: str
    type: str
    samples: list[tuple[str, dict[str, str], float]]


_CALLER = Caller.OWN_GATEWAY

# Served by the parent.
GET_SETUP = Method("get_setup", Empty, ChildSetup, _CALLER)
APPEND_AUDIT = Method("append_audit", AuditRecords, Empty, _CALLER)
FLUSH_AUDIT = Method("flush_audit", AuditRecords, AuditState, _CALLER)
QUERY_AUDIT = Method("query_audit", AuditQuery, AuditChunk, _CALLER)
ACQUIRE_BYTES = Method("acquire_bytes", int, Empty, _CALLER)
RELEASE_BYTES = Method("release_bytes", int, Empty, _CALLER)
FETCH_MODEL = Method("fetch_model", str, str, _CALLER)
READ_FIGURES = Method("read_figures", Empty, ProcessFigures, _CALLER)
RENDER_METRICS = Method("render_metrics", Empty, bytes, _CALLER)
SAVE_POLICY_COPY = Method("save_policy_copy", Empty, Empty, _CALLER)
COPY_REMOVALS = Method("copy_removals", int, Empty, _CALLER)
# Served by a child.
EXCHANGE_STATE = Method("exchange_state", ParentState, ChildState, _CALLER)
RELEASE_CONNECTIONS = Method("release_connections", Empty, Empty, _CALLER)
COLLECT_METRICS = Method("collect_metrics", Empty, list[MetricFamily], _CALLER)
# Served by both.
EXPIRE_TOKENS = Method("expire_tokens", Empty, Empty, _CALLER)
