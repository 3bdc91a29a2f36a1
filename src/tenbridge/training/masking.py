"""Cryptographic primitives of secure aggregation (Bonawitz et al., 2017)."""

import hashlib
from collections.abc import Sequence

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from tenbridge.training.errors import RoundProtocolError
from tenbridge.training.payload import Payload, PayloadLayout
from tenbridge.training.secret_sharing import SEED_BYTES

# All masks are applied to one block before the next, so that the block stays in the CPU cache.
_BLOCK_BYTES = 128 * 1024
# Each share encryption key protects exactly one message.
_SHARE_NONCE = bytes(12)


class Mask(msgspec.Struct, frozen=True):
    """The AES-CTR stream of `key`, to be added to a payload or subtracted from it."""

    key: bytes
    subtract: bool


def compute_digest(*values: object) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(values)).digest()


def _derive_key(secret: bytes, byte_count: int, *context: object) -> bytes:
    return HKDF(SHA256(), byte_count, salt=None, info=compute_digest(*context)).derive(secret)


class KeyPair:
    """An X25519 key pair derived from `seed`, so that sharing the seed shares the private key."""

    def __init__(self, seed: bytes) -> None:
        self._private_key = X25519PrivateKey.from_private_bytes(_derive_key(seed, 32, "key pair"))
        self.public_key = self._private_key.public_key().public_bytes_raw()

    def derive_pairwise_mask(self, own_site: str, peer_site: str, peer_key: bytes) -> Mask:
        """`peer_site` derives the same stream with the opposite sign, so the two cancel in the sum."""
        return Mask(self._agree_key(peer_key, "pairwise mask"), subtract=own_site > peer_site)

    def encrypt_shares(self, shares: bytes, recipient_key: bytes, transcript_digest: bytes) -> bytes:
        key = self._agree_key(recipient_key, "shares for", recipient_key)
        return AESGCM(key).encrypt(_SHARE_NONCE, shares, transcript_digest)

    def decrypt_shares(self, ciphertext: bytes, sender_key: bytes, transcript_digest: bytes) -> bytes:
        key = self._agree_key(sender_key, "shares for", self.public_key)
        try:
            return AESGCM(key).decrypt(_SHARE_NONCE, ciphertext, transcript_digest)
        except InvalidTag as error:
            raise RoundProtocolError("shares were altered or encrypted for other participants") from error

    def _agree_key(self, peer_key: bytes, *context: object) -> bytes:
        secret = self._private_key.exchange(X25519PublicKey.from_public_bytes(peer_key))
        return _derive_key(secret, SEED_BYTES, *context)


def derive_self_mask(seed: bytes, *, subtract: bool) -> Mask:
    return Mask(_derive_key(seed, SEED_BYTES, "self mask"), subtract)


def apply_masks(payload: Payload, layout: PayloadLayout, masks: Sequence[Mask]) -> None:
    """Add or subtract every mask in place."""
    streams = [Cipher(algorithms.AES(mask.key), modes.CTR(bytes(16))).encryptor() for mask in masks]
    zeros = memoryview(bytes(_BLOCK_BYTES))
    # `update_into` requires room for one more cipher block than its input.
    keystream = bytearray(_BLOCK_BYTES + 16)
    for section in layout.split_sections(payload):
        block_size = _BLOCK_BYTES // section.itemsize
        for start in range(0, len(section), block_size):
            block = section[start : start + block_size]
            words = np.frombuffer(keystream, block.dtype, len(block))
            for mask, stream in zip(masks, streams, strict=True):
                stream.update_into(zeros[: block.nbytes], keystream)
                (np.subtract if mask.subtract else np.add)(block, words, out=block)
