"""Clients of the consortium's coordinators."""

import hashlib
import time
from collections.abc import Callable
from typing import TypeVar

from tenbridge.client import upgrades
from tenbridge.client.batching import encode_json
from tenbridge.client.drivers import AsyncDriver, SyncDriver, create_async_method, create_sync_method
from tenbridge.client.session import Call, Operation, Session, Sleep, create_write
from tenbridge.errors import (
    ConflictError,
    CorruptionError,
    DeadlineExceededError,
    NotFoundError,
    UnavailableError,
)
from tenbridge.protocol.coordinator_api import (
    CoordinatorStatus,
    ModelAccepted,
    ModelInfo,
    ModelList,
    RollbackRequest,
    RoundAccepted,
    RoundInfo,
    RoundList,
)

T = TypeVar("T")

_POLL_INTERVAL_S = 0.25
# Longer than the default round_timeout_s and rollout_timeout_s.
DEFAULT_WAIT_TIMEOUT_S = 21_600.0


def start_round(session: Session, /) -> Operation[int]:
    """Start a round and return its number. Raises ConflictError while another is running."""
    return (yield from session.fetch_json(create_write("POST", "/v1/rounds"), RoundAccepted)).round


def get_round(session: Session, /, round_number: int) -> Operation[RoundInfo]:
    return session.fetch_json(Call("GET", f"/v1/rounds/{round_number:d}"), RoundInfo)


def list_rounds(session: Session, /) -> Operation[RoundList]:
    return session.fetch_json(Call("GET", "/v1/rounds"), RoundList)


def list_models(session: Session, /) -> Operation[ModelList]:
    return session.fetch_json(Call("GET", "/v1/models"), ModelList)


def get_status(session: Session, /) -> Operation[CoordinatorStatus]:
    """Return every site's build progress, the running round, and what blocks the next cutover."""
    return session.fetch_json(Call("GET", "/v1/status"), CoordinatorStatus)


def download_weights(session: Session, /, version: int) -> Operation[bytes]:
    """Return the safetensors file of `version`, verified against its published digest."""
    model = _find_model((yield from list_models(session)), version)
    content = yield from session.fetch_content(Call("GET", f"/v1/models/{version:d}/weights"))
    if (sha256 := hashlib.sha256(content).hexdigest()) != model.sha256:
        raise CorruptionError(f"version={version} has sha256={sha256}, expected {model.sha256}")
    return content


def publish_model(session: Session, /, content: bytes) -> Operation[int]:
    """Commit a safetensors file as a new version, start its rollout, and return its number."""
    call = create_write("POST", "/v1/models", content, "application/octet-stream")
    return (yield from session.fetch_json(call, ModelAccepted)).model_version


def roll_back_model(session: Session, /, version: int) -> Operation[int]:
    """Publish the weights of `version` again, and return the new version number."""
    call = create_write("POST", "/v1/rollbacks", encode_json(RollbackRequest(version)))
    return (yield from session.fetch_json(call, ModelAccepted)).model_version


def wait_for_round(
    session: Session, /, round_number: int, timeout_s: float = DEFAULT_WAIT_TIMEOUT_S
) -> Operation[RoundInfo]:
    """Return the round once its state is "committed" or "failed". An "unknown" round becomes one of them."""
    return _poll_until(
        lambda: get_round(session, round_number),
        lambda info: info.state in ("committed", "failed"),
        timeout_s,
        f"round={round_number} has not ended",
    )


def wait_for_version(
    session: Session, /, version: int, timeout_s: float = DEFAULT_WAIT_TIMEOUT_S
) -> Operation[ModelInfo]:
    """Return once `version` has been activated. Raises ConflictError if it was rejected or skipped."""

    def has_rollout_ended(models: ModelList) -> bool:
        state = _find_model(models, version).state
        return state in ("rejected", "skipped") or (models.active_version or 0) >= version

    models = yield from _poll_until(
        lambda: list_models(session), has_rollout_ended, timeout_s, f"version={version} is not active"
    )
    model = _find_model(models, version)
    if model.state not in ("active", "retired"):
        reason = model.rejection_reason or "a newer version replaced it"
        raise ConflictError(f"version={version} has state={model.state}: {reason}")
    return model


def _poll_until(
    read_value: Callable[[], Operation[T]], is_final: Callable[[T], bool], timeout_s: float, failure: str
) -> Operation[T]:
    """Keep polling while the coordinators fail over or restart."""
    deadline = time.monotonic() + timeout_s
    while True:
        last_error = None
        try:
            if is_final(value := (yield from read_value())):
                return value
        except UnavailableError as error:
            last_error = error
        if time.monotonic() >= deadline:
            cause = f": {last_error}" if last_error else ""
            raise DeadlineExceededError(f"{failure} after timeout_s={timeout_s:g}{cause}") from last_error
        yield Sleep(_POLL_INTERVAL_S)


def _find_model(models: ModelList, version: int) -> ModelInfo:
    for model in models.models:
        if model.version == version:
            return model
    raise NotFoundError(f"version={version} does not exist")


class CoordinatorClient(SyncDriver):
    """Manages rounds and model versions. Any coordinator accepts the calls."""

    start_round = create_sync_method(start_round)
    get_round = create_sync_method(get_round)
    list_rounds = create_sync_method(list_rounds)
    list_models = create_sync_method(list_models)
    get_status = create_sync_method(get_status)
    download_weights = create_sync_method(download_weights)
    publish_model = create_sync_method(publish_model)
    roll_back_model = create_sync_method(roll_back_model)
    wait_for_round = create_sync_method(wait_for_round)
    wait_for_version = create_sync_method(wait_for_version)
    get_upgrade_status = create_sync_method(upgrades.get_upgrade_status)
    finalize_upgrade = create_sync_method(upgrades.finalize_upgrade)


class AsyncCoordinatorClient(AsyncDriver):
    """`CoordinatorClient` for asyncio."""

    start_round = create_async_method(start_round)
    get_round = create_async_method(get_round)
    list_rounds = create_async_method(list_rounds)
    list_models = create_async_method(list_models)
    get_status = create_async_method(get_status)
    download_weights = create_async_method(download_weights)
    publish_model = create_async_method(publish_model)
    roll_back_model = create_async_method(roll_back_model)
    wait_for_round = create_async_method(wait_for_round)
    wait_for_version = create_async_method(wait_for_version)
    get_upgrade_status = create_async_method(upgrades.get_upgrade_status)
    finalize_upgrade = create_async_method(upgrades.finalize_upgrade)
