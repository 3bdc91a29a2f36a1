"""Decodes the bodies of deletions and lookups in slices: one body may list millions of ids."""

import asyncio
import re
import reprlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.gateway.parsing import SLICE_BYTES, SLICE_LINES
from tenbridge.limits import MAX_CASE_IDS, MAX_ID_BYTES, MAX_LOOKUP_IDS
from tenbridge.protocol.api import DeletionRequest, IdListRequest
from tenbridge.protocol.document_limits import check_case_id, check_id, check_record_id
from tenbridge.web.json import decode_json

# These patterns only find where to cut. The JSON decoder validates every part.
_STRING = rb'"[^"\\]*+(?:\\.[^"\\]*+)*"'
_ARRAY_START = re.compile(rb'(?:[^"\[]*+(?P<name>%b))+\s*+:\s*+\[' % _STRING)
_LEADING_STRINGS = re.compile(rb'(?:\s*+(?:%b|-?\d++)\s*+,){1,%d}(?=\s*+["\d-])' % (_STRING, SLICE_LINES))


@dataclass
class IdList:
    """Iterates over ids that are still encoded as `slices` of the body, and then over `last_ids`."""

    name: str
    max_count: int | None
    slices: list[memoryview] = field(default_factory=list)
    last_ids: list[str] = field(default_factory=list)
    id_count: int = 0
    character_count: int = 0
    check_value: Callable[[str, str], None] = check_id

    def __iter__(self) -> Iterator[str]:
        for content in self.slices:
            yield from self._decode_slice(content)
        yield from self.last_ids

    def add_slice(self, content: memoryview) -> None:
        self._check_ids(self._decode_slice(content))
        self.slices.append(content)

    def add_last_ids(self, last_ids: Sequence[str | int] | None) -> "IdList":
        """Return the complete list. Without `last_ids`, the slices are of a value that was overridden."""
        if not last_ids:
            return IdList(self.name, self.max_count)
        self.last_ids = list(map(str, last_ids))
        self._check_ids(self.last_ids)
        return self

    def _decode_slice(self, content: memoryview) -> list[str]:
        request = decode_json(b'{"%b":[%b]}' % (self.name.encode(), bytes(content)), DeletionRequest)
        return list(map(str, getattr(request, self.name)))

    def _check_ids(self, ids: list[str]) -> None:
        for value in ids:
            if self.id_count == self.max_count:
                raise InvalidRequestError(f"{self.name} exceeds the limit of {self.max_count} values")
            self.character_count += len(value)
            if self.max_count is not None and self.character_count > self.max_count * MAX_ID_BYTES:
                raise LimitExceededError(
                    f"{self.name} exceeds the limit of {self.max_count * MAX_ID_BYTES} characters in all"
                )
            self.check_value(value, f"{self.name}[{self.id_count}]")
            self.id_count += 1


@dataclass
class Deletion:
    """A validated `DeletionRequest`."""

    ids: IdList
    case_ids: IdList
    except_ids: IdList
    dry_run: bool


async def parse_deletion(body: bytes) -> Deletion:
    ids = IdList("ids", None, check_value=check_record_id)
    case_ids = IdList("case_ids", MAX_CASE_IDS, check_value=check_case_id)
    except_ids = IdList("except_ids", None)
    remainder = await _split_body(body, ids, case_ids, except_ids)
    request = decode_json(remainder, DeletionRequest)
    if request.case_ids is None and (request.ids is None or request.except_ids):
        raise InvalidRequestError("expected ids or case_ids; except_ids needs case_ids")
    if request.dry_run and request.ids:
        raise InvalidRequestError("dry_run=true counts the documents of case_ids, and accepts no ids")
    return Deletion(
        ids.add_last_ids(request.ids),
        case_ids.add_last_ids(request.case_ids),
        except_ids.add_last_ids(request.except_ids),
        request.dry_run,
    )


async def parse_id_list(body: bytes) -> list[str]:
    ids = IdList("ids", MAX_LOOKUP_IDS)
    remainder = await _split_body(body, ids)
    return list(ids.add_last_ids(decode_json(remainder, IdListRequest).ids))


async def _split_body(body: bytes, *id_lists: IdList) -> bytes:
    """Move all strings but the last from each array to the list of that name. Return the remaining JSON."""
    remainder, position = b"", 0
    lists = {each.name: each for each in id_lists}
    unread_names = set(lists)
    while match := _ARRAY_START.match(body, position, position + SLICE_BYTES - len(remainder)):
        if (name := decode_json(match["name"], str)) not in unread_names:
            raise InvalidRequestError(
                f"unexpected array in field={reprlib.repr(name)}; expected {', '.join(lists)} once at most"
            )
        unread_names.remove(name)
        remainder += match[0]
        while match:
            await asyncio.sleep(0)
            position = match.end()
            if match := _LEADING_STRINGS.match(body, position, position + SLICE_BYTES):
                lists[name].add_slice(memoryview(body)[position : match.end() - 1])
    if (size := len(remainder) + len(body) - position) > SLICE_BYTES:
        raise LimitExceededError(
            f"the body has {size} bytes besides its ids, above the limit of {SLICE_BYTES} bytes; "
            f"expected strings of up to {MAX_ID_BYTES} bytes at offset={position}"
        )
    return remainder + body[position:]
