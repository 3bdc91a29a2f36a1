"""Recognises a private flag in a column or nested field that is not the selected one."""

import re
from collections.abc import Container, Iterator
from difflib import SequenceMatcher
from enum import Enum, auto
from functools import lru_cache
from typing import Any

from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import read_nested_fields
from tenbridge.loading.values import BOOLEANS

_MAX_NAME_LENGTH = 100
_WORD = re.compile(r"[^\W\d_]+")
_FLAG_AFFIXES = re.compile(r"^(is|has)|(flag|flg|ind|indicator|yn)$|^(y|n|yes|no|true|false)$")
# These describe a customer or a product.
_BUSINESS_TERM = re.compile(
    r"private?(ly)?[\W_]?(bank|client|customer|equity|sector|wealth|person|kund|held|owned)"
)
# One wrong, missing or transposed letter of "private" scores at least 0.85, and "pirate" 0.77.
_MIN_NAME_SIMILARITY = 0.8


class _Resemblance(Enum):
    WHOLE_NAME = auto()
    PART_OF_NAME = auto()


def list_named_columns(options: LoadOptions) -> set[str]:
    """Return the columns whose meaning `options` set."""
    columns = {options.id_name, *options.text_names, options.case_name, options.private_name}
    if options.metadata_columns:
        columns.update(options.metadata_columns, options.number_columns, options.date_columns)
    return columns


def find_misplaced_flag(values: dict[str, Any], flag_name: str, named_columns: Container[str]) -> str | None:
    """Return the name of a field that may be the flag of a row whose `flag_name` is absent or empty."""
    for column, column_value in values.items():
        if column in named_columns:
            continue
        for name, value in _list_fields(column, column_value):
            if (resemblance := _compare_name(name)) is None:
                continue
            flag = False if value in (None, "") else BOOLEANS.get(str(value).strip().lower())
            if flag or (resemblance is _Resemblance.WHOLE_NAME and (flag is None or flag_name not in values)):
                return name
    return None


def _list_fields(name: str, value: object) -> Iterator[tuple[str, object]]:
    yield name, value
    for key, nested_value in read_nested_fields(value).items():
        yield from _list_fields(f"{name[-_MAX_NAME_LENGTH:]}.{key}", nested_value)


@lru_cache(maxsize=4_096)
def _compare_name(name: str) -> _Resemblance | None:
    """A qualifier before a dot, as in `notes.private`, is not part of the whole name."""
    name = name[-_MAX_NAME_LENGTH:].lower().rstrip(".")
    if _resembles_private("".join(_list_stems(name.rpartition(".")[2]))) or _resembles_private(
        "".join(_list_stems(name))
    ):
        return None if _BUSINESS_TERM.search(name) else _Resemblance.WHOLE_NAME
    stems = _list_stems(_BUSINESS_TERM.sub("", name))
    return (
        _Resemblance.PART_OF_NAME
        if any("privat" in each or _resembles_private(each) for each in stems)
        else None
    )


def _list_stems(name: str) -> list[str]:
    return [_FLAG_AFFIXES.sub("", word) for word in _WORD.findall(name)]


def _resembles_private(stem: str) -> bool:
    return SequenceMatcher(None, stem, "private").ratio() >= _MIN_NAME_SIMILARITY
