"""The pages of watches that members have sent. They stay in memory only, and only while they are polled."""

import asyncio
import struct
from dataclasses import dataclass

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.protocol.watches import WATCHES_PER_PAGE, QueryPages, WatchQuery
from tenbridge.terms.watch_pages import QueryPage

RETENTION_S = 120.0
MAX_BYTES_PER_SITE = 128 * 1024 * 1024
_PAGE_OVERHEAD_BYTES = 1_024

_decode_queries = msgspec.msgpack.Decoder(list[WatchQuery]).decode


@dataclass(slots=True)
class CachedPage:
    content: bytes
    page: QueryPage
    purposes: frozenset[str | None]
    use_time: float = 0.0


def _decode_page(content: bytes) -> CachedPage:
    try:
        if len(queries := _decode_queries(content)) > WATCHES_PER_PAGE:
            raise ValueError(f"it has {len(queries)} watches, above the limit of {WATCHES_PER_PAGE}")
        return CachedPage(content, QueryPage(queries), frozenset(each.origin.purpose for each in queries))
    except (ValueError, struct.error) as error:
        raise InvalidRequestError(f"invalid page of watches: {error}") from error


class PageCache:
    def __init__(self) -> None:
        # By calling site and digest, least recently used first.
        self._pages: dict[str, dict[bytes, CachedPage]] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None

    async def load_pages(self, site: str, request: QueryPages) -> tuple[dict[bytes, CachedPage], list[bytes]]:
        """Return the known pages of `request`, in its order, and the digests of the others."""
        pages = self._pages.setdefault(site, {})
        for digest, content in request.contents.items():
            if digest not in pages and digest in request.digests:
                pages[digest] = await asyncio.to_thread(_decode_page, content)
                pages[digest].use_time = read_clock()
        found = {digest: pages.pop(digest) for digest in dict.fromkeys(request.digests) if digest in pages}
        for page in found.values():
            page.use_time = read_clock()
        pages.update(found)
        if request.contents:
            self._schedule_expiry()
            _evict_pages(pages, len(found))
        return found, [digest for digest in request.digests if digest not in found]

    def _schedule_expiry(self) -> None:
        if self._expiry_timer is None:
            self._expiry_timer = asyncio.get_running_loop().call_later(RETENTION_S / 2, self._expire_pages)

    def _expire_pages(self) -> None:
        self._expiry_timer, min_time = None, read_clock() - RETENTION_S
        for pages in self._pages.values():
            for digest in [digest for digest, page in pages.items() if page.use_time < min_time]:
                del pages[digest]
        if any(self._pages.values()):
            self._schedule_expiry()


def _evict_pages(pages: dict[bytes, CachedPage], used_count: int) -> None:
    """The last `used_count` pages are those of one request."""
    size = sum(len(page.content) + _PAGE_OVERHEAD_BYTES for page in pages.values())
    while size > MAX_BYTES_PER_SITE:
        size -= len(pages.pop(next(iter(pages))).content) + _PAGE_OVERHEAD_BYTES
    if len(pages) < used_count:
        raise OverloadedError(f"the caller's watches exceed the limit of {MAX_BYTES_PER_SITE} bytes")
