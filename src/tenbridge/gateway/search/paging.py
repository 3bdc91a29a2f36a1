"""Search cursors. A cursor names the hits that were listed, and the next page is the best of the others.

So no hit depends on an earlier page having found it, or on its score staying the same. Each site is sent only
its own hits, and never a score (journal/search-cursor.md).
"""

import binascii
import zlib
from collections.abc import Iterable
from itertools import compress
from operator import attrgetter

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenbridge._native import id_hashes
from tenbridge.errors import CursorExpiredError, InvalidRequestError, LimitExceededError
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.index.hits import DetailedHit
from tenbridge.limits import MAX_CURSOR_BYTES, MAX_K
from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import decode_document
from tenbridge.protocol.search import ListedHits, QueryBatch, Selection
from tenbridge.storage.cases import get_group

# Replicas on different CPUs may round a score differently.
SCORE_TOLERANCE = 1e-4
# After this many repetitions for documents that were written meanwhile, a page has fewer than k hits.
MAX_REFILL_COUNT = 3

_NO_HITS = ListedHits()


class ListPosition(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """The progress of `hits` or `identifier_hits`. `last_score` is that of the previous page's last hit.

    Few cursors are used, so that page's hits stay in `last_sites` and `last_hashes` until one is.
    """

    listed: dict[str, ListedHits]
    last_score: float | None = None
    last_sites: list[str] | None = None
    last_hashes: list[bytes] | None = None


class Cursor(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """`exhaustive_sites` left out no better hit than `last_score`, as scored under `scoring_digest`."""

    version: int
    request_digest: int
    positions: tuple[ListPosition, ListPosition]
    exhaustive_sites: list[str] = []
    scoring_digest: int = 0


_START = (ListPosition({}), ListPosition({}))
_get_site, _get_id, _is_exhaustive = map(attrgetter, ("site", "id", "is_exhaustive"))
_encode_cursor = msgspec.msgpack.Encoder().encode
_decode_cursor = msgspec.msgpack.Decoder(Cursor).decode
_encode_json = msgspec.json.Encoder(order="deterministic").encode
_URL_SAFE, _STANDARD = bytes.maketrans(b"+/", b"-_"), bytes.maketrans(b"-_", b"+/")


class Page:
    """A search with a cursor, which has a batch of its own. It asks the sites for `limit` hits."""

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
        self.limit = self._k = request.k
        self.has_skipped_hits = False
        # A case's new hit hides its older ones, so skipping it would lose the case.
        self._skips_new_hits = request.group_by is None
        self._refill_count = 0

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

    def skip_new_hits(self, outcome: Outcome) -> bool:
        """Drop the hits that were written behind the cursor. Return whether the rest suffice for a page.

        A site that was missing or searched approximately may have older hits there, so it keeps all.
        """
        if not self._skips_new_hits or self.cursor.scoring_digest != _compute_scoring_digest(
            outcome.batch, 0
        ):
            return True
        skipped_counts = [0]
        for position, rankings in zip(
            self.cursor.positions, (outcome.rankings, outcome.identifier_rankings), strict=True
        ):
            if rankings and position.last_score is not None:
                kept_hits = self._skip_hits(outcome, rankings[0], position, position.last_score)
                skipped_counts.append(len(rankings[0]) - len(kept_hits))
                rankings[0] = kept_hits
        self.has_skipped_hits = max(skipped_counts) > self.limit - self._k
        if not self.has_skipped_hits or self._refill_count == MAX_REFILL_COUNT:
            return True
        self.limit, self._refill_count = min(4 * self.limit, MAX_K), self._refill_count + 1
        return False

    def _skip_hits(
        self, outcome: Outcome, ranking: list[DetailedHit], position: ListPosition, last_score: float
    ) -> list[DetailedHit]:
        kept_hits, new_hashes = [], []
        for hit in ranking:
            site = outcome.covered_sites[hit[0]]
            if hit[2] > last_score + SCORE_TOLERANCE and site in self.cursor.exhaustive_sites:
                new_hashes.append((site, id_hashes.hash_id(hit[1])))
            else:
                kept_hits.append(hit)
        position.listed = _add_hashes(position.listed, new_hashes)
        return kept_hits


def create_next_cursor(
    request: SearchRequest,
    page: Page | None,
    outcome: Outcome,
    index: int,
    hits: list[Hit],
    identifier_hits: list[Hit] | None,
) -> str | None:
    """Return None after the last page.

    A missing site gets one further page, so that a client's loop ends even if the site stays down.
    """
    hit_count, failures = max(len(hits), len(identifier_hits or ())), outcome.failures
    is_full = hit_count == request.k or (page is not None and page.has_skipped_hits)
    if not is_full and not (hit_count and set(failures.values()) - {"refused"}):
        return None
    position, identifier_position = page.cursor.positions if page else _START
    if identifier_hits:
        identifier_position = _advance_position(identifier_position, identifier_hits, request, outcome)
    exhaustive_sites = list(compress(outcome.covered_sites, map(_is_exhaustive, outcome.site_hits)))
    cursor = Cursor(
        outcome.record.active.version,
        _compute_request_digest(request),
        (_advance_position(position, hits, request, outcome) if hits else position, identifier_position),
        [site for site in exhaustive_sites if site not in failures] if failures else exhaustive_sites,
        _compute_scoring_digest(outcome.batch, index) if exhaustive_sites else 0,
    )
    return binascii.b2a_base64(_encode_cursor(cursor), newline=False).translate(_URL_SAFE).decode()


def _advance_position(
    position: ListPosition, hits: list[Hit], request: SearchRequest, outcome: Outcome
) -> ListPosition:
    if request.group_by is not None:
        return ListPosition(_add_groups(position.listed, hits, outcome))
    hashes = list(map(id_hashes.hash_id, map(_get_id, hits)))
    return ListPosition(position.listed, hits[-1].score, list(map(_get_site, hits)), hashes)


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
    """A hit stands for its case, or else for its record. A site that does not group lists chunks."""
    site_hits = dict(zip(outcome.covered_sites, outcome.site_hits, strict=True))
    cases: dict[str, list[tuple[str, bool]]] = {}
    hashes = []
    for hit in hits:
        documents, is_ungrouped = site_hits[hit.site].documents, site_hits[hit.site].is_ungrouped
        if documents and (group := get_group(decode_document(documents[hit.id]))):
            cases.setdefault(hit.site, []).append(group)
        else:
            hashes.append((hit.site, id_hashes.hash_id(hit.id if is_ungrouped else get_record_id(hit.id))))
    listed = _add_hashes(listed, hashes)
    for site, site_cases in cases.items():
        earlier = listed.get(site, _NO_HITS)
        listed[site] = ListedHits(earlier.id_hashes, (*earlier.cases, *site_cases))
    return listed


def _compute_request_digest(request: SearchRequest) -> int:
    """It detects a mistake. A forged cursor can only hide hits from its sender."""
    conditions = request.terms, request.exclude_terms, request.names, request.identifiers, request.filter
    if request.group_by is None and not any(conditions):
        return zlib.crc32(request.query.encode())
    return zlib.crc32(_encode_json([request.query, request.group_by, *[each or None for each in conditions]]))


def _compute_scoring_digest(batch: QueryBatch, index: int) -> int:
    """Another gateway or batch may round the vector differently, and the default ranking may change."""
    size = len(batch.vectors) // len(batch.limits)
    return zlib.crc32(batch.vectors[index * size : (index + 1) * size], len(batch.scored_terms[:1]))
