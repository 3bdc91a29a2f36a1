"""The leader's copy of the registry, and the layout of the registry's keys."""

import logging
from collections.abc import Mapping, Sequence

import msgspec

from tenbridge.errors import CorruptionError
from tenbridge.protocol.coordinator_api import RoundInfo
from tenbridge.protocol.versions import AbandonedVersions, Manifest, Signed
from tenbridge.registry.base import MAX_WRITES_PER_TRANSACTION
from tenbridge.registry.leadership import LEADER_KEY, Lease
from tenbridge.rollout.signing import Verifier, decode_signed
from tenbridge.rollout.state import Checkpoint

logger = logging.getLogger(__name__)

_decode = msgspec.msgpack.decode


class ClockReading(msgspec.Struct, frozen=True):
    """A recent time of the coordinator whose clock measured the registry's start times."""

    coordinator: str
    time: float
    wall_time: float | None = None


class History:
    """Every change is committed to the registry first, and only then visible here.

    `request_results` maps the digest of an idempotency key to the round or version that it created.
    `schedule_time` is the time from which `round_interval_s` is counted.
    An entry that fails to decode or to verify counts as absent, so the takeover restores it from the sites.
    If no manifest verifies, the registry is another consortium's, and all its entries count as absent.
    """

    def __init__(self, lease: Lease, entries: Mapping[str, bytes], verifier: Verifier) -> None:
        self.lease = lease
        self._verifier = verifier
        self.signed_manifests: dict[int, Signed] = {}
        self.manifests: dict[int, Manifest] = {}
        self.rounds: dict[int, RoundInfo] = {}
        self.request_results: dict[str, int] = {}
        self.abandoned = AbandonedVersions()
        self.checkpoint: Checkpoint | None = None
        self.schedule_time: float | None = None
        self.clock: ClockReading | None = None
        self._foreign_keys: list[str] = []
        model_entries = {key: value for key, value in entries.items() if key.startswith("models/") and value}
        other_entries = {
            key: entries[key] for key in entries if key not in model_entries and key != LEADER_KEY
        }
        self._load_entries(model_entries)
        if model_entries and not self.manifests:
            self._foreign_keys = [*other_entries, *model_entries]
        else:
            self._load_entries(other_entries)

    async def clear_foreign_entries(self) -> None:
        """The manifests are cleared last, so that the registry is still recognized after an interruption."""
        while keys := self._foreign_keys[:MAX_WRITES_PER_TRANSACTION]:
            await self.lease.commit(dict.fromkeys(keys, b""))
            del self._foreign_keys[: len(keys)]

    async def commit(
        self,
        *,
        manifests: Sequence[Signed] = (),
        rounds: Sequence[RoundInfo] = (),
        abandoned: AbandonedVersions | None = None,
        checkpoint: Checkpoint | None = None,
        schedule_time: float | None = None,
        clock: ClockReading | None = None,
        request_key: str | None = None,
        request_result: int | None = None,
    ) -> None:
        """Write everything that is given in one fenced transaction."""
        values: dict[str, object] = {
            "abandoned": abandoned,
            "checkpoint": checkpoint,
            "schedule": schedule_time,
            "clock": clock,
        }
        values |= {f"models/{decode_signed(each, Manifest).model.version}": each for each in manifests}
        values |= {f"rounds/{each.round}": each for each in rounds}
        if request_key is not None:
            values[f"requests/{request_key}"] = request_result
        entries = {key: msgspec.msgpack.encode(value) for key, value in values.items() if value is not None}
        await self.lease.commit(entries)
        self._load_entries(entries)

    def _load_entries(self, entries: Mapping[str, bytes]) -> None:
        for key, value in entries.items():
            try:
                if value:
                    self._load_entry(key, value)
            except (ValueError, CorruptionError) as error:
                logger.error("ignoring the corrupt registry entry with key=%r: %s", key, error)

    def _load_entry(self, key: str, value: bytes) -> None:
        match key.split("/"):
            case ["models", _]:
                signed = _decode(value, type=Signed)
                manifest = self._verifier.open_manifest(signed)
                self.manifests[manifest.model.version] = manifest
                self.signed_manifests[manifest.model.version] = signed
                if manifest.request_key is not None:
                    self.request_results[manifest.request_key] = manifest.round or manifest.model.version
            case ["rounds", number]:
                self.rounds[int(number)] = _decode(value, type=RoundInfo)
            case ["requests", request_key]:
                self.request_results[request_key] = _decode(value, type=int)
            case ["abandoned"]:
                self.abandoned = _decode(value, type=AbandonedVersions)
            case ["checkpoint"]:
                self.checkpoint = _decode(value, type=Checkpoint)
            case ["clock"]:
                self.clock = _decode(value, type=ClockReading)
            case ["schedule"]:
                self.schedule_time = _decode(value, type=float)
