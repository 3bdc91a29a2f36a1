"""`tenbridge provision` and `tenbridge preflight`: deployment across separate organisations."""

import hashlib
from datetime import timedelta
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tenbridge.cli.cluster import SettingOptions, parse_settings
from tenbridge.cli.connection import JsonFlag
from tenbridge.cli.output import print_json, print_table, print_text
from tenbridge.cli.servers import ConfigFile

if TYPE_CHECKING:
    from tenbridge.cluster.organisation import OrganisationDirectory

app = typer.Typer(help="Create credentials and kits for a real deployment.", no_args_is_help=True)

ProvisioningDirectory = Annotated[
    Path, typer.Option("--directory", help="Your organisation's private provisioning directory.")
]
DescriptionFile = Annotated[Path, typer.Argument(help="A TOML file of processes, addresses and paths.")]


@app.command("site")
def provision_site(description: DescriptionFile, directory: ProvisioningDirectory) -> None:
    """Create a bank's authority, tokens, kits and public entry."""
    from tenbridge.cluster import descriptions, provisioning
    from tenbridge.config import load_config

    organisation = _open_organisation(directory)
    provisioning.provision_site(load_config(description, descriptions.SiteDescription), organisation)
    _print_contents(organisation)
    print_text(f"Next: send only {organisation.entry_file} to the operator.")


@app.command("operator")
def provision_operator(description: DescriptionFile, directory: ProvisioningDirectory) -> None:
    """Create the operator's authority, signing key, token and kits."""
    from tenbridge.cluster import descriptions, provisioning
    from tenbridge.config import load_config

    organisation = _open_organisation(directory)
    provisioning.provision_operator(load_config(description, descriptions.OperatorDescription), organisation)
    _print_contents(organisation)
    print_text("Next: collect the banks' entries and run `tenbridge provision assemble`.")


@app.command("assemble")
def assemble_consortium(
    entries: Annotated[list[Path], typer.Argument(help="The entry file of every member bank.")],
    directory: ProvisioningDirectory,
    settings: SettingOptions = None,
) -> None:
    """Join the banks' entries into the consortium file (operator)."""
    from tenbridge.cluster import provisioning

    path = provisioning.write_consortium_file(
        _open_organisation(directory), entries, parse_settings(settings)
    )
    install_consortium(path, directory)
    print_text(f"Next: send {path} to every bank.")


@app.command("install")
def install_consortium(
    consortium_file: Annotated[Path, typer.Argument(help="The file from the operator.")],
    directory: ProvisioningDirectory,
) -> None:
    """Check the consortium file and add it to your kits."""
    from tenbridge.cluster import provisioning
    from tenbridge.config import Consortium, load_config

    consortium = load_config(consortium_file, Consortium)
    kits = provisioning.install_consortium(_open_organisation(directory), consortium)
    print_text(f"Members: {', '.join(site.name for site in consortium.sites)}")
    print_text(f"SHA-256: {hashlib.sha256(consortium_file.read_bytes()).hexdigest()}")
    print_text(f"Complete kits: {', '.join(kit.name for kit in kits)}")


@app.command("renew")
def renew_certificate(
    name: Annotated[str, typer.Argument(help="The process name.")],
    directory: ProvisioningDirectory,
    days: Annotated[int, typer.Option(min=1, max=3650, help="Days of validity.")] = 397,
) -> None:
    """Issue a new key and certificate for one process."""
    organisation = _open_organisation(directory)
    expiry = organisation.renew_certificate(name, timedelta(days=days)).not_valid_after_utc
    print_text(f"The certificate in {organisation.kits_directory / name} is valid until {expiry:%F}.")
    print_text("Next: copy key.pem and certificate.pem to the host and reload that process.")


@app.command("revoke")
def revoke_certificates(
    name: Annotated[str, typer.Argument(help="The process name.")], directory: ProvisioningDirectory
) -> None:
    """Revoke all certificates of one process, and put a new key and certificate in its kit."""
    from tenbridge.cluster import rotation

    organisation = _open_organisation(directory)
    print_text(f"Revoked serials: {', '.join(rotation.revoke_certificates(organisation, name))}")
    print_text(f"Next: update and reload {name}, then your other processes.")
    print_text(f"Then have {organisation.entry_file} assembled into the consortium file.")


class RotationStep(StrEnum):
    START = "start"
    SWITCH = "switch"
    FINISH = "finish"


@app.command("rotate-ca")
def rotate_authority(
    step: Annotated[RotationStep, typer.Argument(help="Run the three steps in this order.")],
    directory: ProvisioningDirectory,
) -> None:
    """Replace your certificate authority, with a period in which both are trusted."""
    from tenbridge.cluster import rotation

    organisation = _open_organisation(directory)
    distribution = f"have {organisation.entry_file} assembled into the consortium file"
    if step is RotationStep.START:
        rotation.add_next_authority(organisation)
        print_text(f"Next: update and reload your processes, and {distribution}.")
        print_text(
            f"Run `switch` once every member has reloaded and your API clients use {organisation.ca_file}."
        )
    elif step is RotationStep.SWITCH:
        rotation.switch_authority(organisation)
        print_text("Next: update and reload your processes, one at a time. Then run `finish`.")
    else:
        rotation.remove_previous_authority(organisation)
        print_text(f"Next: update and reload your processes, and {distribution}.")


def run_preflight(
    config_file: ConfigFile,
    offline: Annotated[bool, typer.Option("--offline", help="Do not connect to other processes.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Check an installed kit on its host."""
    from tenbridge.cluster.preflight import run_checks

    results = run_checks(config_file, contact_peers=not offline)
    if as_json:
        print_json(results)
    else:
        print_table(
            ("check", "result", "detail"), [(item.check, item.result, item.detail) for item in results]
        )
    if any(item.result == "failed" for item in results):
        raise typer.Exit(1)


def _open_organisation(directory: Path) -> "OrganisationDirectory":
    from tenbridge.cluster.organisation import OrganisationDirectory

    return OrganisationDirectory(directory)


def _print_contents(organisation: "OrganisationDirectory") -> None:
    print_text(f"Kits, one per process: {organisation.kits_directory}")
    print_text(f"API tokens (secret): {organisation.tokens_file}")
    print_text(f"Trust root for API clients: {organisation.ca_file}")
