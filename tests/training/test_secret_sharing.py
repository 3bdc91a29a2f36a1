import random
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.training import secret_sharing
from tenbridge.training.secret_sharing import SEED_BYTES, SHARE_BYTES, combine_shares, split_seed

HOLDERS = [f"site-{index}" for index in range(40)]
# The prime of Poly1305 (RFC 8439).
PRIME = 0x3FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFB


@given(st.binary(min_size=SEED_BYTES, max_size=SEED_BYTES), st.integers(2, 40), st.permutations(HOLDERS))
def test_threshold_shares_yield_the_seed_and_fewer_do_not(seed, threshold, order):
    shares = split_seed(seed, HOLDERS, threshold)
    assert {len(share) for share in shares.values()} == {SHARE_BYTES}
    assert combine_shares({holder: shares[holder] for holder in order[:threshold]}, HOLDERS) == seed
    assert combine_shares(shares, HOLDERS) == seed
    assert combine_shares({holder: shares[holder] for holder in order[: threshold - 1]}, HOLDERS) != seed


@pytest.mark.parametrize("seed", [bytes(SEED_BYTES), b"\xff" * SEED_BYTES])
def test_only_holder_recovers_an_extreme_seed(seed):
    assert combine_shares(split_seed(seed, HOLDERS[:1], 1), HOLDERS[:1]) == seed


def test_each_split_draws_a_new_polynomial():
    seed = random.Random(0).randbytes(SEED_BYTES)
    first, second = (split_seed(seed, HOLDERS, 21) for _ in range(2))
    assert set(first.values()).isdisjoint(second.values())


def test_shares_are_the_values_of_a_polynomial_with_coefficients_from_the_whole_field(monkeypatch):
    bounds, coefficients = [], iter([PRIME - 1, 7])

    def draw_coefficient(bound):
        bounds.append(bound)
        return next(coefficients)

    monkeypatch.setattr(secret_sharing, "secrets", SimpleNamespace(randbelow=draw_coefficient))
    shares = split_seed((5).to_bytes(SEED_BYTES), HOLDERS, 3)
    assert bounds == [PRIME, PRIME]
    assert list(shares.values()) == [
        ((-(point**2) + 7 * point + 5) % PRIME).to_bytes(SHARE_BYTES, "big") for point in range(1, 41)
    ]


def test_share_bits_are_uniform_for_a_constant_seed():
    values = [int.from_bytes(split_seed(bytes(SEED_BYTES), HOLDERS[:3], 2)[HOLDERS[0]]) for _ in range(2_000)]
    # The bounds are 9 standard deviations from the mean.
    assert all(800 < sum(value >> bit & 1 for value in values) < 1_200 for bit in range(130))


@pytest.mark.parametrize(
    ("seed", "holders", "threshold", "message"),
    [
        (bytes(SEED_BYTES), HOLDERS, 0, "threshold=0"),
        (bytes(SEED_BYTES), HOLDERS, 41, "threshold=41"),
        (bytes(SEED_BYTES), ["site-0", "site-1", "site-0"], 2, "not distinct"),
        (bytes(SEED_BYTES + 1), HOLDERS, 21, "seed has 17 bytes"),
    ],
    ids=["zero threshold", "threshold above the holders", "repeated holder", "long seed"],
)
def test_split_that_would_expose_or_lose_the_seed_is_refused(seed, holders, threshold, message):
    with pytest.raises(ValueError, match=message):
        split_seed(seed, holders, threshold)
