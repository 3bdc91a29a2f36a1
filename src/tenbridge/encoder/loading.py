"""Creates and opens model files of every encoder type."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from tenbridge.config import Settings
from tenbridge.encoder import hashed
from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.encoder.model_file import ModelFile, map_model_file, replace_lexical_model
from tenbridge.encoder.process import ProcessEncoder


def load_encoder(path: str | os.PathLike[str], *, for_server: bool = False) -> Encoder:
    """Open a model file.

    With `for_server`, a transformer runs in a child process, so that it cannot stall the caller's event loop.
    Raises InvalidModelError for unusable content, CorruptionError if a file named `DIGEST.safetensors` has
    another SHA-256 digest, and OSError if the file cannot be read.
    """
    try:
        model = map_model_file(Path(path))
        is_isolated = for_server and model.configuration.get("type") in ("frozen", "transformer")
        encoder = None if is_isolated else _open_encoder(model)
    except InvalidModelError as error:
        raise InvalidModelError(f"model file {Path(path).name}: {error}") from error
    return encoder or ProcessEncoder(Path(path))


def create_initial_model(settings: Settings) -> bytes:
    """Return the file of model version 1. Equal settings give equal bytes."""
    encoder = hashed.create_hashed_encoder(settings.encoder_buckets)
    return apply_lexical_weight(encoder.serialize(), encoder, settings.lexical_weight)


def apply_lexical_weight(content: bytes, encoder: Encoder, lexical_weight: float | None) -> bytes:
    """Return `content`, the file of `encoder`, with the setting `lexical_weight` if that is set."""
    if lexical_weight is None:
        return content
    return replace_lexical_model(content, replace(encoder.lexical or LexicalModel(0), weight=lexical_weight))


def import_pretrained_model(
    name: str,
    *,
    freeze_backbone: bool = False,
    query_prefix: str | None = None,
    document_prefix: str | None = None,
) -> bytes:
    """Return the model file of a sentence-transformers model, given its hub id or directory.

    With `freeze_backbone`, rounds train only a head. A prefix of None stands for the model's own.
    """
    with _require_extra("transformer"):
        from tenbridge.encoder.pretrained import convert_pretrained_model
    model = convert_pretrained_model(name, query_prefix, document_prefix)
    return _freeze_model(model) if freeze_backbone else model.serialize()


def freeze_model_file(path: Path) -> bytes:
    """Return a model file whose frozen backbone is the transformer in the model file at `path`."""
    return _freeze_model(map_model_file(path))


def _freeze_model(model: ModelFile) -> bytes:
    with _require_extra("backbone"):
        from tenbridge.encoder.frozen import freeze_transformer
    return freeze_transformer(model).serialize()


def _open_encoder(model: ModelFile) -> Encoder:
    encoder_type = model.configuration.get("type")
    if encoder_type == hashed.ENCODER_TYPE:
        return hashed.open_hashed_encoder(model)
    if encoder_type == "frozen":
        with _require_extra("backbone"):
            from tenbridge.encoder.frozen import FrozenEncoder
        return FrozenEncoder(model)
    if encoder_type == "transformer":
        with _require_extra("transformer"):
            from tenbridge.encoder.transformer import TransformerEncoder
        return TransformerEncoder(model)
    raise InvalidModelError(f"encoder type={encoder_type!r}, expected 'hashed', 'frozen' or 'transformer'")


@contextmanager
def _require_extra(extra: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise InvalidModelError(
            f"the model needs module {error.name!r}: install the `{extra}` extra"
        ) from error
