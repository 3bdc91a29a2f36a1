import re
from pathlib import Path

import pytest
import typer.main

from tenbridge.cli.main import app

ROOT = Path(__file__).parent.parent
README = ROOT / "README.md"
PAGES = sorted((ROOT / "docs").rglob("*.md"))
ROOT_COMMAND = typer.main.get_command(app)


def read_prose(page):
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def list_relative_links(page):
    """Return the target path and the anchor, which may be empty, of each link."""
    targets = re.findall(r"\]\(([^)\s]+)\)", read_prose(page))
    parts = [target.partition("#") for target in targets if "://" not in target]
    return [((page.parent / path).resolve() if path else page, anchor) for path, _, anchor in parts]


def list_anchors(page):
    headings = re.findall(r"(?m)^#+ (.+)", read_prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize(
    "page", [README, ROOT / "CHANGELOG.md", *PAGES], ids=lambda page: str(page.relative_to(ROOT))
)
def test_relative_links_resolve(page):
    broken_links = [
        f"{path}#{anchor}"
        for path, anchor in list_relative_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]
    assert broken_links == []


def test_readme_lists_every_page():
    unlisted_pages = set(PAGES) - {path for path, _ in list_relative_links(README)}
    assert not unlisted_pages, "add a row to the table in README.md"


def list_unknown_arguments(command_line):
    """Return the subcommands and options in `command_line` that the CLI lacks."""
    command = ROOT_COMMAND
    words = command_line.split()
    while hasattr(command, "commands") and words and words[0].islower():
        if words[0] not in command.commands:
            return words[:1]
        command = command.commands[words.pop(0)]
    options = {"--help", *(name for each in command.params for name in each.opts + each.secondary_opts)}
    return [word for word in words if word.startswith("--") and word not in options]


def test_documented_commands_and_options_exist():
    assert list_unknown_arguments("cluster up --sites 3 --banks 3") == ["--banks"]
    assert list_unknown_arguments("cluster create") == ["create"]
    text = "\n".join(page.read_text() for page in [README, *PAGES]).replace("\\\n", " ")
    command_lines = re.findall(r"(?m)(?:^ *|`|\$\(|\| )tenbridge ([^`\n#|]+)", text)
    assert len(command_lines) > 50
    assert {line: unknown for line in command_lines if (unknown := list_unknown_arguments(line))} == {}
