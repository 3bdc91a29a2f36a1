"""The committed tree installs into a new environment, and runs there without the checkout."""

import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent


def run_program(directory, *command):
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.slow
@pytest.mark.parametrize("source", ["wheel", "git URL"])
def test_installed_package_runs_the_demo(tmp_path, monkeypatch, source):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    commit = run_program(ROOT, "git", "rev-parse", "HEAD").strip()
    requirement, programs = f"git+{ROOT.as_uri()}@{commit}", tmp_path / "environment" / "bin"
    run_program(tmp_path, sys.executable, "-m", "venv", programs.parent)
    if source == "wheel":
        run_program(tmp_path, programs / "pip", "wheel", "--no-deps", "--no-cache-dir", requirement)
        (requirement,) = tmp_path.glob("*.whl")
    run_program(tmp_path, programs / "pip", "install", requirement)
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert run_program(tmp_path, programs / "tenbridge", "--version") == f"tenbridge {version}\n"
    (package,) = programs.parent.glob("lib/*/site-packages/tenbridge")
    console_files = run_program(ROOT / "src/tenbridge", "git", "ls-files", "gateway/console").split()
    assert [name for name in console_files if not (package / name).exists()] == []
    run_program(tmp_path, programs / "tenbridge", "demo")


def test_child_processes_import_no_module_of_the_working_directory():
    commands = [
        line
        for path in (ROOT / "src").rglob("*.py")
        for line in path.read_text().splitlines()
        if '"-m"' in line
    ]
    assert commands and all('"-P"' in each for each in commands)
