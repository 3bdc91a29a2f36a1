"""Writes the frames that a process has queued, for all of its connections together."""

import asyncio
from typing import Protocol

# A transport that has failed raises RuntimeError until it has reported the loss of its connection.
_WRITE_ERRORS = (OSError, RuntimeError)


class Sender(Protocol):
    """Each step runs for all connections before the next, so that its code stays in the CPU's caches."""

    def encrypt_queue(self) -> bytes: ...

    def write_bytes(self, data: bytes, /) -> None: ...

    def close(self) -> None: ...


class Flusher:
    """Queued frames leave at the end of the event-loop turn, or earlier with `flush_senders`."""

    def __init__(self) -> None:
        self._senders: list[Sender] = []
        self._is_flush_due = False

    def add_sender(self, sender: Sender) -> None:
        self._senders.append(sender)
        if not self._is_flush_due:
            self._is_flush_due = True
            asyncio.get_running_loop().call_soon(self.flush_senders)

    def __enter__(self) -> None:
        """Flush on leaving the block, which saves scheduling a callback."""
        self._is_flush_due = True

    def __exit__(self, *_: object) -> None:
        self.flush_senders()

    def flush_senders(self) -> None:
        self._is_flush_due = False
        if not (senders := self._senders):
            return
        self._senders, records = [], {}
        for sender in senders:
            try:
                records[sender] = sender.encrypt_queue()
            except _WRITE_ERRORS:
                sender.close()
        for sender, content in records.items():
            try:
                if content:
                    sender.write_bytes(content)
            except _WRITE_ERRORS:
                sender.close()
