"""What the notices of a search mean for its hits (docs/reference/filters.md)."""

import re
from collections.abc import Collection, Iterable, Mapping

from tenbridge.protocol.api import Notice

INFORMATIONAL_CODES = frozenset(
    ("quotes_ignored", "min_coverage_ignored", "phrase_required", "no_scored_words")
)
# A correct search for an absent "New York" or "ACC-00481516" has these notices too. If another reading
# matches a stored document, the response also has `possible_match`.
ADVISORY_CODES = frozenset(("literal_value", "ambiguous_identifier"))
# Syntax that a name or a reference number lacks: a leading operator, quote or bracket, a range, a wildcard,
# a comparison, or a separator between words. The sites check lists with commas themselves.
_OPERATOR_SYNTAX = re.compile(
    r"""^\s*(?:not\s|-\D|['"(/])|\.\.|[!%*;<=>?\[\]^{|}~\u2260\u2264\u2265]|[^\W\d]\s*[/:+]\s*[^\W\d]""",
    re.IGNORECASE,
)


def list_doubtful_notices(notices: Iterable[Notice], conditions: object) -> list[Notice]:
    """Return those with which matching documents may be missing. `conditions` is the search's filter."""
    harmless_codes = INFORMATIONAL_CODES | ADVISORY_CODES
    if _has_operator_syntax(conditions):
        harmless_codes -= {"literal_value"}
    return [each for each in notices if each.code not in harmless_codes]


def _has_operator_syntax(value: object) -> bool:
    if isinstance(value, str):
        return bool(_OPERATOR_SYNTAX.search(value))
    items = value.values() if isinstance(value, Mapping) else value if isinstance(value, Collection) else ()
    return any(map(_has_operator_syntax, items))
