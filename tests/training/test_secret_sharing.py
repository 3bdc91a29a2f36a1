import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.training.secret_sharing import SEED_BYTES, SHARE_BYTES, combine_shares, split_seed

HOLDERS = [f"site-{index}" for index in range(40)]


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
