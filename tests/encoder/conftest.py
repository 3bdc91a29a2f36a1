import itertools

import pytest

from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.loading import load_encoder


@pytest.fixture
def encoder():
    return create_hashed_encoder(bucket_count=4096)


@pytest.fixture
def load_content(tmp_path):
    """Return a function that loads model bytes. Each gets its own file, because files stay mapped."""
    file_numbers = itertools.count()

    def load_model(content, **options):
        path = tmp_path / f"{next(file_numbers)}.safetensors"
        path.write_bytes(content)
        return load_encoder(path, **options)

    return load_model
