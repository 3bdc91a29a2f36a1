"""Verifies and queries the files of an audit log. Every function blocks."""

import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from tenbridge.audit.chain import (
    GENESIS_DIGEST,
    Block,
    BlockSelector,
    TruncatedBlockError,
    list_files,
    list_missing_files,
    read_listed_blocks,
)
from tenbridge.errors import CorruptionError, NotFoundError
from tenbridge.protocol.admin_api import AuditQuery, AuditRecord
from tenbridge.protocol.audit import AuditChunk, Event, ServedBatch, decode_origins

# These bound the time that one page takes from a process that also serves searches.
MAX_SCANNED_BYTES = 64 * 1024 * 1024
MAX_DECODED_BYTES = 1024 * 1024
# A stalled disk makes blocks of up to 64 MiB. Beyond either of these, a page ends inside its block.
MAX_BLOCK_PART_BYTES = 4 * 1024 * 1024
MAX_PAGE_RECORDS = 20_000
# What reading only a block's header counts toward `MAX_SCANNED_BYTES`.
SKIPPED_BLOCK_BYTES = 4_096
# A record is at most this much older than the first one of its block, as when a child process was paused.
MAX_RECORD_DISORDER_S = 3_600.0
MAX_CACHED_PAGE_STARTS = 256
# Bounds a report, in which every damaged file is still named.
MAX_ERRORS_PER_FILE = 3

_decode_payload = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode
_decode_record = msgspec.msgpack.Decoder(Event | ServedBatch).decode


class ChainSummary(msgspec.Struct, kw_only=True):
    """`first_block` is above 0 when older files were removed. `head` is the last block's digest."""

    first_block: int = 0
    block_count: int = 0
    record_count: int = 0
    dropped_record_count: int = 0
    unclean_stop_count: int = 0
    head: str = GENESIS_DIGEST.hex()


class PageStarts:
    """Caches the block that follows each recent page, so that the next page does not reread its file."""

    def __init__(self) -> None:
        self._blocks: deque[Block] = deque(maxlen=MAX_CACHED_PAGE_STARTS)

    def add_block(self, block: Block) -> None:
        self._blocks.appendleft(replace(block, payload=b""))

    def find_block(self, sequence: int) -> Block | None:
        return next((block for block in self._blocks if block.sequence == sequence), None)


class _ProblemReport:
    """Names every missing or damaged file of `directory`, so that none hides another."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.details: dict[Path, list[str]] = {}

    def add_problem(self, path: Path, detail: str) -> None:
        if len(details := self.details.setdefault(path, [])) < MAX_ERRORS_PER_FILE:
            details.append(detail)

    def format_problems(self) -> str | None:
        missing_paths = list_missing_files(self._directory)
        problems = [f"{path} is missing, although it had durable blocks" for path in missing_paths]
        problems += (detail for details in self.details.values() for detail in details)
        return "; ".join(problems) or None


def iterate_chain(
    directory: Path,
    first_sequence: int = 0,
    is_selected: BlockSelector | None = None,
    first_block: Block | None = None,
) -> Iterator[tuple[Path, Block | CorruptionError]]:
    """Yield the blocks from the file of `first_sequence` on, and an error for each wrong digest or link.

    Each comes with its file. The last file may end in a partial block.
    """
    paths = list_files(directory)
    previous: Block | None = None
    for path, next_path in zip(paths, [*paths[1:], None], strict=False):
        end_sequence = math.inf if next_path is None else int(next_path.stem)
        if end_sequence <= first_sequence:
            continue
        for block in read_listed_blocks(path, is_selected, first_block):
            if isinstance(block, CorruptionError):
                is_partial = isinstance(block, TruncatedBlockError) and not block.fields["is_zero_filled"]
                if next_path is not None or not is_partial:
                    yield path, block
                continue
            if block.sequence >= end_sequence:
                yield path, CorruptionError(f"{path}: block={block.sequence} overlaps the next file")
                break
            if not block.offset and block.sequence != int(path.stem):
                yield path, CorruptionError(f"{path} starts with block={block.sequence}")
            if previous is not None and (
                block.sequence != previous.sequence + 1 or block.previous_digest != previous.digest
            ):
                detail = f"{path}: block={block.sequence} does not continue block={previous.sequence}"
                yield path, CorruptionError(detail)
            previous = block
            yield path, block


def verify_chain(directory: Path, on_head: Callable[[str], object] = lambda _: None) -> ChainSummary:
    """`on_head` gets every head that the log has had. An absent one exposes truncation and rewriting."""
    if not (list_files(directory) or list_missing_files(directory)):
        raise NotFoundError(f"directory={directory} holds no audit file")
    summary = ChainSummary()
    problems = _ProblemReport(directory)
    is_running = False
    for path, block in iterate_chain(directory):
        if isinstance(block, CorruptionError):
            problems.add_problem(path, block.detail)
            continue
        if not summary.block_count:
            summary.first_block = block.sequence
        summary.block_count += 1
        summary.head = block.digest.hex()
        on_head(block.previous_digest.hex())
        on_head(summary.head)
        try:
            for record, _ in _decode_block(block):
                summary.record_count += 1
                if isinstance(record, Event) and record.kind in ("start", "stop"):
                    summary.unclean_stop_count += is_running and record.kind == "start"
                    is_running = record.kind == "start"
                elif isinstance(record, Event) and record.kind == "child_crash":
                    summary.unclean_stop_count += 1
                elif isinstance(record, Event) and record.kind == "records_dropped":
                    summary.dropped_record_count += record.fields["record_count"]
        except CorruptionError as error:
            problems.add_problem(path, error.detail)
    if problem := problems.format_problems():
        raise CorruptionError(problem)
    return summary


def read_chunk(
    directory: Path,
    process: str,
    query: AuditQuery,
    first_sequence: int,
    end_sequence: int | None = None,
    page_starts: PageStarts | None = None,
    first_offset: int | None = None,
) -> AuditChunk:
    """Return one page of the matching records from block `first_sequence` to before `end_sequence`.

    `first_offset` is the previous page's `next_offset`. With None, a page holds only whole blocks.
    """
    records: list[AuditRecord] = []
    problems = _ProblemReport(directory)
    scanned_bytes = decoded_bytes = 0
    next_sequence = first_sequence
    request_id = query.request_id
    patterns = (request_id.encode(), bytes.fromhex(request_id)) if request_id else (b"",)
    min_time = query.since.timestamp() if query.since else -math.inf
    max_time = query.until.timestamp() + MAX_RECORD_DISORDER_S if query.until else math.inf

    def is_selected(sequence: int, *times: float) -> bool:
        # A clock can be set back, so one block's times say nothing about the next block.
        return sequence >= first_sequence and not (max(times) < min_time or min(times) > max_time)

    page_starts = page_starts or PageStarts()
    first_block = page_starts.find_block(first_sequence)
    for path, block in iterate_chain(directory, first_sequence, is_selected, first_block):
        if isinstance(block, CorruptionError):
            problems.add_problem(path, block.detail)
            continue
        if block.sequence < first_sequence:
            continue
        if end_sequence is not None and block.sequence >= end_sequence:
            break
        if (
            len(records) >= query.limit
            or scanned_bytes > MAX_SCANNED_BYTES
            or decoded_bytes > MAX_DECODED_BYTES
        ):
            page_starts.add_block(block)
            return AuditChunk(records, block.sequence, end_sequence, problems.format_problems())
        next_sequence = block.sequence + 1
        scanned_bytes += len(block.payload) or SKIPPED_BLOCK_BYTES
        if block.payload and any(pattern in block.payload for pattern in patterns):
            decoded_bytes += len(block.payload)
            start, part_bytes = (first_offset or 0) if block.sequence == first_sequence else 0, 0
            for offset, (stored_record, byte_count) in enumerate(_decode_block(block, start), start):
                is_full = part_bytes > MAX_BLOCK_PART_BYTES or len(records) >= MAX_PAGE_RECORDS
                if is_full and first_offset is not None:
                    page_starts.add_block(block)
                    problem = problems.format_problems()
                    return AuditChunk(records, block.sequence, end_sequence, problem, offset)
                part_bytes += byte_count
                expanded_records = _expand_record(stored_record, block.sequence, process)
                records += (record for record in expanded_records if _is_match(record, query))
    if not problems.details and end_sequence is not None and next_sequence < end_sequence:
        problems.add_problem(
            directory, f"{directory}: the written blocks {next_sequence} to {end_sequence - 1} are missing"
        )
    return AuditChunk(records, None, end_sequence, problems.format_problems())


def _decode_block(block: Block, start: int = 0) -> Iterator[tuple[Event | ServedBatch, int]]:
    """Yield the records from index `start` on, each with its size."""
    try:
        # One call for the whole block would hold the GIL, and so the event loop, for milliseconds.
        for content in _decode_payload(block.payload)[start:]:
            yield _decode_record(content), len(content)
    except (ValueError, RecursionError) as error:
        raise CorruptionError(f"block={block.sequence} holds a malformed record: {error}") from error


def _expand_record(record: Event | ServedBatch, sequence: int, process: str) -> Iterator[AuditRecord]:
    for event in [record] if isinstance(record, Event) else _expand_batch(record):
        yield AuditRecord(
            time=datetime.fromtimestamp(event.time, UTC),
            process=process,
            block=sequence,
            kind=event.kind,
            request_id=event.request_id,
            user=event.user,
            role=event.role,
            fields=event.fields,
        )


def _expand_batch(batch: ServedBatch) -> list[Event]:
    """Return one event per query. A caller that misstates its origins cannot hide how many it sent."""
    origins, events = decode_origins(batch.origins, batch.query_count), []
    id_lists = [msgspec.msgpack.decode(each) for each in (batch.hit_ids, batch.identifier_hit_ids) if each]
    for index in range(batch.query_count):
        fields: dict[str, object] = {
            "site": batch.site,
            "gateway": batch.gateway,
            "admitted": batch.is_admitted,
        }
        request_id = user = None
        if origins:
            origin = origins[index]
            request_id, user, fields["purpose"] = (
                origin.request_id.hex(),
                origin.pseudonym.hex(),
                origin.purpose,
            )
        if hit_ids := [each for ids in id_lists for each in ids[index]]:
            fields["hit_ids"] = list(dict.fromkeys(hit_ids))
        events.append(Event(batch.time, "foreign_search", request_id, user, None, fields))
    return events


def _is_match(record: AuditRecord, query: AuditQuery) -> bool:
    return (
        query.request_id in (None, record.request_id)
        and query.kind in (None, record.kind)
        and query.user in (None, record.user)
        and (query.since is None or record.time >= query.since)
        and (query.until is None or record.time < query.until)
    )
