"""What a gateway knows about versions: the newest record, its encoders, and who has retired what (P5)."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from tenbridge.clock import read_clock
from tenbridge.encoder.base import Encoder
from tenbridge.protocol.versions import RolloutRecord, Signed
from tenbridge.rollout.signing import Verifier


class VersionTracker:
    """Responses under a version up to `released_version` may leave the gateway: so many sites have retired
    the older versions that no query under them can be confirmed.

    `site_versions` holds the highest active version that each site has reported.
    """

    def __init__(self, verifier: Verifier) -> None:
        self.record: RolloutRecord | None = None
        self.signed_record: Signed | None = None
        self.released_version = 0
        self.site_versions: dict[str, int] = {}
        self.encoders: Mapping[str, Encoder] = {}
        self.record_changed = asyncio.Event()
        self._verifier = verifier
        self._state_changed = asyncio.Event()

    def adopt_record(self, signed: Signed) -> RolloutRecord:
        """Keep the record if it is newer, and return it. Raises CorruptionError for a bad signature."""
        record = self._verifier.open_record(signed)
        if record.supersedes(self.record):
            self.record, self.signed_record = record, signed
            self.record_changed.set()
            self._publish_change()
        return record

    def report_site_version(self, site: str, active_version: int) -> None:
        if active_version > self.site_versions.get(site, 0):
            self.site_versions[site] = active_version
            self._publish_change()

    def set_encoders(self, encoders: Mapping[str, Encoder]) -> None:
        """Replace the loaded encoders, which are keyed by digest."""
        self.encoders = encoders
        self._publish_change()

    def get_active_encoder(self) -> Encoder | None:
        return None if self.record is None else self.encoders.get(self.record.active.sha256)

    async def wait_until(self, condition: Callable[[], object], deadline: float) -> bool:
        """Return whether `condition`, which must depend on this tracker only, held by `deadline`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline - read_clock()):
                while not condition():
                    await self._state_changed.wait()
        return bool(condition())

    def _publish_change(self) -> None:
        record = self.record
        if record is not None and self.released_version < record.active.version:
            version = record.active.version
            retired_count = sum(self.site_versions.get(site, 0) >= version for site in record.members)
            if record.retirement_complete or retired_count >= record.retirement_quorum:
                self.released_version = version
        self._state_changed.set()
        self._state_changed.clear()
