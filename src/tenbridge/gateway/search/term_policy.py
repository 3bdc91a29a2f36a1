"""The gateway's copy of the site's `send_terms` policy, which says whether queries may carry term hashes."""

import asyncio
import contextlib
import math
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, UnavailableError
from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

READ_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.1
READ_TIMEOUT_S = 1.0
# A copy permits term hashes for this long, which outlasts an election in shard 0.
MAX_COPY_AGE_S = 9.5
# By then, every copy from before a change has expired, also on a clock that runs 5% slower.
PROPAGATION_DELAY_S = 10.0
# How long a search waits for the renewal of an expired copy, before it is refused.
RENEWAL_TIMEOUT_FRACTION = 0.25
MAX_RENEWAL_WAIT_S = 2.0

_FILE_CONTENTS = {True: b"true", False: b"false"}


class TermPolicy:
    """The last value stays on disk, so that a restriction outlasts a restart and a loss of shard 0."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._path = directory / "send-terms"
        self._renewed = asyncio.Event()
        content = read_state_bytes(self._path) if self._path.exists() else _FILE_CONTENTS[True]
        self._is_restricted = content == _FILE_CONTENTS[False]
        self._is_copy_damaged = content not in _FILE_CONTENTS.values()
        self._expiry_time = -math.inf
        self._saved_value: bool | None = None
        tasks.run_periodically(
            self._read_policy, READ_INTERVAL_S, "read the policy", retry_s=RETRY_INTERVAL_S
        )

    async def allows_terms(self, deadline: float, is_required: bool = False) -> bool:
        """Raises UnavailableError once a permission has expired. With `is_required`, False is an error."""
        if (now := read_clock()) >= self._expiry_time:
            wait_s = min(RENEWAL_TIMEOUT_FRACTION * (deadline - now), MAX_RENEWAL_WAIT_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    while now >= self._expiry_time:
                        await self._renewed.wait()
        if now >= self._expiry_time and (is_required or not self._is_restricted):
            raise UnavailableError(
                "this gateway cannot read its site's send_terms policy from shard 0; "
                "retry, or pass ranking='dense', which needs none"
            )
        if is_required and self._is_restricted:
            raise InvalidRequestError(
                "ranking='hybrid' needs this site's policy send_terms=true; omit ranking"
            )
        return not self._is_restricted

    async def _read_policy(self) -> None:
        send_time = read_clock()
        policy = await self._site.call_any(READ_POLICY, Empty(), READ_TIMEOUT_S, 0)
        # A site that lost data may also have lost a restriction, which therefore stays until it is reopened.
        self._is_restricted = not policy.send_terms or (
            (self._is_restricted or self._is_copy_damaged) and policy.closed_reason is not None
        )
        self._is_copy_damaged = False
        self._expiry_time = send_time + MAX_COPY_AGE_S
        self._renewed.set()
        self._renewed.clear()
        if self._saved_value != (sends_terms := not self._is_restricted):
            await asyncio.to_thread(write_atomically, self._path, _FILE_CONTENTS[sends_terms])
            self._saved_value = sends_terms
