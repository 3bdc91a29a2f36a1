"""Lists the files of a directory, and reads the columns that a partitioned dataset keeps in their paths."""

import glob
import os
import re
from collections.abc import Iterator
from pathlib import Path, PurePath
from urllib.parse import unquote

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import EXTRACTED_FORMATS, InputFormat, normalize_name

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
    **{f".{each}": each for each in EXTRACTED_FORMATS},
}
TEXT_SUFFIXES = [suffix for suffix, each in FORMATS_BY_SUFFIX.items() if each == InputFormat.TEXT]

# Office keeps a hidden lock file `~$NAME` beside each open document.
_HIDDEN_PREFIXES = (".", "~$")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_UNCOMMITTED_DIRECTORY = re.compile(r"_(temporary|temp|tmp|\w*staging)")
_TRANSACTION_LOGS = {"_delta_log/": "Delta Lake", ".hoodie/": "Hudi", "metadata/snap-*.avro": "Iceberg"}
# The unnamed alternatives are identifiers of fixed width: a UUID, a ULID, and long hexadecimal numbers.
_SORTED_PART = re.compile(
    r"[0-9A-Fa-f]{8}(-[0-9A-Fa-f]{4}){4}[0-9A-Fa-f]{8}|0[0-9A-Za-z]{25}|[0-9A-Fa-f]{24,}"
    r"|(?<=[0-9]T)(?P<time>[0-9]+)|(?P<number>[0-9]+)"
)


def list_files(path: Path) -> Iterator[Path]:
    """Raise InvalidRequestError for a table with a transaction log, or a part of one."""
    if path != STDIN_PATH:
        for directory in {*Path(os.path.abspath(path)).parents, *path.resolve().parents}:
            _check_table(directory)
    return _list_entries(path, is_auxiliary=False)


def is_uncommitted(path: Path, path_count: int) -> bool:
    """Return whether a pattern such as `output/*` may have selected the uncommitted output of a batch job."""
    return "_temporary" in path.parts or (
        path_count > 1 and bool(_UNCOMMITTED_DIRECTORY.fullmatch(path.name))
    )


def _check_table(directory: Path) -> None:
    for pattern, table_format in _TRANSACTION_LOGS.items():
        if any(glob.iglob(pattern, root_dir=directory)):
            raise InvalidRequestError(
                f"{directory} is a table of {table_format}, whose files include deleted rows; "
                "export it as Parquet"
            )


def _list_entries(path: Path, is_auxiliary: bool) -> Iterator[Path]:
    """Skip hidden entries and the uncommitted output of batch jobs. No directory link is followed.

    A name that starts with `_` is auxiliary, as is all below it. Parquet files there are not part of the
    dataset, and files without a known suffix are markers such as `_SUCCESS`. Both are skipped.
    """
    if path == STDIN_PATH or not path.is_dir():
        yield path
        return
    _check_table(path)
    for child in sorted(path.iterdir(), key=_get_sort_key):
        if child.name.startswith(_HIDDEN_PREFIXES) or _UNCOMMITTED_DIRECTORY.fullmatch(child.name):
            continue
        is_child_auxiliary = is_auxiliary or (child.name.startswith("_") and "=" not in child.name)
        if child.is_dir() and not child.is_symlink():
            yield from _list_entries(child, is_child_auxiliary)
        elif not is_child_auxiliary or find_format(child) not in (None, InputFormat.PARQUET):
            yield child


def _get_sort_key(path: Path) -> tuple[str, str]:
    """Numbers compare by value. Identifiers compare as text, as do timestamps, whose precision may vary."""
    return _SORTED_PART.sub(_pad_number, path.name), path.name


def _pad_number(match: re.Match[str]) -> str:
    if match["time"]:
        return "0" * (len(match[0]) in (1, 3, 5)) + match[0]
    return match[0].zfill(len("YYYYMM")) if match["number"] else match[0]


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
    for name, value, _ in _list_partitions(path):
        if partitions.setdefault(name, value) != value:
            raise InvalidRequestError(f"the path has {name}={partitions[name]!r} and {name}={value!r}")
    return partitions


def find_partition_directory(path: Path, column: str) -> Path:
    """`column` must be one of `read_partitions(path)`."""
    return next(directory for name, _, directory in _list_partitions(path) if name == column)


def _list_partitions(path: Path) -> Iterator[tuple[str, str | None, Path]]:
    for directory in (*reversed(Path(os.path.abspath(path)).parents), *reversed(path.resolve().parents)):
        key, separator, text = directory.name.partition("=")
        if key and separator:
            value = None if text in ("", _NULL_PARTITION) else unquote(text)
            yield normalize_name(unquote(key)), value, directory
