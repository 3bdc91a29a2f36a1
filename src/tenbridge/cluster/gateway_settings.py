"""The settings that a new gateway's kit takes from the site's other gateways."""

from pathlib import Path
from typing import Any

import msgspec

from tenbridge.cluster.descriptions import SiteDescription
from tenbridge.cluster.organisation import CONFIG_FILE, OrganisationDirectory
from tenbridge.errors import ConfigurationError

# A user gets any of the gateways, and any of them may deliver the events.
_SHARED_NAMES = ("oidc", "webhook", "record_query_text")


def read_shared_settings(
    site: SiteDescription, directory: OrganisationDirectory
) -> tuple[dict[str, Any], dict[str, bytes]]:
    """Return each setting of the first kit that has it, and the files of that kit that it names."""
    settings: dict[str, Any] = {}
    files: dict[str, bytes] = {}
    kits = [directory.kits_directory / gateway.name for gateway in site.gateways]
    if all((kit / CONFIG_FILE).exists() for kit in kits):
        return settings, files
    for kit in (kit for kit in kits if (kit / CONFIG_FILE).exists()):
        table = msgspec.toml.decode((kit / CONFIG_FILE).read_text(encoding="utf-8-sig"))
        for name in (name for name in _SHARED_NAMES if table.get(name) and name not in settings):
            value = settings[name] = table[name]
            ca_file = value.get("ca_file") if isinstance(value, dict) else None
            if ca_file and not Path(ca_file).is_absolute() and ".." not in Path(ca_file).parts:
                try:
                    files[ca_file] = (kit / ca_file).read_bytes()
                except OSError as error:
                    raise ConfigurationError(f"{name}.ca_file of {kit}: {error}") from error
    return settings, files
