"""What the notices of a search mean for its hits (docs/reference/filters.md)."""

from collections.abc import Iterable

from tenbridge.protocol.api import Notice

INFORMATIONAL_CODES = frozenset(
    ("quotes_ignored", "min_coverage_ignored", "phrase_required", "no_scored_words")
)
# A correct search for an absent "New York" or "ACC-00481516" has these notices too. If another reading
# matches a stored document, the response also has `possible_match`.
ADVISORY_CODES = frozenset(("literal_value", "ambiguous_identifier"))


def list_doubtful_notices(notices: Iterable[Notice]) -> list[Notice]:
    """Return those with which matching documents may have been excluded."""
    return [each for each in notices if each.code not in INFORMATIONAL_CODES | ADVISORY_CODES]
