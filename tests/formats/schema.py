"""The schema of all remote methods, log commands and stored records, with one snapshot per feature level.

`make schema` regenerates the snapshot of the unreleased level, and `make release-schema` freezes it.
"""

import hashlib
import importlib
import pkgutil
import sys
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
from msgspec import inspect

import tenbridge
from tenbridge.config import Consortium
from tenbridge.limits import MAX_FRAME_BYTES
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.documents import compute_shard, hash_document_id
from tenbridge.protocol.feature_levels import (
    FIRST_LEVEL,
    SUPPORTED_LEVEL,
    encode_record,
    find_structs,
    get_field_gate,
    get_struct_level,
)
from tenbridge.protocol.method import Method
from tenbridge.rollout.state import Checkpoint
from tenbridge.storage.commands import Command
from tenbridge.storage.document_store import FORMAT_VERSION
from tenbridge.terms.filters import create_selection
from tenbridge.terms.text import find_identifiers
from tenbridge.transport import frames

DIRECTORY = Path(__file__).with_name("schemas")
DIGEST_FILE = "released.sha256"

# No other release reads the structs of these modules, unless a remote method or a stored record holds one.
# They belong to HTTP, to tools, to derived files, or to one process and its children.
UNSHARED_MODULES = tuple(
    f"tenbridge.{name}."
    for name in """
    __main__ _native cli client cluster config encoder fanout index integrations loading screening terms web
    coordinator.__main__ coordinator.round_driver replication.replica rollout.state security.oidc
    gateway.__main__ gateway.parsing gateway.processes gateway.routes.documents gateway.search
    node.__main__ node.builds node.search node.worker
    training.evaluation training.jobs training.quorum training.release_gate training.samples
    """.split()  # noqa: SIM905
)
# `omit_defaults` omits a value only if it is the very object of the default, so that must be a singleton.
OMITTED_DEFAULTS = (None, False, 0, "", b"", ())
EXAMPLE_SEARCHES = {
    "identifiers": {"query": "GB29 NWBK 6016 1331 9268 19, 4417-1234-5678 and +44 7700 900123"},
    "terms": {"terms": ["Wire transfer", "Müller", "$9,500.00", "2020-03-15", "a@example.com", "洗钱"]},
    "filter": {
        "filter": {"branch": ["North", 7, True], "amount": {"gte": 5.5}, "date": {"lt": "2020-03-15"}}
    },
    "names": {"names": ["Maria O'Dwyer"]},
}


def list_shared_modules(package=tenbridge):
    for info in pkgutil.iter_modules(package.__path__, f"{package.__name__}."):
        if not f"{info.name}.".startswith(UNSHARED_MODULES) and not info.name.endswith(("_api", ".api")):
            yield (module := importlib.import_module(info.name))
            if info.ispkg:
                yield from list_shared_modules(module)


def list_roots():
    """Return the remote methods, and the types that are stored or sent within encoded bytes."""
    methods, types = {}, [Checkpoint, Consortium]
    for module in list_shared_modules():
        for value in vars(module).values():
            if isinstance(value, Method):
                methods[value.name] = value
            elif isinstance(value, type) and issubclass(value, msgspec.Struct):
                types += [value] if value.__module__ == module.__name__ else []
    return list(methods.values()), types


def get_message_types(method):
    return method.decode_request.__self__.type, method.decode_reply.__self__.type


class Schema:
    """`lines` has the items by the level that declares them. `problems` lists the unsound gates."""

    def __init__(self, methods, types, command_type):
        self.lines = defaultdict(set)
        self.problems = []
        roots = [*types, command_type, *(each for method in methods for each in get_message_types(method))]
        structs = list(find_structs(inspect.TupleType(inspect.multi_type_info(roots))))
        self._name_counts = Counter(each.cls.__name__ for each in structs)
        self._logged_types = {each.cls for each in find_structs(inspect.type_info(command_type))}
        self._add_type("log entry", inspect.type_info(command_type), FIRST_LEVEL)
        for method in methods:
            subject, level = f"method {method.name}", method.since_level
            for caller in method.callers:
                self.lines[level].add(f"{subject} caller={caller.name}")
            for part, info in zip(
                ("request", "reply"), inspect.multi_type_info(get_message_types(method)), strict=True
            ):
                self._add_type(f"{subject} {part}", info, level)
        for struct in structs:
            self._add_struct(struct)

    def _get_name(self, cls):
        is_ambiguous = self._name_counts[cls.__name__] > 1
        return f"{cls.__module__.removeprefix('tenbridge.')}.{cls.__name__}" if is_ambiguous else cls.__name__

    def _add_struct(self, struct):
        subject, level = f"struct {self._get_name(struct.cls)}", get_struct_level(struct.cls)
        is_array = getattr(struct, "array_like", True)
        options = {"layout": "array" if is_array else "map", "tag": getattr(struct, "tag", None)}
        if getattr(struct, "forbid_unknown_fields", True):
            options["unknown_fields"] = "refused"
        self.lines[level].add(" ".join([subject, *(f"{k}={v}" for k, v in options.items() if v is not None)]))
        for index, field in enumerate(struct.fields):
            gate, prefix = get_field_gate(field), f"{subject}.{field.encode_name}"
            if gate.level > level:
                self.problems += [f"{prefix} {each}" for each in self._check_gate(struct, field, gate)]
            prefix += f" index={index}" if is_array else ""
            prefix += "" if field.required else f" default={_describe_default(field)}"
            self._add_type(prefix, field.type, max(level, gate.level))

    def _check_gate(self, struct, field, gate):
        config = getattr(struct.cls, "__struct_config__", None)
        if config is None:
            yield "cannot be added to a named tuple"
        elif gate.is_ignorable:
            if field.required or config.forbid_unknown_fields or struct.cls in self._logged_types:
                yield "is ignorable only with a default, outside the log, and if unknown fields are allowed"
        elif not any(field.default is each for each in OMITTED_DEFAULTS):
            yield f"needs one of the defaults {OMITTED_DEFAULTS}"
        elif config.forbid_unknown_fields and not config.array_like and not config.omit_defaults:
            yield "needs omit_defaults=True in its struct"

    def _add_type(self, prefix, info, level):
        """Each member of a union has its own line, because a later level can add a struct to it."""
        while isinstance(info, inspect.Metadata):
            info = info.type
        for member in info.types if isinstance(info, inspect.UnionType) else [info]:
            member_level = get_struct_level(member.cls) if isinstance(member, inspect.StructType) else level
            self.lines[max(level, member_level)].add(f"{prefix} type={self._describe_type(member)}")

    def _describe_type(self, info):
        match info:
            case inspect.Metadata():
                return self._describe_type(info.type)
            case inspect.StructType() | inspect.NamedTupleType():
                return self._get_name(info.cls)
            case inspect.EnumType():
                return f"enum({', '.join(sorted(repr(each.value) for each in info.cls))})"
            case inspect.LiteralType():
                return f"enum({', '.join(sorted(map(repr, info.values)))})"
            case inspect.UnionType():
                return "|".join(sorted(map(self._describe_type, info.types)))
            case inspect.CustomType():
                return info.cls.__name__
            case tuple():
                return ", ".join(map(self._describe_type, info))
        arguments = [
            self._describe_type(value) if isinstance(value, inspect.Type | tuple) else f"{name}={value}"
            for name, value in msgspec.structs.asdict(info).items()
            if value is not None
        ]
        name = type(info).__name__.removesuffix("Type").lower()
        name = "array" if isinstance(info, inspect.CollectionType) else name
        return f"{name}({', '.join(arguments)})" if arguments else name


def _describe_default(field):
    if field.default_factory not in (msgspec.NODEFAULT, list, dict, set):
        return "computed"
    value = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    if isinstance(value, msgspec.Struct):
        # Its fields have their own lines, and a later level can add some.
        return "struct"
    return "unset" if value in (msgspec.UNSET, msgspec.NODEFAULT) else repr(msgspec.to_builtins(value))


def remove_exact_keys(selection):
    """Release 0.2.0 finds nothing under these ranges of kind 7. `test_exact_keys.py` has their example."""
    if selection is None:
        return None
    clauses = [
        b"".join(each[start : start + 24] for start in range(0, len(each), 24) if each[start] & 7 != 7)
        for each in selection.clauses
    ]
    return msgspec.structs.replace(selection, clauses=tuple(clauses))


def list_example_lines():
    """Hashes and keys travel as plain numbers and bytes, so only examples reveal a change of them."""
    values = {"shards": [compute_shard(each, 64) for each in ("case-1", "case-1#chunk=2", "dossier-é")]}
    values["id digest"] = hash_document_id(b"case-1")
    for name, fields in EXAMPLE_SEARCHES.items():
        request = SearchRequest(**{"query": "fraud"} | fields)
        values[name] = [remove_exact_keys(create_selection(request)), find_identifiers(request.query)]
    return {
        f"example {name} sha256={hashlib.sha256(encode_record(value)).hexdigest()[:16]}"
        for name, value in values.items()
    }


def create_schema():
    schema = Schema(*list_roots(), Command)
    schema.lines[FIRST_LEVEL] |= {f"frame header={frames.HEADER.format}", f"shard format={FORMAT_VERSION}"}
    # An unknown kind of frame closes the connection, so these constants cannot change at any level.
    constants = {name: value for name, value in vars(frames).items() if type(value) is int}
    constants["MAX_FRAME_BYTES"] = MAX_FRAME_BYTES
    schema.lines[FIRST_LEVEL] |= {f"frame {k}={v}" for k, v in constants.items() if not k.endswith("_LEVEL")}
    schema.lines[FIRST_LEVEL] |= list_example_lines()
    return schema


def get_snapshot_path(directory, level):
    return directory / f"level-{level}.txt"


def compute_digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def read_released_digests(directory):
    """Return the digests by file name. The file has the format of `sha256sum`."""
    path = directory / DIGEST_FILE
    lines = path.read_text().splitlines() if path.exists() else []
    return {name: digest for digest, name in map(str.split, lines)}


def list_schema_problems(schema, directory=DIRECTORY, supported_level=SUPPORTED_LEVEL):
    digests, problems = read_released_digests(directory), list(schema.problems)
    if max(schema.lines) > supported_level:
        problems.append(f"level={max(schema.lines)} is in use; raise SUPPORTED_LEVEL={supported_level} to it")
    for level in range(FIRST_LEVEL, supported_level + 1):
        path = get_snapshot_path(directory, level)
        snapshot = set(path.read_text().splitlines()) if path.exists() else set()
        changes = [f"- {line}" for line in sorted(snapshot - schema.lines[level])]
        changes += [f"+ {line}" for line in sorted(schema.lines[level] - snapshot)]
        if path.name not in digests and level < supported_level:
            problems.append(f"level={level} is unreleased, so SUPPORTED_LEVEL must not exceed it")
        elif path.name not in digests:
            if changes:
                problems.append("\n".join([f"{path.name} is outdated. Run `make schema`.", *changes]))
        elif not path.exists() or compute_digest(path) != digests[path.name]:
            problems.append(f"{path.name} is released, and must not be edited")
        elif changes:
            advice = f"level={level} is released. Gate these changes (tests/formats/README.md):"
            problems.append("\n".join([advice, *changes]))
    return problems


def write_snapshot(schema, directory=DIRECTORY, level=SUPPORTED_LEVEL):
    """A released snapshot stays as it is."""
    if (path := get_snapshot_path(directory, level)).name not in read_released_digests(directory):
        path.write_text("".join(f"{line}\n" for line in sorted(schema.lines[level])))


def release_snapshot(directory=DIRECTORY, level=SUPPORTED_LEVEL):
    if (path := get_snapshot_path(directory, level)).name not in read_released_digests(directory):
        with (directory / DIGEST_FILE).open("a") as file:
            file.write(f"{compute_digest(path)}  {path.name}\n")


if __name__ == "__main__":
    write_snapshot(current_schema := create_schema())
    if remaining_problems := list_schema_problems(current_schema):
        sys.exit("\n".join(remaining_problems))
    if sys.argv[1:] == ["release"]:
        release_snapshot()
