"""The table of training rounds, which `round` and `consortium` print."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from tenbridge.cli.output import print_table, print_text

if TYPE_CHECKING:
    from tenbridge.protocol.coordinator_api import ModelInfo, RoundInfo


def print_rounds(
    rounds: Sequence["RoundInfo"], models: Sequence["ModelInfo"], *, names_contributors: bool
) -> None:
    """A round is committed even if the release gate rejects its model, whose state is then shown."""
    reasons = {model.version: model.rejection_reason for model in models if model.state == "rejected"}
    rows = [
        (
            info.round,
            "rejected" if info.model_version in reasons else info.state,
            info.phase,
            info.model_version,
            (" ".join(info.contributors) or None) if names_contributors else len(info.contributors),
        )
        for info in rounds
    ]
    print_table(("round", "state", "phase", "version", "contributors"), rows)
    for info in rounds:
        if info.awaited_sites:
            print_text(f"Round {info.round} waits for {', '.join(info.awaited_sites)}.")
        if info.model_version is not None and info.model_version in reasons:
            print_text(f"Version {info.model_version} was rejected: {reasons[info.model_version]}")
        if info.state == "unknown":
            print_text(f"Round {info.round} has an unknown outcome until a majority of the sites answers.")
