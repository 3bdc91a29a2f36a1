"""Damages and checks the weights files of a model store."""

import hashlib
from contextlib import suppress


def damage_weights(path):
    """Zero the third quarter in place. The file of an untrained hashed encoder stays a valid model."""
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size // 4 * 2)
        file.write(bytes(size // 8 * 2))


def has_intact_weights(path):
    with suppress(FileNotFoundError):
        return hashlib.sha256(path.read_bytes()).hexdigest() == path.stem
    return False
