"""The table of rounds says what a round waits for, and what became of its model."""

from types import SimpleNamespace

from tenbridge.cli.rounds import print_rounds
from tenbridge.protocol.coordinator_api import RoundInfo


def test_running_round_names_the_awaited_sites(capsys):
    info = RoundInfo(round=3, state="running", phase="train", awaited_sites=("north", "south"))
    print_rounds([info], [], names_contributors=True)
    assert "Round 3 waits for north, south." in capsys.readouterr().out


def test_round_with_a_rejected_model_is_not_shown_as_committed(capsys):
    rounds = [RoundInfo(round=number, state="committed", model_version=number + 1) for number in (2, 1)]
    models = [SimpleNamespace(version=3, state="rejected", rejection_reason="nDCG fell")]
    print_rounds(rounds, models, names_contributors=False)
    _, *rows, explanation = capsys.readouterr().out.splitlines()
    assert [row.split()[:2] for row in rows] == [["2", "rejected"], ["1", "committed"]]
    assert explanation == "Version 3 was rejected: nDCG fell"
