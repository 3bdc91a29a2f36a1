"""Turns a watched search into what the sites receive."""

import msgspec
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.search import Selection
from tenbridge.protocol.watch_api import WatchedSearch
from tenbridge.protocol.watches import StoredWatch, WatchQuery
from tenbridge.terms.filters import create_selection
from tenbridge.terms.text import find_identifiers

_decode_search = msgspec.json.Decoder(WatchedSearch).decode


def encode_query(watch: StoredWatch) -> bytes:
    """Return the encoded `WatchQuery`. Raises InvalidRequestError."""
    search = _decode_search(watch.search)
    if search.cursor is not None:
        raise InvalidRequestError("search.cursor belongs to one list of hits, so a watch cannot have it")
    identifiers = find_identifiers(search.query).hashes
    if not (identifiers or search.terms or search.names or search.identifiers):
        raise InvalidRequestError(
            "search needs terms, names, or an identifier such as an account number in its query: "
            "other words only rank documents, so every document would match"
        )
    selection = create_selection(search) or Selection()
    # Other readings give only the notices of a search.
    selection = replace(
        selection, group_by_case=False, possible_phrases=(), possible_clauses=(), possible_identifiers=()
    )
    return encode_message(WatchQuery(watch.number, selection, identifiers, watch.origin))
