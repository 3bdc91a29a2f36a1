"""Splits an iterable of any length into NDJSON request bodies, holding one body at a time."""

import codecs
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, fields, is_dataclass
from typing import Any

import msgspec

from tenbridge.client.pacing import BatchPacer, estimate_cost
from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.protocol.api import BulkResponse, LineError

DEFAULT_BATCH_SIZE = 10_000
# A small body makes a retry cheap and keeps the gateway's memory use low.
_TARGET_BODY_BYTES = 4 * 1024 * 1024


@dataclass
class Batch:
    """An item that cannot be sent becomes a blank line and an error, so later lines keep their numbers."""

    offset: int
    cost: int = 0
    lines: list[bytes] = field(default_factory=list)
    errors: list[LineError] = field(default_factory=list)

    def encode_body(self) -> bytes:
        return b"\n".join(self.lines)

    def reduce_size(self) -> "list[Batch]":
        """Return both halves of a batch that a proxy has refused, or the rejection of its only line."""
        if len(self.lines) == 1:
            detail = (
                f"a proxy refuses the line's {len(self.lines[0])} bytes with status=413; raise its body limit"
            )
            return [Batch(self.offset, 0, [b""], [LineError(1, None, LimitExceededError.code, detail)])]
        middle = len(self.lines) // 2
        return [self._slice_lines(0, middle), self._slice_lines(middle, len(self.lines))]

    def _slice_lines(self, start: int, stop: int) -> "Batch":
        lines, errors = self.lines[start:stop], [each for each in self.errors if start < each.line <= stop]
        errors = [msgspec.structs.replace(each, line=each.line - start) for each in errors]
        return Batch(self.offset + start, sum(map(estimate_cost, lines)), lines, errors)

    def matches_response(self, response: BulkResponse) -> bool:
        """The gateway saves or rejects every line that is not blank, after a byte order mark."""
        lines = [self.lines[0].removeprefix(codecs.BOM_UTF8), *self.lines[1:]]
        line_count = sum(bool(line.strip()) for line in lines)
        return response.acknowledged + len(response.errors) == line_count

    def merge_response(self, response: BulkResponse) -> BulkResponse:
        """Add the local errors, and number all errors by position in the whole input."""
        errors = sorted([*self.errors, *response.errors], key=lambda error: error.line)
        return BulkResponse(
            response.acknowledged,
            [msgspec.structs.replace(error, line=self.offset + error.line) for error in errors],
        )


def encode_json(value: object) -> bytes:
    try:
        _reject_binary_values(value)
        return msgspec.json.encode(value, enc_hook=_convert_value)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the value cannot be encoded as JSON: {error}") from error


def check_bulk_arguments(items: Iterable[object], batch_size: int) -> None:
    """Iterating over one string or one mapping would silently treat its characters or keys as items."""
    if isinstance(items, str | bytes | Mapping):
        raise InvalidRequestError(f"expected an iterable of items, got one {type(items).__name__}")
    if batch_size < 1:
        raise InvalidRequestError(f"batch_size={batch_size} must be at least 1")


def split_batches(
    items: Iterable[object],
    batch_size: int,
    pacer: BatchPacer | None = None,
    get_max_bytes: Callable[[], int] = lambda: MAX_BODY_BYTES,
) -> Iterator[Batch]:
    check_bulk_arguments(items, batch_size)
    batch, body_size, max_bytes = Batch(offset=0), 0, min(_TARGET_BODY_BYTES, get_max_bytes())
    for item in items:
        line, refusal = b"", None
        try:
            line = _encode_line(item)
        except InvalidRequestError as error:
            refusal = error
        if batch.lines and (
            len(batch.lines) == batch_size
            or body_size + len(line) > max_bytes
            or (pacer is not None and batch.cost >= pacer.cost_limit)
        ):
            yield batch
            batch, body_size = Batch(offset=batch.offset + len(batch.lines)), 0
            max_bytes = min(max_bytes, get_max_bytes())
        batch.lines.append(line)
        batch.cost += estimate_cost(line)
        body_size += len(line) + 1
        if refusal is not None:
            batch.errors.append(LineError(len(batch.lines), None, refusal.code, refusal.detail))
    if batch.lines:
        yield batch


def _encode_line(item: object) -> bytes:
    line = item.rstrip(b"\r\n") if isinstance(item, bytes) else encode_json(item)
    if len(line) > MAX_BODY_BYTES:
        raise LimitExceededError(f"the line exceeds the request body limit of {MAX_BODY_BYTES} bytes")
    if b"\n" in line:
        raise InvalidRequestError("an item of type bytes must be one line of JSON")
    return line


def _convert_value(value: object) -> Any:
    """Data frames yield NumPy scalars and arrays, which are recognised without importing NumPy."""
    dtype = getattr(value, "dtype", None)
    if getattr(dtype, "kind", None) in ("m", "M") or getattr(dtype, "names", None):
        converted_value = _convert_times(value)
    elif hasattr(value, "tolist"):
        converted_value = value.tolist()
    elif isinstance(value, Mapping):
        converted_value = dict(value)
    else:
        raise TypeError(f"type={type(value).__name__} is not supported")
    _reject_binary_values(converted_value)
    return converted_value


def _convert_times(value: Any) -> Any:
    """`tolist` gives an integer for a time that `datetime` cannot hold, such as one in nanoseconds.

    The encoder converts the elements of an array or record in turn.
    """
    if value.ndim:
        return list(value)
    if value.dtype.names:
        return [value[name] for name in value.dtype.names]
    if value.dtype.name == "timedelta64":
        # Without a unit, the value is a plain integer.
        return value.tolist()
    for candidate in (value, value.astype(f"{value.dtype.kind}8[us]")):
        if (item := candidate.tolist()) is None or (not isinstance(item, int) and candidate == value):
            return item
    raise ValueError(f"value={value!r} exceeds the range or precision of datetime; convert it to str")


def _reject_binary_values(value: object) -> None:
    """The encoder would send them as Base64, which is another id or text. It would send infinity as null."""
    if isinstance(value, float) and math.isinf(value):
        raise ValueError(f"value={value} is not a finite number")
    if isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"type={type(value).__name__} is not supported; decode it to str")
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    elif is_dataclass(value):
        value = [getattr(value, each.name, None) for each in fields(value)]
    elif isinstance(value, dict):
        value = [*value, *value.values()]
    if isinstance(value, list | tuple | set | frozenset):
        for item in value:
            if type(item) is not str:
                _reject_binary_values(item)
