"""Builds a release of the next feature level: a copy of the installed package, with two gated features.

- The search field `max_site_hits` limits the hits of each site.
- `POST /v1/notice` stores its body in shard 0 with a new log command, and returns the previous notice.

The edits find their places by name, and otherwise append to modules, so unrelated changes do not break them.
"""

import ast
import os
import shutil
from pathlib import Path

import tenbridge
from tenbridge.protocol.feature_levels import SUPPORTED_LEVEL

NEXT_LEVEL = SUPPORTED_LEVEL + 1
NEXT_VERSION = "99.0.0"

NEW_COMMAND = f"""
class SetNoticeCommand(BaseCommand, tag=-1):
    since_level = {NEXT_LEVEL}

    text: str

Command = Command | SetNoticeCommand
"""

APPENDED_CODE = {
    "protocol/upgrades.py": f"""
SET_NOTICE = Method("set_notice", str, str, Caller.OWN_GATEWAY, since_level={NEXT_LEVEL})
""",
    "storage/shard_state.py": """
from tenbridge.storage.commands import SetNoticeCommand, decode_command

def _apply_entry(self, index, term, payload, apply_entry=ShardState.apply_entry):
    if not payload or not isinstance(command := decode_command(payload), SetNoticeCommand):
        return apply_entry(self, index, term, payload)
    previous_text = self.store.read_value("notice", str, "")
    self.store.write_value("notice", command.text)
    apply_entry(self, index, term, b"")
    return previous_text

ShardState.apply_entry = _apply_entry
""",
    "node/state/feature_level.py": """
from tenbridge.protocol.upgrades import SET_NOTICE
from tenbridge.storage.commands import SetNoticeCommand

class FeatureLevelService(FeatureLevelService):
    def __init__(self, network, shards, *arguments):
        super().__init__(network, shards, *arguments)
        commit_command = lambda command: shards.get_replica(0).commit_command(command)
        network.register(SET_NOTICE, lambda _, text: commit_command(SetNoticeCommand(text)))
""",
    "gateway/routes/upgrade.py": """
from tenbridge.protocol.upgrades import SET_NOTICE
from tenbridge.web.routes import read_body

class UpgradeRoutes(UpgradeRoutes):
    def list_routes(self):
        return [*super().list_routes(), Route("POST", "/v1/notice", self._set_notice, "Notice", ("admin",))]

    async def _set_notice(self, request):
        text = bytes(await read_body(request, 1024)).decode()
        previous_text = await self._site.call_leader(0, SET_NOTICE, text, COMMIT_TIMEOUT_S)
        return create_json_response({"previous": previous_text})
""",
    "gateway/search/queries.py": """
from msgspec.structs import replace

def _create_query(self, request, *arguments, create_query=Query.__init__, **options):
    create_query(self, request, *arguments, **options)
    self.scope = self.scope._replace(options=replace(self.scope.options, max_site_hits=request.max_site_hits))

Query.__init__ = _create_query
""",
    "transport/server.py": """
from msgspec.structs import replace

def _add_callback(self, method, handler, add_callback=Dispatcher.add_callback):
    def limit_hits(call, request):
        if limit := request.batch.options.max_site_hits:
            limits = tuple(min(each, limit) for each in request.batch.limits)
            request = replace(request, batch=replace(request.batch, limits=limits))
        handler(call, request)

    add_callback(self, method, limit_hits if method.name.startswith("search_site") else handler)

Dispatcher.add_callback = _add_callback
""",
}


def get_defined_name(statement):
    if isinstance(statement, ast.Assign):
        return getattr(statement.targets[0], "id", None)
    return getattr(statement, "name", None)


def insert_code(path, name, code, *, is_inside_class=False):
    """Insert `code` after the top-level definition of `name`, or as the end of that class."""
    module = ast.parse(path.read_text())
    index = list(map(get_defined_name, module.body)).index(name)
    if is_inside_class:
        module.body[index].body += ast.parse(code).body
    else:
        module.body[index + 1 : index + 1] = ast.parse(code).body
    path.write_text(ast.unparse(module))


def build_next_release(directory):
    """Return the `PYTHONPATH` with which a process runs the new release."""
    package = Path(directory) / "tenbridge"
    shutil.copytree(Path(tenbridge.__file__).parent, package, ignore=shutil.ignore_patterns("*_source"))
    (metadata_directory := package.with_name(f"tenbridge-{NEXT_VERSION}.dist-info")).mkdir()
    (metadata_directory / "METADATA").write_text(
        f"Metadata-Version: 2.1\nName: tenbridge\nVersion: {NEXT_VERSION}\n"
    )
    insert_code(package / "protocol/feature_levels.py", "SUPPORTED_LEVEL", f"SUPPORTED_LEVEL = {NEXT_LEVEL}")
    insert_code(package / "storage/commands.py", "Command", NEW_COMMAND)
    insert_code(package / "protocol/api.py", "SearchRequest", "max_site_hits: int = 0", is_inside_class=True)
    search_path = package / "protocol/search.py"
    insert_code(search_path, "CostClass", "from tenbridge.protocol.feature_levels import gate_field")
    field = f"max_site_hits: Annotated[int, gate_field({NEXT_LEVEL})] = 0"
    insert_code(search_path, "SearchOptions", field, is_inside_class=True)
    for name, code in APPENDED_CODE.items():
        (package / name).write_text(f"{(package / name).read_text()}\n{code}")
    return os.pathsep.join(filter(None, [str(package.parent), os.environ.get("PYTHONPATH")]))
