"""No message, log command or stored record changes without a feature level."""

from typing import Annotated, Literal

import pytest
from msgspec import defstruct

from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Method
from tests.formats.schema import (
    Schema,
    create_schema,
    get_snapshot_path,
    list_schema_problems,
    release_snapshot,
    write_snapshot,
)

FIELDS = [("name", str), ("state", Literal["a", "b"], "a")]
GATED_FIELD = ("limit", Annotated[int, gate_field(2)], 0)


def test_schema_matches_the_snapshots():
    if problems := list_schema_problems(create_schema()):
        pytest.fail("\n".join(problems), pytrace=False)


def create_example(fields=FIELDS, command_level=None, method_level=None, **options):
    request = defstruct("Request", fields, **{"array_like": True} | options)
    command_type = defstruct("Put", [], tag=1) | defstruct("Delete", [], tag=2)
    if command_level:
        command_type |= defstruct("Move", [], tag=3, namespace={"since_level": command_level})
    methods = [Method("read", request, bytes, Caller.OWN_NODE)]
    if method_level:
        methods.append(Method("scan", request, bytes, Caller.OWN_NODE, since_level=method_level))
    return Schema(methods, [], command_type)


@pytest.fixture
def directory(tmp_path):
    """Holds the released level 1 of `create_example()`."""
    write_snapshot(create_example(), tmp_path, 1)
    release_snapshot(tmp_path, 1)
    return tmp_path


@pytest.mark.parametrize(
    "change",
    [
        {"fields": [*FIELDS, ("limit", int, 0)]},
        {"fields": FIELDS[:1]},
        {"fields": [FIELDS[0], GATED_FIELD, FIELDS[1]]},
        {"fields": [("name", bytes), FIELDS[1]]},
        {"fields": [FIELDS[0], ("state", Literal["a", "b", "c"], "a")]},
        {"fields": [FIELDS[0], ("state", Literal["a", "b"], "b")]},
        {"command_level": 1},
        {"method_level": 1},
    ],
)
@pytest.mark.parametrize("supported_level", [1, 2])
def test_ungated_change_fails_even_after_regeneration(directory, change, supported_level):
    schema = create_example(**change)
    write_snapshot(schema, directory, supported_level)
    assert "level=1 is released" in "".join(list_schema_problems(schema, directory, supported_level))


def test_gated_changes_need_only_a_regeneration(directory):
    schema = create_example([*FIELDS, GATED_FIELD], command_level=2, method_level=2)
    assert "raise SUPPORTED_LEVEL" in list_schema_problems(schema, directory, 1)[0]
    assert "make schema" in list_schema_problems(schema, directory, 2)[0]
    write_snapshot(schema, directory, 2)
    assert list_schema_problems(schema, directory, 2) == []


@pytest.mark.parametrize(
    ("field", "options"),
    [
        (GATED_FIELD, {"forbid_unknown_fields": True, "array_like": False}),
        (("limit", Annotated[float, gate_field(2)], 0.5), {}),
        (("limit", Annotated[int, gate_field(2, is_ignorable=True)], 0), {"forbid_unknown_fields": True}),
    ],
)
def test_gated_field_that_an_older_release_would_always_receive_is_a_problem(field, options):
    assert len(create_example([*FIELDS, field], **options).problems) == 1


def test_released_snapshot_cannot_be_edited(directory):
    schema = create_example(method_level=1)
    get_snapshot_path(directory, 1).write_text("".join(f"{line}\n" for line in sorted(schema.lines[1])))
    assert list_schema_problems(schema, directory, 1) == ["level-1.txt is released, and must not be edited"]
