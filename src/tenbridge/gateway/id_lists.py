"""Decodes the bodies of deletions and lookups in slices: one body may list millions of ids."""

import asyncio
import re
from collections.abc import Iterator
from dataclasses import dataclass

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.gateway.parsing import SLICE_BYTES, SLICE_LINES
from tenbridge.limits import MAX_CASE_IDS, MAX_ID_BYTES, MAX_LOOKUP_IDS
from tenbridge.protocol.api import DeletionRequest, IdListRequest
from tenbridge.protocol.document_limits import check_id
from tenbridge.web.json import decode_json

# These patterns only find where to cut. The JSON decoder validates every part.
_STRING = rb'"[^"\\]*+(?:\\.[^"\\]*+)*"'
_ARRAY_START = re.compile(rb'(?:[^"\[]*+(?P<name>%b))+\s*+:\s*+\[' % _STRING)
_LEADING_STRINGS = re.compile(rb'(?:\s*+%b\s*+,){1,%d}(?=\s*+")' % (_STRING, SLICE_LINES))


@dataclass
class IdList:
    """Iterates over ids that are still encoded as `slices` of the body, and then over `last_ids`."""

    slices: list[memoryview]
    last_ids: list[str]
    id_count: int = 0

    def __iter__(self) -> Iterator[str]:
        for content in self.slices:
            yield from decode_json(b"[%b]" % bytes(content), list[str])
        yield from self.last_ids


@dataclass
class Deletion:
    """A validated `DeletionRequest`."""

    ids: IdList
    case_ids: IdList
    except_ids: IdList
    dry_run: bool


async def parse_deletion(body: bytes) -> Deletion:
    remainder, slices = await _split_body(body)
    request = decode_json(remainder, DeletionRequest)
    if request.case_ids is None and (request.ids is None or request.except_ids):
        raise InvalidRequestError("expected ids or case_ids; except_ids needs case_ids")
    if request.dry_run and request.ids:
        raise InvalidRequestError("dry_run=true counts the documents of case_ids, and accepts no ids")
    return Deletion(
        await _check_ids("ids", request.ids, slices),
        await _check_ids("case_ids", request.case_ids, slices, MAX_CASE_IDS),
        await _check_ids("except_ids", request.except_ids, slices),
        request.dry_run,
    )


async def parse_id_list(body: bytes) -> list[str]:
    remainder, slices = await _split_body(body)
    return list(await _check_ids("ids", decode_json(remainder, IdListRequest).ids, slices, MAX_LOOKUP_IDS))


async def _split_body(body: bytes) -> tuple[bytes, dict[str, list[memoryview]]]:
    """Cut all strings but the last out of each array. Return the remaining JSON, and the slices by field."""
    remainder, position = b"", 0
    slices: dict[str, list[memoryview]] = {}
    while match := _ARRAY_START.match(body, position, position + SLICE_BYTES - len(remainder)):
        name = decode_json(match["name"], str)
        slices[name] = []
        remainder += match[0]
        while match:
            await asyncio.sleep(0)
            position = match.end()
            if match := _LEADING_STRINGS.match(body, position, position + SLICE_BYTES):
                slices[name].append(memoryview(body)[position : match.end() - 1])
    if (size := len(remainder) + len(body) - position) > SLICE_BYTES:
        raise LimitExceededError(
            f"the body has {size} bytes besides its ids, above the limit of {SLICE_BYTES} bytes; "
            f"expected strings of up to {MAX_ID_BYTES} bytes at offset={position}"
        )
    return remainder + body[position:], slices


async def _check_ids(
    name: str, last_ids: list[str] | None, slices: dict[str, list[memoryview]], max_count: int | None = None
) -> IdList:
    ids = IdList(slices[name], last_ids) if last_ids else IdList([], [])
    for value in ids:
        if ids.id_count == max_count:
            raise InvalidRequestError(f"{name} exceeds the limit of {max_count} values")
        check_id(value, f"{name}[{ids.id_count}]")
        ids.id_count += 1
        if ids.id_count % SLICE_LINES == 0:
            await asyncio.sleep(0)
    return ids
