"""From when a member's history of share filters is complete."""

import pytest

from tenbridge.protocol.admin_api import encode_share_filters
from tenbridge.protocol.policy import SitePolicy
from tenbridge.storage.visibility_history import read_history, record_policy_change
from tests.storage.test_put_history import store as store


@pytest.mark.parametrize(("first_level", "expected_start_ms"), [(2, 0), (1, 20)])
def test_filter_from_before_the_finalisation_has_no_known_start(store, first_level, expected_start_ms):
    filters = encode_share_filters({"*": {"risk": "high"}})
    policies = [SitePolicy(), SitePolicy(revision=1, share_filters=filters), SitePolicy(revision=2)]
    for index, level in enumerate([first_level, 2]):
        store.raise_feature_level(level)
        record_policy_change(store, policies[index], policies[index + 1], 10 * (index + 1))
        store.commit(index + 1, 1)
    assert read_history(store, policies[-1], "north").start_time_ms == expected_start_ms
