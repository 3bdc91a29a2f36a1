import sys

from tenbridge.cli.output import print_table

ROWS = [(1, "王小明", None), (22, "a\nb", "[bold]x\x1b")]


def test_a_table_aligns_wide_characters_and_escapes_controls(capsys):
    print_table(("n", "name", "note"), ROWS)
    assert capsys.readouterr().out == "N   NAME    NOTE\n1   王小明  -\n22  a\\nb    [bold]x\\u001b\n"


def test_a_table_is_folded_in_a_narrow_terminal(capsys, monkeypatch):
    monkeypatch.setattr(sys.stdout, "isatty", lambda: True)
    monkeypatch.setenv("COLUMNS", "20")
    print_table(("n", "name", "note"), ROWS)
    assert len(capsys.readouterr().out.splitlines()) > 3
