"""Search cursors. A cursor names the hits that were listed, and the next page is the best of the others.

So no hit depends on an earlier page having found it, or on its score staying the same. Each site is sent only
its own hits, and never a score (journal/search-cursor.md).
"""

import binascii
import zlib
from collections.abc import Iterable
from operator import attrgetter

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenbridge._native import id_hashes
from tenbridge.errors import CursorExpiredError, InvalidRequestError, LimitExceededError
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.limits import MAX_CURSOR_BYTES
from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import decode_document
from tenbridge.protocol.search import ListedHits, QueryBatch, Selection
from tenbridge.storage.cases import Group, get_group
from tenbridge.terms.conditions import hash_text_case
from tenbridge.terms.listed_hits import pack_case_hashes

_NO_HITS = ListedHits()


class ListPosition(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """The progress of `hits` or `identifier_hits`.

    Few cursors are used, so the previous page's hits stay in `last_sites` and `last_hashes` until one is.
    Only gateways of release 0.2.0 set `last_score`.
    """

    listed: dict[str, ListedHits]
    last_score: float | None = None
    last_sites: list[str] | None = None
    last_hashes: list[bytes] | None = None


class Cursor(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """Only gateways of release 0.2.0 set `exhaustive_sites` and `scoring_digest`."""

    version: int
    request_digest: int
    positions: tuple[ListPosition, ListPosition]
    exhaustive_sites: list[str] = []
    scoring_digest: int = 0


_START = (ListPosition({}), ListPosition({}))
_get_site, _get_id = attrgetter("site"), attrgetter("id")
_encode_cursor = msgspec.msgpack.Encoder().encode
_decode_cursor = msgspec.msgpack.Decoder(Cursor).decode
_encode_json = msgspec.json.Encoder(order="deterministic").encode
_URL_SAFE, _STANDARD = bytes.maketrans(b"+/", b"-_"), bytes.maketrans(b"-_", b"+/")


class Page:
    """A search with a cursor, which has a batch of its own."""

    def __init__(self, request: SearchRequest, encoded_cursor: str) -> None:
        """Raises InvalidRequestError."""
        if len(encoded_cursor) > MAX_CURSOR_BYTES:
            raise LimitExceededError(
                f"cursor has listed too many hits to continue: it exceeds {MAX_CURSOR_BYTES} bytes. "
                "Divide the search with a filter, such as one on site"
            )
        try:
            content = binascii.a2b_base64(encoded_cursor.encode().translate(_STANDARD), strict_mode=True)
            self.cursor = _decode_cursor(content)
            for position in self.cursor.positions:
                hashes = zip(position.last_sites or (), position.last_hashes or (), strict=True)
                position.listed = _add_hashes(position.listed, hashes)
                position.last_sites = position.last_hashes = None
        except ValueError:
            raise InvalidRequestError("cursor is not the next_cursor of a search") from None
        if self.cursor.request_digest != _compute_request_digest(request):
            raise InvalidRequestError(
                "cursor belongs to another search: repeat its query, terms, exclude_terms, names, "
                "identifiers, filter and group_by"
            )

    def create_site_batches(self, batch: QueryBatch) -> dict[str, QueryBatch]:
        """Return the batch of each site that has listed hits. Raises CursorExpiredError."""
        if batch.version != self.cursor.version:
            raise CursorExpiredError(
                f"cursor belongs to model_version={self.cursor.version}, which is no longer active; "
                "start again without it"
            )
        hits, identifier_hits = (position.listed for position in self.cursor.positions)
        batches = {}
        for site in hits.keys() | identifier_hits.keys():
            selection = replace(
                batch.options.selection or Selection(),
                listed_hits=hits.get(site),
                listed_identifier_hits=identifier_hits.get(site),
            )
            batches[site] = replace(batch, options=replace(batch.options, selection=selection))
        return batches


def create_next_cursor(
    request: SearchRequest,
    page: Page | None,
    outcome: Outcome,
    hits: list[Hit],
    identifier_hits: list[Hit] | None,
) -> str | None:
    """Return None after the last page.

    A missing site gets one further page, so that a client's loop ends even if the site stays down.
    """
    hit_count = max(len(hits), len(identifier_hits or ()))
    if hit_count < request.k and not (hit_count and set(outcome.failures.values()) - {"refused"}):
        return None
    position, identifier_position = page.cursor.positions if page else _START
    if identifier_hits:
        identifier_position = _advance_position(identifier_position, identifier_hits, request, outcome)
    cursor = Cursor(
        outcome.record.active.version,
        _compute_request_digest(request),
        (_advance_position(position, hits, request, outcome) if hits else position, identifier_position),
    )
    return binascii.b2a_base64(_encode_cursor(cursor), newline=False).translate(_URL_SAFE).decode()


def _advance_position(
    position: ListPosition, hits: list[Hit], request: SearchRequest, outcome: Outcome
) -> ListPosition:
    if request.group_by is not None:
        return ListPosition(_add_groups(position.listed, hits, outcome))
    hashes = list(map(id_hashes.hash_id, map(_get_id, hits)))
    return ListPosition(position.listed, None, list(map(_get_site, hits)), hashes)


def _add_hashes(listed: dict[str, ListedHits], hashes: Iterable[tuple[str, bytes]]) -> dict[str, ListedHits]:
    hashes_by_site: dict[str, list[bytes]] = {}
    for site, id_hash in hashes:
        hashes_by_site.setdefault(site, []).append(id_hash)
    listed = listed.copy()
    for site, site_hashes in hashes_by_site.items():
        earlier = listed.get(site, _NO_HITS)
        listed[site] = ListedHits(b"".join([earlier.id_hashes, *site_hashes]), earlier.cases)
    return listed


def _add_groups(listed: dict[str, ListedHits], hits: list[Hit], outcome: Outcome) -> dict[str, ListedHits]:
    """A hit stands for its case and its record. A site that does not group lists chunks.

    Its own id is listed too, because the record can change its case, and the site whether it groups.
    """
    site_hits = dict(zip(outcome.covered_sites, outcome.site_hits, strict=True))
    cases: dict[str, list[Group]] = {}
    hashes = []
    for hit in hits:
        documents, is_ungrouped = site_hits[hit.site].documents, site_hits[hit.site].is_ungrouped
        if documents and (group := get_group(decode_document(documents[hit.id]))):
            cases.setdefault(hit.site, []).append(group)
        ids = {hit.id} if is_ungrouped else {hit.id, get_record_id(hit.id)}
        hashes += [(hit.site, id_hashes.hash_id(each)) for each in sorted(ids)]
    listed = _add_hashes(listed, hashes)
    for site, site_cases in cases.items():
        earlier = listed.get(site, _NO_HITS)
        listed[site] = ListedHits(earlier.id_hashes, (*earlier.cases, *_shorten_cases(site_cases, outcome)))
    return listed


def _shorten_cases(groups: list[Group], outcome: Outcome) -> list[tuple[str, bool]]:
    """A node of release 0.2.0 needs the case ids themselves."""
    if outcome.record.feature_level < 2:
        return [*groups]
    hashes = [None if is_own_case else hash_text_case(case_id) for case_id, is_own_case in groups]
    cases: list[tuple[str, bool]] = [
        group for group, each in zip(groups, hashes, strict=True) if each is None
    ]
    if len(cases) < len(groups):
        cases.append(pack_case_hashes(each for each in hashes if each is not None))
    return cases


def _compute_request_digest(request: SearchRequest) -> int:
    """It detects a mistake. A forged cursor can only hide hits from its sender."""
    conditions = request.terms, request.exclude_terms, request.names, request.identifiers, request.filter
    if request.group_by is None and not any(conditions):
        return zlib.crc32(request.query.encode())
    return zlib.crc32(_encode_json([request.query, request.group_by, *[each or None for each in conditions]]))
