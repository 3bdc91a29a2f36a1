"""Says which parts of a new watch cannot match as typed."""

import reprlib
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError, TenbridgeError
from tenbridge.protocol.api import Notice, SearchRequest, SearchResponse
from tenbridge.protocol.watch_api import WatchedSearch
from tenbridge.protocol.watches import StoredWatch
from tenbridge.terms.filters import list_conditions
from tenbridge.terms.notices import explain_identifiers, explain_search, explain_unmatched_identifiers
from tenbridge.terms.syntax import has_wildcard
from tenbridge.terms.text import find_identifiers

SEARCH_TIMEOUT_MS = 3_000

# These concern the ranking, the coverage or the present hits, none of which a watch has.
_IGNORED_CODES = {"no_words", "phrase_required", "min_coverage_ignored", "read_limit", "data_loss"}


def reject_wildcards(search: SearchRequest) -> None:
    """A search shows at once that a wildcard found nothing. A watch would only stay silent."""
    for text in [*(search.terms or ()), *(search.exclude_terms or ()), *(search.names or ())]:
        if has_wildcard(text):
            raise InvalidRequestError(
                f"{reprlib.repr(text)} has a '*', which is no wildcard; create one watch per whole word"
            )


def explain_stored_wildcard(watch: StoredWatch) -> Notice | None:
    """Release 0.2.0 accepted such watches."""
    try:
        reject_wildcards(msgspec.json.decode(watch.search, type=WatchedSearch))
    except InvalidRequestError as error:
        return Notice("wildcard_ignored", f"Replace this watch: {error.detail}")
    except msgspec.ValidationError:
        # The poller skips it, so it is delayed anyway.
        pass
    return None


async def list_notices(
    search: SearchRequest, run_search: Callable[[SearchRequest], Awaitable[SearchResponse]]
) -> list[Notice]:
    """Only the sites can tell whether a filter fits their fields, so a watch with one is searched once."""
    notices = [
        *explain_search(
            search, min_coverage=0, field_kinds={}, ungrouped_sites=(), searched_sites=(), has_hits=False
        ),
        *explain_identifiers(find_identifiers(search.query), has_hits=False),
        *explain_unmatched_identifiers(search.identifiers or (), ()),
    ]
    if any(list_conditions(search)):
        options = {
            "k": 1,
            "ranking": "dense",
            "exact": False,
            "group_by": None,
            "timeout_ms": SEARCH_TIMEOUT_MS,
        }
        try:
            notices = (await run_search(replace(search, query=search.query or "watch", **options))).notices
        except TenbridgeError as error:
            notices.append(Notice("filter_unchecked", f"The filter could not be checked: {error.detail}"))
    return [notice for notice in notices if notice.code not in _IGNORED_CODES]
