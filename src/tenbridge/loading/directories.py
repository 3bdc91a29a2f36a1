"""Lists the files of a directory, and reads the columns that a partitioned dataset keeps in their paths."""

import os
import re
from collections.abc import Iterator
from pathlib import Path, PurePath
from urllib.parse import unquote

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import InputFormat, normalize_name

STDIN_PATH = Path("-")
FORMATS_BY_SUFFIX = {
    ".jsonl": InputFormat.JSONL,
    ".ndjson": InputFormat.JSONL,
    ".json": InputFormat.JSONL,
    ".csv": InputFormat.CSV,
    ".tsv": InputFormat.CSV,
    ".parquet": InputFormat.PARQUET,
    ".txt": InputFormat.TEXT,
    ".md": InputFormat.TEXT,
}

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_UNCOMMITTED_DIRECTORY = re.compile(r"_(temporary|temp|tmp|\w*staging)")
_TRANSACTION_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi"}


def list_files(path: Path, is_auxiliary: bool = False) -> Iterator[Path]:
    """Skip hidden entries and the uncommitted output of batch jobs. No directory link is followed.

    A name that starts with `_` is auxiliary, as is all below it. Parquet files there are not part of the
    dataset, and files without a known suffix are markers such as `_SUCCESS`. Both are skipped.
    """
    if path == STDIN_PATH or not path.is_dir():
        yield path
        return
    for name, table_format in _TRANSACTION_LOGS.items():
        if (path / name).is_dir():
            raise InvalidRequestError(
                f"{path} is a {table_format} table, whose files include deleted rows; export it as Parquet"
            )
    for child in sorted(path.iterdir()):
        if child.name.startswith(".") or _UNCOMMITTED_DIRECTORY.fullmatch(child.name):
            continue
        is_child_auxiliary = is_auxiliary or (child.name.startswith("_") and "=" not in child.name)
        if child.is_dir() and not child.is_symlink():
            yield from list_files(child, is_child_auxiliary)
        elif not is_child_auxiliary or find_format(child) not in (None, InputFormat.PARQUET):
            yield child


def find_format(path: PurePath) -> InputFormat | None:
    return FORMATS_BY_SUFFIX.get(remove_gzip_suffix(path).suffix.lower())


def remove_gzip_suffix(name: PurePath) -> PurePath:
    return name.with_suffix("") if name.suffix.lower() == ".gz" else name


def read_partitions(path: Path) -> dict[str, str | None]:
    """Return the columns in the `name=value` directories above `path`, and above its target if it is a link.

    The whole path counts, so that loading one partition or one of its files gives the same rows.
    """
    partitions: dict[str, str | None] = {}
    if path == STDIN_PATH:
        return partitions
    for directory in (*Path(os.path.abspath(path)).parent.parts, *path.resolve().parent.parts):
        key, separator, text = directory.partition("=")
        if key and separator:
            name = normalize_name(unquote(key))
            value = None if text in ("", _NULL_PARTITION) else unquote(text)
            if partitions.setdefault(name, value) != value:
                raise InvalidRequestError(f"the path has {name}={partitions[name]!r} and {name}={value!r}")
    return partitions
