"""Records the write requests in flight, so that the next command can cancel those of an interrupted one."""

import fcntl
import hashlib
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from tenbridge.client import Client
from tenbridge.client.abandoned_writes import create_cancellation
from tenbridge.client.session import Call
from tenbridge.errors import ConfigurationError
from tenbridge.protocol.api import CANCELLABLE_PATHS, CancellationRequest

# A record whose own target is not used again for this long is removed.
_RETENTION_S = 30 * 86_400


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
        cancellation = create_cancellation(call.idempotency_key, call.path, call.body)
        path = self._directory / f"{self._prefix}-{call.idempotency_key}.json"
        with path.open("xb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(msgspec.json.encode(cancellation))
            file.flush()
            os.fsync(file)
            yield
            path.unlink(missing_ok=True)

    def has_uncancelled_writes(self) -> bool:
        return any(not self._get_marker_path(path).exists() for path in self._directory.glob("*.json"))

    def _get_marker_path(self, path: Path) -> Path:
        return path.with_suffix(f".{self._prefix}")

    def cancel_abandoned_writes(self, client: Client) -> None:
        """Those of other targets are cancelled too, because other URLs may lead to the same site.

        Such a record stays for its own target, and a marker file says that this one has cancelled it.
        """
        for path in self._directory.glob("*.json"):
            marker_path = self._get_marker_path(path)
            # The request has succeeded, is still in flight, or was never sent.
            with suppress(FileNotFoundError, BlockingIOError, msgspec.DecodeError), path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                if not marker_path.exists():
                    client.cancel_write(msgspec.json.decode(file.read(), type=CancellationRequest))
                    marker_path.touch()
                if path.name.startswith(self._prefix) or time.time() - path.stat().st_mtime > _RETENTION_S:
                    for each in self._directory.glob(f"{path.stem}.*"):
                        each.unlink(missing_ok=True)
