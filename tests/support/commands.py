"""Runs the `tenbridge` command as a user does."""

import json
import os
import subprocess
import sys

COMMAND = [sys.executable, "-m", "tenbridge"]


def run_command(*arguments, expected_exit_code=0, environment=None, stdin=""):
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("TENBRIDGE_")}
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)],
        input=stdin,
        env=inherited | (environment or {}),
        capture_output=True,
        text=True,
    )
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    assert "tenbridge/cli/main.py" not in result.stderr, "the command ended with a traceback"
    return result


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)
