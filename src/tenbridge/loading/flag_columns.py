"""Recognises a private flag in a column or nested field that is not the selected one."""

import re
from difflib import SequenceMatcher
from enum import Enum, auto
from functools import lru_cache
from typing import Any

import msgspec

from tenbridge.loading.options import LoadOptions, normalize_name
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
# A field of an object that is not valid JSON, as a data frame writes it: {'private': True}.
_PRINTED_FIELD = re.compile(r"""(?<![\w.-])([\w.-]++)\\*+["']?\s*+[:=]\s*+\\*+["']?([\w.]++)""")
_PRINTED_NULLS = ("none", "null", "nan")


class _Resemblance(Enum):
    WHOLE_NAME = auto()
    PART_OF_NAME = auto()


class MisplacedFlagFinder:
    """An option says that the field which it names is no flag. It says nothing about the fields within."""

    def __init__(self, options: LoadOptions) -> None:
        self._scalar_columns = {options.id_name, *options.text_names, options.case_name, options.private_name}
        converted_columns = (*options.number_columns, *options.date_columns)
        self._named_fields = {
            *options.metadata_columns,
            *converted_columns,
            *(f"metadata.{name}" for name in converted_columns),
        }

    def find_flag(self, values: dict[str, Any]) -> str | None:
        """Return the name of a field, at any depth, whose value may say that the row is private."""
        fields = []
        for name, value in values.items():
            if value and name not in self._scalar_columns:
                may_be_nested = value[0] in "{[ \t\n" if type(value) is str else type(value) in (dict, list)
                if may_be_nested or _compare_name(name):
                    fields.append((name, value))
        # Nested fields are appended during the iteration, so that no depth exhausts the stack.
        for name, value in fields:
            if not value:
                continue
            if isinstance(value, list):
                fields.extend((name, item) for item in value)
                continue
            resemblance = _compare_name(name)
            if resemblance and normalize_name(name) not in self._named_fields:
                flag = None if isinstance(value, dict) else BOOLEANS.get(str(value).strip().lower() or "0")
                if flag or (flag is None and resemblance is _Resemblance.WHOLE_NAME):
                    return name
            if isinstance(value, dict):
                fields.extend((f"{name[-_MAX_NAME_LENGTH:]}.{key}", item) for key, item in value.items())
            elif isinstance(value, str) and value.lstrip().startswith(("{", "[")):
                fields.append((name, _decode_nested_text(value)))
        return None


def is_flag_name(name: str) -> bool:
    return _compare_name(name) is _Resemblance.WHOLE_NAME


def _decode_nested_text(text: str) -> object:
    try:
        return msgspec.json.decode(text)
    except (ValueError, RecursionError):
        fields = _PRINTED_FIELD.findall(text)
        return [{name: value} for name, value in fields if value.lower() not in _PRINTED_NULLS]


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
