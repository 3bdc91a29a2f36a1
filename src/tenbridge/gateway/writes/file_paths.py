"""Finds the deletion of a loaded file's path, which would succeed like that of any unknown id."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from itertools import islice

from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.protocol.documents import READ_DOCUMENTS, LookupRequest, compute_shard
from tenbridge.protocol.load_lookups import FILE_SUFFIXES, LIST_FILE_DOCUMENTS, FileDocument, FileListRequest
from tenbridge.transport.network import SiteClient

LOOKUP_TIMEOUT_S = 10.0


async def find_omitted_file(site: SiteClient, ids: Iterable[str]) -> tuple[str, str] | None:
    """Return the id and the path of a file whose path is an absent one of `ids`, and whose id is not in them.

    `ids` must be iterable twice. Only an absent id with the suffix of a text file needs every shard.
    """
    remaining_ids = iter(ids)
    files: dict[str, str] = {}
    while batch := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
        paths_by_shard = defaultdict(list)
        for path in {each for each in batch if each.lower().endswith(FILE_SUFFIXES)}:
            paths_by_shard[compute_shard(path, site.entry.shard_count)].append(path)
        results = await asyncio.gather(*(_list_absent_ids(site, *each) for each in paths_by_shard.items()))
        if paths := [path for each in results for path in each]:
            calls = (_list_files(site, shard, paths) for shard in range(site.entry.shard_count))
            files |= {file.id: file.path for each in await asyncio.gather(*calls) for file in each}
        await asyncio.sleep(0)
    remaining_ids = iter(ids)
    while files and (batch := list(islice(remaining_ids, MAX_LOOKUP_IDS))):
        for each in batch:
            files.pop(each, None)
        await asyncio.sleep(0)
    return next(iter(files.items()), None)


async def _list_absent_ids(site: SiteClient, shard: int, ids: list[str]) -> set[str]:
    absent_ids = set(ids)
    while ids:
        reply = await site.call_leader(shard, READ_DOCUMENTS, LookupRequest(shard, ids), LOOKUP_TIMEOUT_S)
        absent_ids.difference_update(each.id for each in reply.documents)
        ids = reply.unread_ids
    return absent_ids


async def _list_files(site: SiteClient, shard: int, paths: list[str]) -> list[FileDocument]:
    files: list[FileDocument] = []
    row: int | None = 0
    while row is not None:
        request = FileListRequest(shard, paths, row)
        reply = await site.call_leader(shard, LIST_FILE_DOCUMENTS, request, LOOKUP_TIMEOUT_S)
        files, row = files + reply.documents, reply.next_row
    return files
