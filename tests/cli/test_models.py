"""The table of model versions."""

from contextlib import nullcontext
from types import SimpleNamespace

from tenbridge.cli.models import list_models
from tenbridge.protocol.coordinator_api import ModelInfo, ModelList


def test_evaluation_shows_every_digit_of_a_version(capsys):
    evaluation = {"reference_version": 1_799_547_140_333.0, "held_out_base_mrr": 2 / 3}
    model = ModelInfo(
        version=1_799_547_140_334,
        sha256="0" * 64,
        state="active",
        round=1,
        dimension=128,
        encoder={},
        contributors=(),
        private_updates=False,
        rollback_of=None,
        rejection_reason=None,
        evaluation=evaluation,
    )
    coordinator = SimpleNamespace(list_models=lambda: ModelList(active_version=model.version, models=[model]))
    list_models.__wrapped__(SimpleNamespace(open_coordinator=lambda: nullcontext(coordinator)))
    assert "reference_version=1799547140333 held_out_base_mrr=0.666667" in capsys.readouterr().out
