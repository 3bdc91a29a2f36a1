"""Recoveries that are blocked, or that assume a loss of data wrongly."""

import pytest
from msgspec.structs import replace

from tests.search.support import create_record


@pytest.mark.xfail(reason="earlier records list no started sites", raises=AssertionError, strict=True)
def test_record_of_an_earlier_release_does_not_count_an_unstarted_member_as_initialized():
    """An empty site that counts as initialized closes, as after a loss of every copy."""
    assert "site-03" not in replace(create_record(1), initialized_sites=None).list_initialized_sites()
