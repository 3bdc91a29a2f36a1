"""The keys of a filter that are no metadata fields."""

import reprlib
from typing import Any

from tenbridge.errors import InvalidRequestError

SITE_KEY = "site"
METADATA_PREFIX = "metadata."


def parse_site_condition(condition: Any) -> frozenset[str]:
    """Return the sites that the value of `SITE_KEY` selects."""
    has_operator = isinstance(condition, dict) and len(condition) == 1
    names = condition.get("in", condition.get("eq")) if has_operator else condition
    names = [names] if isinstance(names, str) else names
    if not isinstance(names, list) or not names or not all(isinstance(name, str) for name in names):
        raise InvalidRequestError(
            f"filter.site={reprlib.repr(condition)}: expected a site name or a list of them; "
            f"the metadata field is {METADATA_PREFIX}{SITE_KEY}"
        )
    return frozenset(names)
