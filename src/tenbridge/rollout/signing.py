"""Signatures on manifests and rollout records, which let sites learn them from anyone."""

from functools import lru_cache
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key

from tenbridge.errors import ConfigurationError, CorruptionError
from tenbridge.protocol.feature_levels import require_supported_level
from tenbridge.protocol.versions import Manifest, RolloutRecord, Signed

MessageT = TypeVar("MessageT", Manifest, RolloutRecord)


def sign_message(private_key: Ed25519PrivateKey, message: Manifest | RolloutRecord) -> Signed:
    payload = msgspec.msgpack.encode(message, order="deterministic")
    return Signed(payload, private_key.sign(payload))


def decode_signed(signed: Signed, message_type: type[MessageT]) -> MessageT:
    """Decode a message whose signature was verified before it was stored."""
    try:
        message = msgspec.msgpack.decode(signed.payload, type=message_type)
    except msgspec.DecodeError as error:
        raise CorruptionError(f"the signed payload is not a {message_type.__name__}: {error}") from error
    if isinstance(message, RolloutRecord):
        require_supported_level(message.feature_level, "the consortium")
    return message


class Verifier:
    def __init__(self, public_key_pem: str) -> None:
        try:
            public_key = load_pem_public_key(public_key_pem.encode())
        except ValueError as error:
            raise ConfigurationError("signing_public_key is not a PEM public key") from error
        if not isinstance(public_key, Ed25519PublicKey):
            raise ConfigurationError(f"signing_public_key is a {type(public_key).__name__}, not Ed25519")
        self._public_key = public_key
        # The same few records arrive with every heartbeat.
        self.open_record = lru_cache(maxsize=16)(self._open_record)

    def open_manifest(self, signed: Signed) -> Manifest:
        self._check_signature(signed)
        return decode_signed(signed, Manifest)

    def _open_record(self, signed: Signed) -> RolloutRecord:
        self._check_signature(signed)
        return decode_signed(signed, RolloutRecord)

    def _check_signature(self, signed: Signed) -> None:
        try:
            self._public_key.verify(signed.signature, signed.payload)
        except InvalidSignature as error:
            raise CorruptionError("the signature does not match signing_public_key") from error
