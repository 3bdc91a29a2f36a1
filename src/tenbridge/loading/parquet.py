"""Reads Parquet. Importing this module needs the `parquet` extra."""

import math
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from itertools import chain
from typing import IO, Any
from uuid import UUID

import pyarrow
import pyarrow.parquet
from pyarrow import types

from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import InputFile, MalformedInputError, Row, check_columns
from tenbridge.loading.values import decode_number

BATCH_ROWS = 256
BUFFER_BYTES = 1024 * 1024


def read_parquet(file: InputFile, stream: IO[bytes], options: LoadOptions) -> Iterator[Row]:
    try:
        table = pyarrow.parquet.ParquetFile(
            stream,
            buffer_size=BUFFER_BYTES,
            pre_buffer=False,
            # The default, nanoseconds, overflows after the year 2262.
            coerce_int96_timestamp_unit="us",
            page_checksum_verification=True,
            arrow_extensions_enabled=True,
        )
        columns = [normalize_name(name) for name in table.schema_arrow.names]
        check_columns(file, 0, columns, options)
        batches = table.iter_batches(BATCH_ROWS, use_threads=False)
        records = chain.from_iterable(_convert_batch(batch, columns, options) for batch in batches)
        for line, (values, defect) in enumerate(records, 1):
            if defect or any(value is not None for value in values.values()):
                yield Row(file.name, line, values, defect=defect)
    # A wrong page checksum is an OSError, and a repeated map key a KeyError.
    except (pyarrow.ArrowException, OSError, ValueError, KeyError) as error:
        raise MalformedInputError(file.name, 0, f"invalid Parquet data: {error}") from error


def _convert_batch(
    batch: pyarrow.RecordBatch, columns: list[str], options: LoadOptions
) -> list[tuple[dict[str, Any], str | None]]:
    """Return the values and the defect of each row."""
    column_values: list[list[Any]] = []
    defect = None
    for name, array in zip(columns, batch.columns, strict=True):
        try:
            column_values.append(_convert_column(array, is_id=name in (options.id_name, options.case_name)))
        except OverflowError:
            if batch.num_rows > 1:
                rows = (batch.slice(index, 1) for index in range(batch.num_rows))
                return [record for row in rows for record in _convert_batch(row, columns, options)]
            column_values.append([None])
            defect = f"column={name!r} has a time outside the years 1 to 9999"
    return [(dict(zip(columns, values, strict=True)), defect) for values in zip(*column_values, strict=True)]


def _convert_column(array: pyarrow.Array, is_id: bool) -> list[Any]:
    """Decimal ids keep their scale, which the derivation of ids needs."""
    for target_type in _list_casts(array.type):
        array = array.cast(target_type, safe=False)
    values: list[Any] = array.to_pylist(maps_as_pydicts="strict" if types.is_nested(array.type) else None)
    if types.is_string(array.type) or (is_id and types.is_decimal(array.type)):
        return values
    return [_convert_value(value) for value in values]


@lru_cache(maxsize=1_024)
def _list_casts(data_type: pyarrow.DataType) -> list[pyarrow.DataType]:
    """A float32 passes through its shortest decimal text, so that 0.7 does not become 0.699999988."""
    casts = [_adapt_type(data_type, float_type) for float_type in (pyarrow.string(), pyarrow.float64())]
    return [target_type for target_type in dict.fromkeys(casts) if target_type != data_type]


def _adapt_type(data_type: pyarrow.DataType, float_type: pyarrow.DataType) -> pyarrow.DataType:
    """Return the type with `float_type` for float32, and with times that `datetime` can represent."""

    def adapt_field(field: pyarrow.Field) -> pyarrow.Field:
        return field.with_type(_adapt_type(field.type, float_type))

    if types.is_struct(data_type):
        return pyarrow.struct(map(adapt_field, data_type))
    if types.is_map(data_type):
        return pyarrow.map_(adapt_field(data_type.key_field), adapt_field(data_type.item_field))
    if types.is_list(data_type) or types.is_large_list(data_type) or types.is_fixed_size_list(data_type):
        return pyarrow.list_(adapt_field(data_type.value_field))
    if types.is_timestamp(data_type):
        # The end of the year 9999 overflows in zones east of UTC.
        return pyarrow.timestamp(
            "us" if data_type.unit == "ns" else data_type.unit, data_type.tz and "+00:00"
        )
    replacements = {
        pyarrow.float32(): float_type,
        pyarrow.time64("ns"): pyarrow.time64("us"),
        pyarrow.duration("ns"): pyarrow.duration("us"),
    }
    return replacements.get(data_type, data_type)


def _convert_value(value: Any) -> Any:
    """Replace the values that JSON would alter."""
    match value:
        case float() if not math.isfinite(value):
            # Data frames write a missing value as NaN.
            return None if math.isnan(value) else str(value)
        case Decimal():
            return int(value) if value == value.to_integral_value() else decode_number(format(value, "f"))
        case bytes():
            with suppress(UnicodeDecodeError):
                return value.decode()
        case UUID():
            return str(value)
        case list():
            return [_convert_value(item) for item in value]
        case dict():
            return {_convert_value(key): _convert_value(item) for key, item in value.items()}
    return value
