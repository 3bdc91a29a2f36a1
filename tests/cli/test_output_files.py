"""A command replaces an existing file only if it is that command's earlier output."""

import os

import pytest

from tests.support.commands import run_command

CONTENT = b"name\nJane Doe\n"
CONNECTION = ("--directory", "absent-cluster")


@pytest.mark.parametrize(
    "arguments",
    [
        ("backup", "plan", "other.csv", "--config", "config.toml", "--output"),
        ("backup", "plan", "input.csv", "--config", "config.toml", "--output"),
        ("screen", "input.csv", "--name", "name", *CONNECTION, "--output"),
        ("load", "input.csv", *CONNECTION, "--rejects"),
    ],
)
def test_unrelated_file_is_not_overwritten(tmp_path, monkeypatch, arguments):
    monkeypatch.chdir(tmp_path)
    for name in ("input.csv", "other.csv"):
        (tmp_path / name).write_bytes(CONTENT)
    error = run_command(*arguments, "other.csv", expected_exit_code=1).stderr
    assert f"{arguments[-1]}=other.csv exists" in error
    assert (tmp_path / "other.csv").read_bytes() == CONTENT


def test_screen_does_not_replace_a_special_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "input.csv").write_bytes(CONTENT)
    os.mkfifo("pipe")
    run_command(
        "screen", "input.csv", "--name", "name", *CONNECTION, "--output", "pipe", expected_exit_code=2
    )
    assert (tmp_path / "pipe").is_fifo()
