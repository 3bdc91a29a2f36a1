"""Records the write requests in flight, so that the next load can cancel those of an interrupted one."""

import fcntl
import hashlib
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from tenbridge.client import Client
from tenbridge.client.session import Call
from tenbridge.errors import ConfigurationError
from tenbridge.limits import MAX_CANCELLED_ITEMS
from tenbridge.protocol.api import CANCELLABLE_PATHS, CancellationRequest

# The lifetime of an idempotency key.
_RETENTION_S = 3_600


class PendingWrites:
    """One file per request, without its body. The sender locks the file for as long as it retries."""

    def __init__(self, target: str) -> None:
        """`target` identifies the gateways."""
        state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
        self._directory = state_directory / "tenbridge" / "loads"
        self._prefix = hashlib.sha256(ascii(target).encode()).hexdigest()[:16]
        try:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise ConfigurationError(f"{error}; set XDG_STATE_HOME to a writable directory") from error

    @contextmanager
    def record_call(self, call: Call) -> Iterator[None]:
        """The file stays unless the call succeeds."""
        if call.path not in CANCELLABLE_PATHS or call.idempotency_key is None or call.body is None:
            yield
            return
        separator = b"," if call.content_type == Call.content_type else b"\n"
        # The SDK sends no more items in one request.
        item_count = min(call.body.count(separator) + 1, MAX_CANCELLED_ITEMS)
        digest = hashlib.sha256(call.body).hexdigest()
        cancellation = CancellationRequest(
            call.idempotency_key, call.path, digest, len(call.body), item_count
        )
        path = self._directory / f"{self._prefix}-{call.idempotency_key}.json"
        with path.open("xb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(msgspec.json.encode(cancellation))
            file.flush()
            os.fsync(file)
            yield
            path.unlink(missing_ok=True)

    def cancel_abandoned_writes(self, client: Client) -> None:
        """Those of other targets are cancelled too, because other URLs may lead to the same site."""
        for path in self._directory.glob("*.json"):
            # The request has succeeded, is still in flight, or was never sent.
            with suppress(FileNotFoundError, BlockingIOError, msgspec.DecodeError), path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                client.cancel_write(msgspec.json.decode(file.read(), type=CancellationRequest))
                if path.name.startswith(self._prefix) or time.time() - path.stat().st_mtime > _RETENTION_S:
                    path.unlink()
