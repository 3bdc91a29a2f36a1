"""Commands for training rounds and model versions. They call the coordinator."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_diagnostic, print_json, print_table, print_text
from tenbridge.cli.rounds import print_rounds
from tenbridge.errors import InvalidRequestError, TenbridgeError

if TYPE_CHECKING:
    from tenbridge.client import CoordinatorClient
    from tenbridge.protocol.coordinator_api import ModelInfo

app = typer.Typer()

WaitFlag = Annotated[bool, typer.Option("--wait", help="Return once the new version is active.")]
WaitTimeout = Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait for each stage.")]

_WAIT_TIMEOUT_S = 21_600
_DIGEST_PREFIX_LENGTH = 12


@app.command("round")
@add_connection_options
def run_round(
    connection: Connection,
    number: Annotated[int | None, typer.Argument(min=1, help="Show this round instead.")] = None,
    wait: WaitFlag = False,
    timeout_s: WaitTimeout = _WAIT_TIMEOUT_S,
    as_json: JsonFlag = False,
) -> None:
    """Start a training round. A committed round rolls out by itself."""
    with connection.open_coordinator() as coordinator:
        if number is None:
            number = coordinator.start_round()
            if wait:
                print_diagnostic(f"Started round {number}.")
        info = coordinator.wait_for_round(number, timeout_s) if wait else coordinator.get_round(number)
        if as_json:
            print_json(info)
        else:
            models = [] if info.model_version is None else coordinator.list_models().models
            print_rounds([info], models, names_contributors=True)
        if info.state == "failed":
            raise TenbridgeError(f"round={number} failed: {info.failure_reason}")
        if info.training_skip_reason is not None:
            print_diagnostic(f"Only the term statistics are new. No training: {info.training_skip_reason}")
        if wait and info.model_version is not None:
            _wait_for_activation(coordinator, info.model_version, timeout_s)


@app.command("models")
@add_connection_options
def list_models(connection: Connection, as_json: JsonFlag = False) -> None:
    """List the model versions."""
    with connection.open_coordinator() as coordinator:
        listing = coordinator.list_models()
    if as_json:
        print_json(listing)
        return
    rows = [
        (
            model.version,
            model.state,
            _describe_origin(model),
            f"{model.encoder.get('type')}/{model.dimension}",
            model.sha256[:_DIGEST_PREFIX_LENGTH],
            model.rejection_reason or " ".join(map(_format_measure, model.evaluation.items())),
        )
        for model in listing.models
    ]
    print_table(("version", "state", "origin", "encoder", "sha256", "evaluation"), rows)


@app.command("rollback")
@add_connection_options
def roll_back_model(
    connection: Connection,
    version: Annotated[int, typer.Argument(min=1, help="The version whose weights to restore.")],
    wait: WaitFlag = False,
    timeout_s: WaitTimeout = _WAIT_TIMEOUT_S,
    as_json: JsonFlag = False,
) -> None:
    """Publish an earlier version's weights under a new number."""
    with connection.open_coordinator() as coordinator:
        new_version = coordinator.roll_back_model(version)
        _print_commit(new_version, as_json)
        if wait:
            _wait_for_activation(coordinator, new_version, timeout_s)


@app.command("publish")
@add_connection_options
def publish_model(
    connection: Connection,
    file: Annotated[
        Path | None, typer.Argument(exists=True, dir_okay=False, help="A Tenbridge safetensors file.")
    ] = None,
    pretrained: Annotated[
        str | None, typer.Option(metavar="NAME", help="A sentence-transformers hub id or directory.")
    ] = None,
    freeze_backbone: Annotated[
        bool,
        typer.Option("--freeze-backbone", help="Train only a head, so that later versions build quickly."),
    ] = False,
    query_prefix: Annotated[str | None, typer.Option(help="Replaces the model's prefix of queries.")] = None,
    document_prefix: Annotated[
        str | None, typer.Option(help="Replaces the model's prefix of documents.")
    ] = None,
    wait: WaitFlag = False,
    timeout_s: WaitTimeout = _WAIT_TIMEOUT_S,
    as_json: JsonFlag = False,
) -> None:
    """Publish a model as a new version. Later rounds train it."""
    from tenbridge.encoder.loading import freeze_model_file, import_pretrained_model

    if file is not None and (pretrained, query_prefix, document_prefix) != (None, None, None):
        raise InvalidRequestError(
            f"pass either FILE or --pretrained with its prefixes, got file={file}, pretrained={pretrained}, "
            f"query_prefix={query_prefix!r} and document_prefix={document_prefix!r}"
        )
    with connection.open_coordinator() as coordinator:
        if file is not None:
            content = freeze_model_file(file) if freeze_backbone else file.read_bytes()
        elif pretrained is not None:
            content = import_pretrained_model(
                pretrained,
                freeze_backbone=freeze_backbone,
                query_prefix=query_prefix,
                document_prefix=document_prefix,
            )
        else:
            raise InvalidRequestError("pass either FILE or --pretrained, got neither")
        new_version = coordinator.publish_model(content)
        _print_prefixes(coordinator, new_version)
        _print_commit(new_version, as_json)
        if wait:
            _wait_for_activation(coordinator, new_version, timeout_s)


def _print_prefixes(coordinator: "CoordinatorClient", version: int) -> None:
    for model in coordinator.list_models().models:
        if model.version == version and "query_prefix" in model.encoder:
            print_diagnostic(
                f"The model has query_prefix={model.encoder['query_prefix']!r} "
                f"and document_prefix={model.encoder['document_prefix']!r}."
            )


def _print_commit(version: int, as_json: bool) -> None:
    if as_json:
        print_json({"model_version": version})
    else:
        print_text(f"Version {version} is committed, and its rollout has started.")


def _wait_for_activation(coordinator: "CoordinatorClient", version: int, timeout_s: float) -> None:
    print_diagnostic(
        f"Waiting until the sites have built version {version}; `tenbridge status` shows progress."
    )
    coordinator.wait_for_version(version, timeout_s)
    print_diagnostic(f"Version {version} is active.")


def _format_measure(measure: tuple[str, float]) -> str:
    """A version number can have 13 digits, of which the format `g` keeps six."""
    name, value = measure
    return f"{name}={value:.0f}" if value % 1 == 0 else f"{name}={value:g}"


def _describe_origin(model: "ModelInfo") -> str:
    if model.rollback_of is not None:
        return f"rollback to {model.rollback_of}"
    if model.round:
        privacy = "" if model.private_updates else ", updates not private"
        content = "" if model.training_skip_reason is None else ", statistics only"
        return f"round {model.round} ({len(model.contributors)} sites{content}{privacy})"
    return "initial" if model.version == 1 else "published"
