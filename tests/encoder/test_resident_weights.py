"""A loaded encoder holds a verified copy of its weights in memory."""

import numpy as np
import pytest

from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import CorruptionError
from tenbridge.storage.models import ModelStore
from tests.support.weights import damage_weights


@pytest.fixture
def stored_path(tmp_path):
    store = ModelStore(tmp_path)
    return store.get_path(store.add(create_hashed_encoder(256).serialize()))


def test_damage_to_the_file_does_not_change_a_loaded_encoder(stored_path):
    encoder, texts = load_encoder(stored_path, for_server=True), ["wire transfer below the reporting limit"]
    expected_vectors = encoder.encode_documents(texts)
    damage_weights(stored_path)
    np.testing.assert_array_equal(encoder.encode_documents(texts), expected_vectors)


def test_damaged_stored_file_is_not_loaded(stored_path):
    damage_weights(stored_path)
    with pytest.raises(CorruptionError, match="digest"):
        load_encoder(stored_path)
