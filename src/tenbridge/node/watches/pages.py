"""The pages of watches that members have sent. They stay in memory only, and only while they are polled."""

import asyncio
from dataclasses import dataclass

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.protocol.feature_levels import MessageDecoder, encode_message
from tenbridge.protocol.watches import WATCHES_PER_PAGE, QueryPages, WatchQuery
from tenbridge.terms.watch_pages import QueryPage

RETENTION_S = 120.0
# These count encoded pages. A decoded one takes about twice as much.
MAX_BYTES_PER_SITE = 128 * 1024 * 1024
MAX_TOTAL_BYTES = 1024 * 1024 * 1024
_PAGE_OVERHEAD_BYTES = 1_024

_split_page = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode
_decode_query = MessageDecoder(WatchQuery).decode


@dataclass(slots=True)
class CachedPage:
    page: QueryPage
    purposes: frozenset[str | None]
    size: int
    use_time: float

    def encode_page(self) -> bytes:
        return msgspec.msgpack.encode([msgspec.Raw(encode_message(each)) for each in self.page.queries])


def _decode_page(content: bytes) -> CachedPage:
    try:
        if len(parts := _split_page(content)) > WATCHES_PER_PAGE:
            raise ValueError(f"it has {len(parts)} watches, above the limit of {WATCHES_PER_PAGE}")
        page = QueryPage(list(map(_decode_query, parts)))
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"invalid page of watches: {error}") from error
    purposes = frozenset(each.origin.purpose for each in page.queries)
    return CachedPage(page, purposes, len(content) + _PAGE_OVERHEAD_BYTES, read_clock())


class PageCache:
    def __init__(self) -> None:
        # By calling site and digest, least recently used first.
        self._pages: dict[str, dict[bytes, CachedPage]] = {}
        self._sizes: dict[str, int] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None

    async def load_pages(self, site: str, request: QueryPages) -> tuple[dict[bytes, CachedPage], list[bytes]]:
        """Return the known pages of `request`, in its order, and the digests of the others."""
        pages, digests = self._pages.setdefault(site, {}), dict.fromkeys(request.digests)
        for digest in digests.keys() & pages.keys():
            pages[digest] = pages.pop(digest)
            pages[digest].use_time = read_clock()
        for digest, content in request.contents.items():
            if digest in digests and digest not in pages:
                page = await asyncio.to_thread(_decode_page, content)
                if digest not in pages:
                    self._add_page(site, digest, page, digests)
        found = {digest: pages[digest] for digest in digests if digest in pages}
        return found, [digest for digest in digests if digest not in found]

    def _add_page(self, site: str, digest: bytes, page: CachedPage, used_digests: dict[bytes, None]) -> None:
        """A member displaces only its own pages, so that it cannot delay another's watches."""
        pages = self._pages[site]
        other_size = sum(size for name, size in self._sizes.items() if name != site)
        max_size = min(MAX_BYTES_PER_SITE, MAX_TOTAL_BYTES - other_size)
        while self._sizes.get(site, 0) + page.size > max_size:
            if (oldest := next(iter(pages), digest)) in used_digests:
                raise OverloadedError(
                    f"the watches of site={site!r} exceed the {max_size} bytes that are free"
                )
            self._sizes[site] -= pages.pop(oldest).size
        pages[digest] = page
        self._sizes[site] = self._sizes.get(site, 0) + page.size
        self._schedule_expiry()

    def _schedule_expiry(self) -> None:
        if self._expiry_timer is None:
            self._expiry_timer = asyncio.get_running_loop().call_later(RETENTION_S / 2, self._expire_pages)

    def _expire_pages(self) -> None:
        self._expiry_timer, min_time = None, read_clock() - RETENTION_S
        for site, pages in self._pages.items():
            for digest in [digest for digest, page in pages.items() if page.use_time < min_time]:
                self._sizes[site] -= pages.pop(digest).size
        if any(self._pages.values()):
            self._schedule_expiry()
