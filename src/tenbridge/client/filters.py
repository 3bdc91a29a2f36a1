"""Combines the filter that searches share with that of one search."""

from collections.abc import Mapping
from typing import Any

import msgspec

from tenbridge.client.batching import encode_json
from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.filter_keys import METADATA_PREFIX, SITE_KEY, parse_site_condition


def merge_filters(shared: Mapping[str, Any], own: Mapping[str, Any]) -> dict[str, Any]:
    """Return the filter that selects what both select, or raise InvalidRequestError.

    The keys `NAME` and `metadata.NAME` test the same field, so a filter can hold two conditions on it.
    """
    merged = {**shared, **own}
    for key in shared.keys() & own.keys():
        encoded_conditions = encode_json(shared[key]), encode_json(own[key])
        if encoded_conditions[0] == encoded_conditions[1]:
            continue
        if key == SITE_KEY:
            shared_sites, own_sites = map(parse_site_condition, map(msgspec.json.decode, encoded_conditions))
            merged[key] = sorted(shared_sites & own_sites)
            if not merged[key]:
                raise InvalidRequestError(
                    f"filter.site={sorted(own_sites)} and the shared filter.site={sorted(shared_sites)} "
                    "have no site in common"
                )
        elif (alias := _get_alias(key)) is not None and alias not in merged:
            merged[alias] = shared[key]
        else:
            raise InvalidRequestError(
                f"filter.{key} has conditions in both the shared filter and the search's; combine them in one"
            )
    return merged


def _get_alias(key: str) -> str | None:
    """Return the other key of the same metadata field, if it has one."""
    field_name = key.removeprefix(METADATA_PREFIX)
    if field_name == SITE_KEY or field_name.startswith(METADATA_PREFIX):
        return None
    return METADATA_PREFIX + key if key == field_name else field_name
