"""Reads the input once before it is saved, so that no earlier version of a private row is shared."""

import gzip
import hashlib
import pickle
from collections.abc import Iterable, Iterator
from contextlib import suppress
from tempfile import TemporaryFile

from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.file_order import is_order_certain
from tenbridge.loading.flag_columns import find_misplaced_flag, list_named_columns
from tenbridge.loading.identifiers import (
    get_case_value,
    normalize_case_id,
    normalize_row_id,
    read_case_id,
    read_row_id,
    respell_case_id,
)
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import FlagOverride, Row, UnreadableRow
from tenbridge.loading.values import may_be_true


def hide_superseded_rows(
    rows: Iterable[Row | UnreadableRow], options: LoadOptions, inventory: Inventory
) -> Iterator[Row | UnreadableRow]:
    """Yield `rows`, with a `flag_override` for each that a later row with its id may make private.

    The first reading also records the cases, and those whose stored rows may have other ids in the input.
    Rows with one id get a `defect` if an uncertain order of their files would decide between them.
    A row is rejected if it would be shared although a rejected line may be its private version.
    An iterator cannot be read twice, so it is copied to a temporary file.
    """
    # By id, the index of the last row that may be truncated. A file has at most one.
    truncated_indexes: dict[str | None, int] = {}
    named_columns = list_named_columns(options)
    with TemporaryFile() as file:
        is_copied, row_count, read_error = isinstance(rows, Iterator), 0, None
        with gzip.open(file, "wb", compresslevel=1) as copy:
            try:
                for row in rows:
                    if is_copied:
                        copy.write(_serialize_row(row))
                    has_flag = isinstance(row, Row) and may_be_true(row.values.get(options.private_name))
                    if has_flag and (row_id := _find_row_id(row, options)):
                        inventory.add_private_row(row_id, row_count)
                    if isinstance(row, Row):
                        _record_case(row, options, inventory)
                        _record_version(row, options, inventory)
                        if row.may_be_truncated and (row_id := _find_row_id(row, options)):
                            truncated_indexes[row_id] = row_count
                    else:
                        for private_id in row.private_ids:
                            inventory.add_private_row(normalize_row_id(private_id), row_count)
                    for each in _list_uncertain_ids(row, options, named_columns):
                        inventory.add_uncertain_row(each, row_count, f"{row.file}:{row.line}")
                    row_count += 1
            except InvalidRequestError as error:
                read_error = error
        _record_order_conflicts(inventory)
        file.seek(0)
        with gzip.open(file) as copy:
            for index, row in enumerate((pickle.load(copy) for _ in range(row_count)) if is_copied else rows):
                if isinstance(row, UnreadableRow):
                    yield row
                    continue
                needs_id = inventory.has_private_rows or inventory.has_uncertain_rows or truncated_indexes
                row_id = _find_row_id(row, options) if needs_id else None
                flag_conflict = _check_flag_conflict(row, row_id, options, inventory)
                if defect := _find_order_conflict(row, options, inventory):
                    yield replace(row, defect=defect)
                elif row_id and inventory.has_later_private_row(row_id, index):
                    yield replace(row, flag_override=FlagOverride.PRIVATE)
                elif flag_conflict:
                    yield replace(row, flag_override=FlagOverride.PRIVATE, flag_conflict=flag_conflict)
                elif index < truncated_indexes.get(row_id, 0):
                    yield replace(row, flag_override=FlagOverride.ASSUME_PRIVATE)
                elif row_id and (defect := _find_uncertain_version(row, row_id, index, options, inventory)):
                    yield replace(row, flag_conflict=defect, flag_override=FlagOverride.REJECT)
                elif read_error:
                    yield replace(row, flag_override=FlagOverride.KEEP_PRIVATE)
                else:
                    yield row
    if read_error:
        raise read_error


def _list_uncertain_ids(row: Row | UnreadableRow, options: LoadOptions, named_columns: set[str]) -> set[str]:
    """Return the ids of which a row that will be rejected may be a private version."""
    row_ids = row.uncertain_ids if isinstance(row, UnreadableRow) else ()
    if isinstance(row, Row) and _has_unknown_flag(row, options, named_columns):
        row_ids += (_find_row_id(row, options) or "",)
    return {_normalize_spelling(each) for each in row_ids if each}


def _normalize_spelling(row_id: str) -> str:
    """A JSON number gives the id `7` where a CSV cell has the text `7.0`."""
    return normalize_case_id(normalize_row_id(row_id))


def _has_unknown_flag(row: Row, options: LoadOptions, named_columns: set[str]) -> bool:
    name = options.private_name
    if options.private_column and name not in row.values:
        return True
    try:
        return row.values.get(name) in (None, "") and bool(
            find_misplaced_flag(row.values, name, named_columns)
        )
    except RecursionError:
        return True


def _find_uncertain_version(
    row: Row, row_id: str, index: int, options: LoadOptions, inventory: Inventory
) -> str | None:
    """Return why `row` must not be shared. Without a flag, it would keep that of an earlier line too."""
    flag = row.values.get(options.private_name)
    if not inventory.has_uncertain_rows or may_be_true(flag):
        return None
    location = inventory.find_uncertain_row(_normalize_spelling(row_id), 0 if flag in (None, "") else index)
    return (
        location and f"the rejected line {location} may be a private version of id={row_id!r}; fix that line"
    )


def _check_flag_conflict(
    row: Row, row_id: str | None, options: LoadOptions, inventory: Inventory
) -> str | None:
    """Record the flag. Return a defect if it shares a row that another file of the directory makes private.

    No name proves which file is newer: `01-04-2024` sorts before `15-03-2024`, and `feb` before `jan`.
    """
    if not row_id or row.directory_index is None:
        return None
    if may_be_true(row.values.get(options.private_name)):
        parsed_id = read_row_id(row, options.id_name) or row_id
        written_id = row.padded_id or str(row.values[options.id_name])
        inventory.add_private_file(row_id, row.directory_index, row.file, parsed_id, written_id)
    elif row.values.get(options.private_name) not in (None, ""):
        inventory.remove_private_file(row_id, row.directory_index, row.file)
        if file := inventory.find_private_file(row_id, row.directory_index):
            return (
                f"this row does not share id={row_id!r}: it is private in {file}, and names do not prove "
                "which row is newer; load the newest file alone, or list the files from oldest to newest"
            )
    return None


def _serialize_row(row: Row | UnreadableRow) -> bytes:
    try:
        return pickle.dumps(row)
    except RecursionError:
        return pickle.dumps(UnreadableRow(row.file, row.line, "the row is nested too deeply"))


def _record_version(row: Row, options: LoadOptions, inventory: Inventory) -> None:
    if row.unordered_directory is not None and (row_id := _find_row_id(row, options)):
        digest = b""
        with suppress(RecursionError):
            digest = hashlib.sha256(ascii(sorted(row.values.items())).encode()).digest()
        inventory.add_row_version(row_id, row.unordered_directory, row.file, digest)


def _record_order_conflicts(inventory: Inventory) -> None:
    for row_id, directory, digests in inventory.list_row_versions():
        last_file, last_digest = digests.popitem()
        for file, digest in digests.items():
            if digest != last_digest and not is_order_certain(file, last_file):
                detail = (
                    f"id={row_id!r} differs between {file} and {last_file}, whose names do not tell which is "
                    "newer; list the files from the oldest to the newest"
                )
                inventory.add_unordered_row(row_id, directory, detail)
                break


def _find_order_conflict(row: Row, options: LoadOptions, inventory: Inventory) -> str | None:
    if row.unordered_directory is not None and (row_id := _find_row_id(row, options)):
        return inventory.find_order_conflict(row_id, row.unordered_directory)
    return None


def _record_case(row: Row, options: LoadOptions, inventory: Inventory) -> None:
    is_derived = options.replace_cases or row.is_text_file or options.id_name not in row.values
    if not (is_derived or options.chunk_size):
        return
    with suppress(ValueError):
        if not (case_id := read_case_id(row, options.case_name, options.decimal_separator)):
            return
        if options.chunk_size or options.replace_cases:
            inventory.add_input_case(case_id)
        if is_derived:
            for each in {case_id, str(get_case_value(row, options.case_name)), respell_case_id(case_id)}:
                inventory.add_derived_case(each)


def _find_row_id(row: Row | UnreadableRow, options: LoadOptions) -> str | None:
    """Text files with one id are no versions of each other. Ids that differ in padding may be."""
    if isinstance(row, Row) and not row.is_text_file:
        with suppress(ValueError):
            return normalize_row_id(read_row_id(row, options.id_name) or "")
    return None
