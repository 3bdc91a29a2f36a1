"""Feature levels, which gate changes of messages, log commands and records (docs/how-to/upgrades.md)."""

from collections.abc import Iterator
from copy import copy
from functools import cache
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct, inspect
from msgspec.msgpack import Ext

from tenbridge.errors import FeatureLevelError, NewerDataError

T = TypeVar("T")

FIRST_LEVEL = 1
# The highest level that this release implements. It also works at the level below.
SUPPORTED_LEVEL = 2

_CONTAINER_TYPES = (list, tuple, set, frozenset, dict)

# The types seen so far that are of the first level and cannot contain anything gated.
_ungated_types: set[type] = set()

_encode = msgspec.msgpack.Encoder().encode
_decode_extension = msgspec.msgpack.Decoder(Ext).decode


class Gate(NamedTuple):
    level: int = FIRST_LEVEL
    is_ignorable: bool = False


class _GatedField(NamedTuple):
    position: int
    level: int
    default: object


def gate_field(level: int, *, is_ignorable: bool = False) -> Meta:
    """Annotate a field that `level` adds. Its default must mean the behaviour of the level below.

    An older process refuses a message with any other value, unless the field `is_ignorable`, like a figure.
    """
    return Meta(extra={"gate": Gate(level, is_ignorable)})


def get_field_gate(field: inspect.Field) -> Gate:
    extra = field.type.extra if isinstance(field.type, inspect.Metadata) else None
    return (extra or {}).get("gate") or Gate()


def get_struct_level(struct_type: type) -> int:
    """A struct that a later level adds has the class attribute `since_level`."""
    return getattr(struct_type, "since_level", FIRST_LEVEL)


def find_structs(root: inspect.Type) -> Iterator[inspect.StructType | inspect.NamedTupleType]:
    """Yield each struct and named tuple that a value of type `root` can contain, once."""
    pending: list[object] = [root]
    seen: set[type] = set()
    while pending:
        match item := pending.pop():
            case inspect.StructType(cls=cls) | inspect.NamedTupleType(cls=cls):
                if cls not in seen:
                    seen.add(cls)
                    pending += [field.type for field in item.fields]
                    yield item
            case inspect.Type():
                pending += msgspec.structs.astuple(item)
            case tuple():
                pending += item


@cache
def _describe_gates(value_type: type) -> tuple[int, list[_GatedField]]:
    """Return the type's level, and its fields that are gated or can contain something gated, last first."""

    def is_gated(field: inspect.Field) -> bool:
        return get_field_gate(field).level > FIRST_LEVEL

    def can_contain_gate(field: inspect.Field) -> bool:
        return any(
            get_struct_level(each.cls) > FIRST_LEVEL or any(map(is_gated, each.fields))
            for each in find_structs(field.type)
        )

    fields = (
        next(find_structs(inspect.type_info(value_type))).fields if issubclass(value_type, Struct) else ()
    )
    return get_struct_level(value_type), [
        _GatedField(index, gate.level, field.default)
        for index, field in reversed(list(enumerate(fields)))
        if not (gate := get_field_gate(field)).is_ignorable and (is_gated(field) or can_contain_gate(field))
    ]


def _omit_unused_fields(value: Any) -> tuple[object, int]:
    """Return `value` without the trailing gated fields that have their defaults, and the level that it needs.

    msgspec encodes all fields of an array, despite `omit_defaults`, and older readers refuse them.
    """
    if isinstance(value, _CONTAINER_TYPES):
        elements = value.values() if isinstance(value, dict) else value
        if _ungated_types.issuperset(map(type, elements)):
            return value, FIRST_LEVEL
        results = list(map(_omit_unused_fields, elements))
        items, level = [item for item, _ in results], max([FIRST_LEVEL, *(each for _, each in results)])
        return dict(zip(value, items, strict=True)) if isinstance(value, dict) else items, level
    level, fields = _describe_gates(value.__class__)
    if not fields:
        if level == FIRST_LEVEL:
            _ungated_types.add(value.__class__)
        return value, level
    items, config = list(msgspec.structs.astuple(value)), value.__struct_config__
    for index, field_level, default in fields:
        if field_level == FIRST_LEVEL or items[index] != default:
            if field_level > level:
                level = field_level
            if items[index].__class__ not in _ungated_types:
                items[index], item_level = _omit_unused_fields(items[index])
                level = max(level, item_level)
        elif index == len(items) - 1:
            items.pop()
    if config.array_like:
        return items if config.tag is None else [config.tag, *items], level
    result = copy(value)
    for name, item in zip(value.__struct_fields__, items, strict=False):
        msgspec.structs.force_setattr(result, name, item)
    return result, level


def compute_required_level(value: object) -> int:
    """Return the lowest level at which all of `value` is understood. Nested encoded bytes are not read."""
    return _omit_unused_fields(value)[1]


def encode_gated_record(record: object) -> bytes:
    return _encode(_omit_unused_fields(record)[0])


def encode_gated_message(message: object) -> bytes:
    """Wrap a message of a later level in an extension with that code, which an older process refuses.

    Without it, msgspec would drop unknown fields. The body carries the level, because a queued or forwarded
    body can reach another release than that of the connection on which it was sent.
    """
    if message.__class__ in _ungated_types:
        return _encode(message)
    content, level = _omit_unused_fields(message)
    return _encode(content if level == FIRST_LEVEL else Ext(level, _encode(content)))


# Encodes every request and reply between processes.
encode_message = _encode if SUPPORTED_LEVEL == FIRST_LEVEL else encode_gated_message
# Encodes log commands and replication messages, whose readers all support the level of their shard.
encode_record = _encode if SUPPORTED_LEVEL == FIRST_LEVEL else encode_gated_record


class MessageDecoder(Generic[T]):
    def __init__(self, message_type: type[T]) -> None:
        self.type = message_type
        self._decode = msgspec.msgpack.Decoder(message_type).decode

    def decode(self, body: Any) -> T:
        """Raises FeatureLevelError for a message of an unsupported level."""
        try:
            return self._decode(body)
        except msgspec.ValidationError as error:
            try:
                extension = _decode_extension(body)
            except msgspec.DecodeError:
                raise error from None
        if extension.code > SUPPORTED_LEVEL:
            raise FeatureLevelError(
                f"the message needs feature_level={extension.code}, but its recipient's release supports "
                f"only {SUPPORTED_LEVEL}"
            )
        return self._decode(extension.data)


def require_supported_level(level: int, subject: object) -> None:
    if level > SUPPORTED_LEVEL:
        raise NewerDataError(
            f"{subject} has feature_level={level}, but this release supports only {SUPPORTED_LEVEL}; "
            "a finalised upgrade cannot be undone, so install the newer release"
        )


def require_finalised_level(value: object, finalised_level: int) -> None:
    if finalised_level < SUPPORTED_LEVEL and (level := compute_required_level(value)) > finalised_level:
        raise FeatureLevelError(
            f"the request needs feature_level={level}, but the site has {finalised_level}; upgrade all its "
            "processes, and run `tenbridge upgrade finalize`"
        )
