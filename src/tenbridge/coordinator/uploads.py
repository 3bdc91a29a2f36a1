"""Validation of an uploaded model."""

import tempfile
from pathlib import Path

import numpy as np

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.loading import apply_lexical_weight, load_encoder
from tenbridge.protocol.versions import Manifest, ModelReference
from tenbridge.storage.models import ModelStore

MAX_UPLOAD_BYTES = 1024**3
PROBE_TEXTS = ("wire transfer below the reporting limit", "Überweisung 4711", "")
NORM_TOLERANCE = 0.01
# MAX_DIMENSION of the scan kernels, in _native/scan_source/kernels.h.
MAX_INDEX_DIMENSION = 1024


def import_model(
    content: bytes, models: ModelStore, scratch_directory: Path, lexical_weight: float | None
) -> Manifest:
    """Add `content` to `models` if it is a usable encoder, and return its manifest with version 0. Blocks."""
    scratch_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=scratch_directory, suffix=".tmp") as file:
        file.write(content)
        file.flush()
        try:
            encoder = load_encoder(Path(file.name))
            vectors = np.vstack([encoder.encode_queries(PROBE_TEXTS), encoder.encode_documents(PROBE_TEXTS)])
        except InvalidModelError as error:
            raise InvalidModelError(f"request body: {error.__cause__ or error}") from error
        if encoder.dimension > MAX_INDEX_DIMENSION:
            raise InvalidModelError(
                f"dimension={encoder.dimension}; the index supports at most {MAX_INDEX_DIMENSION}"
            )
        if not np.allclose(np.linalg.norm(vectors, axis=1), 1, atol=NORM_TOLERANCE):
            raise InvalidModelError("the model does not encode the probe texts as finite unit vectors")
        content = apply_lexical_weight(content, encoder, lexical_weight)
        model = ModelReference(0, models.add(content), encoder.dimension)
        return Manifest(model=model, encoder=encoder.configuration)
