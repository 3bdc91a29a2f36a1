"""Manifests that have no version number yet."""

import asyncio

from msgspec.structs import replace

from tenbridge.coordinator.context import CoordinatorContext
from tenbridge.coordinator.history import History
from tenbridge.coordinator.uploads import MAX_INDEX_DIMENSION
from tenbridge.encoder.loading import create_initial_model, load_encoder
from tenbridge.protocol.versions import Manifest, ModelReference, Signed
from tenbridge.rollout.signing import sign_message


async def create_initial_draft(context: CoordinatorContext) -> Manifest:
    content = await asyncio.to_thread(create_initial_model, context.consortium.settings)
    sha256 = await asyncio.to_thread(context.models.add, content)
    encoder = await asyncio.to_thread(load_encoder, context.models.get_path(sha256))
    return Manifest(model=ModelReference(0, sha256, encoder.dimension), encoder=encoder.configuration)


def find_rollback_conflict(target: Manifest) -> str | None:
    if target.rejection_reason is not None:
        return f"was rejected: {target.rejection_reason}"
    if target.model.dimension > MAX_INDEX_DIMENSION:
        return f"has dimension={target.model.dimension}; the index supports at most {MAX_INDEX_DIMENSION}"
    return None


def create_rollback_draft(target: Manifest) -> Manifest:
    return Manifest(model=target.model, encoder=target.encoder, rollback_of=target.model.version)


def sign_draft(context: CoordinatorContext, history: History, draft: Manifest, version: int) -> Signed:
    model, previous_version = replace(draft.model, version=version), max(history.manifests, default=None)
    return sign_message(context.signing_key, replace(draft, model=model, previous_version=previous_version))
