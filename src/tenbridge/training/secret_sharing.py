"""Shamir's secret sharing over a prime field.

PyCryptodome's binary field is pure Python and holds the GIL 100 times longer (journal/round-cost.md).
"""

import math
import secrets
from collections.abc import Mapping, Sequence

# The size of an AES-128 key, and the security level of X25519.
SEED_BYTES = 16
SHARE_BYTES = 17
_PRIME = 2**130 - 5


def split_seed(seed: bytes, holders: Sequence[str], threshold: int) -> dict[str, bytes]:
    """Holder i gets the value at i + 1 of a random polynomial whose value at 0 is `seed`."""
    if len(seed) != SEED_BYTES:
        raise ValueError(f"seed has {len(seed)} bytes; expected {SEED_BYTES}")
    if len(set(holders)) < len(holders):
        raise ValueError(f"holders={holders} are not distinct")
    if not 1 <= threshold <= len(holders):
        raise ValueError(f"threshold={threshold} is not between 1 and holder_count={len(holders)}")
    coefficients = [*(secrets.randbelow(_PRIME) for _ in range(threshold - 1)), int.from_bytes(seed)]
    shares = {}
    for point, holder in enumerate(holders, 1):
        value = 0
        for coefficient in coefficients:
            value = (value * point + coefficient) % _PRIME
        shares[holder] = value.to_bytes(SHARE_BYTES)
    return shares


def combine_shares(shares: Mapping[str, bytes], holders: Sequence[str]) -> bytes:
    """Too few or wrong shares yield a wrong seed without an error, so the caller must verify the result."""
    values = {holders.index(holder) + 1: int.from_bytes(share) for holder, share in shares.items()}
    total = 0
    for point, value in values.items():
        other_points = values.keys() - {point}
        denominator = math.prod(other_point - point for other_point in other_points)
        total += value * math.prod(other_points) * pow(denominator, -1, _PRIME)
    return (total % _PRIME).to_bytes(SHARE_BYTES)[-SEED_BYTES:]
