"""When a shard's rows were saved. A watch needs that if the site was unreachable at its creation."""

from tenbridge.storage.document_store import DocumentStore

_WRITE_TIME = b"T"  # time of a put in milliseconds, its first row -> nothing


def record_write_time(store: DocumentStore, first_row: int, time_ms: int) -> None:
    store.write_entry(_WRITE_TIME + time_ms.to_bytes(8) + first_row.to_bytes(8), b"")


def find_first_row(store: DocumentStore, min_time_ms: int) -> int | None:
    """Return the first row of the earliest put from `min_time_ms` on. Thread-safe."""
    for key, _ in store.scan_items(_WRITE_TIME, min_time_ms.to_bytes(8)):
        return int.from_bytes(key[8:])
    return None
