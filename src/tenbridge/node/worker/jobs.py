"""The jobs that a node gives to its worker, and the framing of the pipe between them."""

import struct

import msgspec

from tenbridge.index.planning import MAX_RUNNING_MERGES

# Body length, job id.
JOB_HEADER = struct.Struct("<IQ")
EMBED_JOB_THREAD_COUNT = 3
# For each index slot, the job of its tail and its merges.
BUILD_JOB_THREAD_COUNT = 2 * (1 + MAX_RUNNING_MERGES)


class EmbedJob(msgspec.Struct, frozen=True, tag=True):
    """`records` are encoded `Document`s. The result is their float16 vectors."""

    model_path: str
    records: list[bytes]


class StoredRowsJob(msgspec.Struct, frozen=True, tag=True):
    """Embeds rows of a database into a column's file. `offsets` has their uint16 distances from `start`."""

    model_path: str
    database_path: str
    vector_path: str
    start: int
    stop: int
    offsets: bytes


class StoredRowsResult(msgspec.Struct, frozen=True):
    """A uint32 checksum per row from `start` on, which is 0 without a vector. It may end before `stop`."""

    checksums: bytes


class FeatureJob(msgspec.Struct, frozen=True, tag=True):
    """`records` are encoded `Document`s. The result is their int8 features under a frozen backbone."""

    model_path: str
    records: list[bytes]


class ProjectionJob(msgspec.Struct, frozen=True, tag=True):
    """The result is the float16 vectors that the model's head gives to the int8 `features`."""

    model_path: str
    features: bytes


class BuildJob(msgspec.Struct, frozen=True, tag=True):
    """`index_job` is an encoded `IndexJob`; the samples calibrate it, and peers help with it."""

    model_path: str
    index_job: bytes
    sample_queries: list[str]
    helper_count: int = 0
    sample_texts: list[str] = []


class AssignmentJob(msgspec.Struct, frozen=True, tag=True):
    """Runs a peer's encoded `AssignmentTask` on the index in `directory`."""

    directory: str
    task: bytes


class HelperCall(msgspec.Struct, frozen=True):
    """A running job's request for its helper number `helper_index`."""

    id: int
    helper_index: int
    content: bytes


class HelperResult(msgspec.Struct, frozen=True, tag=True):
    """Answers a `HelperCall`, and gets no reply. `content` is empty after a failure."""

    call_id: int
    content: bytes


class JobReply(msgspec.Struct, frozen=True):
    """An encoded result or error. A job continues after a `call`, or `progress` as a share of its time."""

    result: bytes = b""
    error: bytes = b""
    call: HelperCall | None = None
    progress: float = 0.0
