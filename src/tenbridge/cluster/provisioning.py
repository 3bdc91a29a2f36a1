"""Provisioning across organisations. Only public entries and the consortium file pass between them.

1. Each site and the operator provision their own directory and hand over `entry.toml`.
2. The operator assembles the entries into the consortium file and sends it to every member.
3. Each organisation installs that file in its kits, which checks that its own entry is unchanged.
"""

import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from cryptography.x509.oid import NameOID

from tenbridge.cluster.descriptions import (
    OperatorDescription,
    OrganisationDescription,
    ProcessDescription,
    SiteDescription,
)
from tenbridge.cluster.gateway_settings import read_shared_settings
from tenbridge.cluster.organisation import (
    CA_FILE,
    CERTIFICATE_FILE,
    CONFIG_FILE,
    CONSORTIUM_FILE,
    ENTRY_FILE,
    KEY_FILE,
    PUBLIC_MODE,
    SIGNING_KEY_FILE,
    OrganisationDirectory,
)
from tenbridge.cluster.services import write_unit_file
from tenbridge.config import (
    ALL_ROLES,
    OPERATOR,
    Consortium,
    CoordinatorConfig,
    CoordinatorEntry,
    EtcdConfig,
    GatewayConfig,
    NodeConfig,
    NodeEntry,
    Settings,
    SiteEntry,
    TokenRole,
    encode_config,
    load_config,
    split_address,
)
from tenbridge.errors import ConfigurationError
from tenbridge.files import write_atomically
from tenbridge.placement.layout import place_shards
from tenbridge.security.certificates import get_subject_attribute
from tenbridge.security.tls import load_authorities

OPERATOR_TOKEN_ROLE: TokenRole = "admin"


def provision_site(
    site: SiteDescription,
    directory: OrganisationDirectory,
    consortium_file: Path = Path(CONSORTIUM_FILE),
    *,
    changes_nodes: bool = False,
) -> SiteEntry:
    """Create a site's authority, tokens and kits. `consortium_file` is relative to each kit.

    With `changes_nodes`, the entry also keeps the nodes that are leaving the site.
    """
    check_site_description(site, directory, changes_nodes=changes_nodes)
    ca_certificate = directory.ensure_authority(site.name)
    previous = load_config(directory.entry_file, SiteEntry) if directory.entry_file.exists() else None
    entry = SiteEntry(
        name=site.name,
        ca_certificate=ca_certificate,
        shard_count=site.shard_count,
        nodes=_create_node_entries(site, previous, changes_nodes),
        revoked_serials=directory.list_revoked_serials(),
        placement_revision=previous.placement_revision if previous else 0,
    )
    if previous is None:
        # Before any certificate is issued, so that an interrupted first run can be resumed.
        directory.write_entry(entry)
    tokens = directory.ensure_tokens(ALL_ROLES, site.gateways)
    pseudonym_key = directory.load_tokens().pseudonym_key
    shared_settings, shared_files = read_shared_settings(site, directory)
    for process in site.processes:
        common = _get_common_fields(site, process, consortium_file)
        common["entry_file"] = Path(ENTRY_FILE)
        address = process.get_listen_address(process.address)
        config = (
            NodeConfig(**common, site=site.name, listen_address=address)
            if process.role == "node"
            else GatewayConfig(
                **common,
                site=site.name,
                https_address=address,
                tokens=tokens,
                pseudonym_key=pseudonym_key,
                cpu_share=_compute_cpu_share(site, process),
            )
        )
        files = {CONFIG_FILE: encode_config(config)}
        if process.role == "gateway" and not (directory.kits_directory / process.name / CONFIG_FILE).exists():
            table = msgspec.toml.decode(files[CONFIG_FILE]) | shared_settings
            files = shared_files | {CONFIG_FILE: msgspec.toml.encode(table)}
        directory.ensure_kit(site, process, files)
        write_unit_file(site, process, directory.kits_directory)
    for node in site.nodes:
        _write_training_fields(site, directory.kits_directory / node.name / CONFIG_FILE)
    directory.write_entry(entry)
    return entry


def check_site_description(
    site: SiteDescription,
    directory: OrganisationDirectory,
    replaced_name: str | None = None,
    *,
    changes_nodes: bool = False,
) -> None:
    """Refuse `site` without changing `directory`. The description of `replaced_name` may differ."""
    _check_distinct_processes(site.processes)
    previous = None
    if directory.entry_file.exists() and directory.list_kits():
        directory.check_owner(site.name)
        previous = load_config(directory.entry_file, SiteEntry)
    _create_node_entries(site, previous, changes_nodes)
    for process in site.processes:
        if process.name != replaced_name:
            directory.check_kit_description(site, process)
        if (config_file := directory.kits_directory / process.name / CONFIG_FILE).exists():
            load_config(config_file, NodeConfig if process.role == "node" else GatewayConfig)


def _create_node_entries(
    site: SiteDescription, previous: SiteEntry | None, changes_nodes: bool
) -> tuple[NodeEntry, ...]:
    """Only the running site moves shards, so they are those of the `previous` entry."""
    layout = place_shards(site.shard_count, site.replica_count, len(site.nodes) - site.spare_count)
    addresses = {node.name: node.address for node in site.nodes}
    shards = dict(zip(addresses, layout + ((),) * site.spare_count, strict=True))
    if previous is None:
        return tuple(NodeEntry(name=name, address=addresses[name], shards=shards[name]) for name in addresses)
    previous_shards = {node.name: node.shards for node in previous.nodes}
    if (previous.shard_count, len(previous.get_replica_nodes(0))) != (site.shard_count, site.replica_count):
        is_same = False
    elif changes_nodes or previous.placement_revision:
        is_same = changes_nodes or previous_shards.keys() == addresses.keys()
    else:
        is_same = previous_shards == shards
    if not is_same:
        raise ConfigurationError(
            f"site={previous.name!r} was provisioned with shards={previous_shards}, but the description "
            f"gives shards={shards}; shards cannot move between node names, except by `tenbridge provision "
            "resize`, which keeps shard_count and replica_count"
        )
    return tuple(
        msgspec.structs.replace(node, address=addresses.get(node.name, node.address))
        for node in previous.nodes
    )


def _compute_cpu_share(site: SiteDescription, process: ProcessDescription) -> float:
    """The site's processes on one host get equal shares."""
    hosts = [split_address(each.address)[0] for each in site.processes]
    return 1 / hosts.count(split_address(process.address)[0])


def provision_operator(
    operator: OperatorDescription,
    directory: OrganisationDirectory,
    consortium_file: Path = Path(CONSORTIUM_FILE),
) -> Consortium:
    """Create the operator's authority, signing key, token and kits. Its entry lists no sites yet."""
    _check_distinct_processes(operator.processes)
    for process in operator.processes:
        directory.check_kit_description(operator, process)
    entry = Consortium(
        ca_certificate=directory.ensure_authority(OPERATOR),
        signing_public_key=directory.ensure_signing_key(),
        coordinators=tuple(
            CoordinatorEntry(name=coordinator.name, address=coordinator.address, url=coordinator.url)
            for coordinator in operator.coordinators
        ),
        sites=(),
        revoked_serials=directory.list_revoked_serials(),
    )
    if not directory.entry_file.exists():
        directory.write_entry(entry)
    tokens = directory.ensure_tokens([OPERATOR_TOKEN_ROLE], operator.coordinators)
    etcd = EtcdConfig(
        urls=tuple(member.url for member in operator.etcd),
        ca_file=Path(CA_FILE),
        certificate_file=Path(CERTIFICATE_FILE),
        key_file=Path(KEY_FILE),
    )
    for member in operator.etcd:
        directory.ensure_kit(operator, member, {})
        write_unit_file(operator, member, directory.kits_directory)
    for coordinator in operator.coordinators:
        config = CoordinatorConfig(
            **_get_common_fields(operator, coordinator, consortium_file),
            listen_address=coordinator.get_listen_address(coordinator.address),
            https_address=coordinator.get_listen_address(coordinator.https_address),
            signing_key_file=Path(SIGNING_KEY_FILE),
            tokens=tokens,
            etcd=etcd if operator.etcd else None,
        )
        files = {
            CONFIG_FILE: encode_config(config),
            SIGNING_KEY_FILE: directory.signing_key_file.read_bytes(),
        }
        directory.ensure_kit(operator, coordinator, files)
        write_unit_file(operator, coordinator, directory.kits_directory)
    directory.write_entry(entry)
    return entry


def assemble_consortium(operator: Consortium, sites: Sequence[SiteEntry], settings: Settings) -> Consortium:
    """Check the members' entries and join them."""
    _check_distinct("site", [OPERATOR, *(site.name for site in sites)])
    _check_distinct_processes([*operator.coordinators, *(node for site in sites for node in site.nodes)])
    for site in sites:
        _check_site_entry(site)
    ordered_sites = tuple(sorted(sites, key=lambda site: site.name))
    return msgspec.structs.replace(operator, sites=ordered_sites, settings=settings)


def write_consortium_file(
    directory: OrganisationDirectory, entry_files: Sequence[Path], overrides: Mapping[str, object]
) -> Path:
    """Assemble the file in the operator's `directory`. It keeps the settings of the file it replaces."""
    own_entry = directory.load_entry()
    if not isinstance(own_entry, Consortium):
        raise ConfigurationError(
            f"directory={directory.path} belongs to {own_entry.name!r}, not to the operator"
        )
    path = directory.path / CONSORTIUM_FILE
    previous = load_config(path, Consortium) if path.exists() else None
    consortium = assemble_consortium(
        own_entry,
        [load_config(entry_file, SiteEntry) for entry_file in entry_files],
        override_settings(previous.settings if previous else Settings(), overrides),
    )
    consortium = msgspec.structs.replace(consortium, revision=_select_revision(previous, consortium))
    check_consortium_trust(directory, consortium)
    write_atomically(path, encode_config(consortium), PUBLIC_MODE)
    return path


def _select_revision(previous: Consortium | None, consortium: Consortium) -> int:
    """A new revision is at least the Unix time, so that it also increases after the previous file is lost."""
    if previous is None:
        return int(time.time())
    has_same_members = [site.name for site in previous.sites] == [site.name for site in consortium.sites]
    if has_same_members and previous.settings == consortium.settings:
        return previous.revision
    return max(previous.revision + 1, int(time.time()))


def install_consortium(directory: OrganisationDirectory, consortium: Consortium) -> list[Path]:
    """Write the consortium file into the organisation's kits, and return those kits.

    An altered entry could add a foreign node to a site's shard groups, so it is refused.
    """
    organisation = directory.authority.organisation
    own_entry = directory.load_entry()
    if isinstance(own_entry, Consortium):
        own_entry = msgspec.structs.replace(own_entry, revision=consortium.revision)
        is_unchanged = assemble_consortium(own_entry, consortium.sites, consortium.settings) == consortium
    else:
        _check_distinct("site", [site.name for site in consortium.sites])
        is_unchanged = own_entry.is_described_by(consortium.get_site(organisation))
    if not is_unchanged:
        raise ConfigurationError(
            f"the consortium file's entry for {organisation!r} differs from {directory.entry_file}"
        )
    check_consortium_trust(directory, consortium)
    kits = _list_configured_kits(directory)
    for kit in kits:
        write_atomically(kit / CONSORTIUM_FILE, encode_config(consortium), PUBLIC_MODE)
    return kits


def check_consortium_trust(directory: OrganisationDirectory, consortium: Consortium) -> None:
    """Refuse a `consortium` with a damaged certificate, or a part that is older than in any kit."""
    for name, entry in _get_entries(consortium).items():
        load_authorities(name, entry.ca_certificate)
    for kit in _list_configured_kits(directory):
        if part := _find_outdated_part(consortium, kit / CONSORTIUM_FILE):
            raise ConfigurationError(
                f"the consortium file's {part} is older than that in {kit / CONSORTIUM_FILE}, and could undo "
                f"a removal, revocation or rotation; if that is intended, delete each kit's {CONSORTIUM_FILE}"
            )


def _list_configured_kits(directory: OrganisationDirectory) -> list[Path]:
    return sorted(path.parent for path in directory.kits_directory.glob(f"*/{CONFIG_FILE}"))


def _find_outdated_part(consortium: Consortium, installed_file: Path) -> str | None:
    """A revocation or rotation keeps the revision. An absent or damaged file can always be replaced."""
    entries = _get_entries(consortium)
    try:
        installed = load_config(installed_file, Consortium)
    except ConfigurationError:
        return None
    if consortium.revision < installed.revision:
        return f"revision={consortium.revision}"
    for name, installed_entry in _get_entries(installed).items():
        if name in entries and _restores_trust(name, entries[name], installed_entry):
            return f"entry for {name!r}"
    return None


def _get_entries(consortium: Consortium) -> dict[str, SiteEntry | Consortium]:
    return {OPERATOR: consortium, **{site.name: site for site in consortium.sites}}


def _restores_trust(name: str, entry: SiteEntry | Consortium, installed: SiteEntry | Consortium) -> bool:
    """A rotation appends the next authority, and then removes the first."""
    authorities = load_authorities(name, entry.ca_certificate)
    lacks_revocation = not set(entry.revoked_serials).issuperset(installed.revoked_serials)
    try:
        installed_authorities = load_authorities(name, installed.ca_certificate)
    except ConfigurationError:
        return lacks_revocation
    if authorities[-1].not_valid_before_utc < installed_authorities[-1].not_valid_before_utc:
        return True
    return not set(authorities).isdisjoint(installed_authorities) and (
        authorities[0] not in installed_authorities or lacks_revocation
    )


def override_settings(settings: Settings, overrides: Mapping[str, object]) -> Settings:
    """Return `settings` with `overrides`, whose values may be the strings of a command line."""
    known_keys = Settings.__struct_fields__
    for key, value in overrides.items():
        if key not in known_keys:
            raise ConfigurationError(f"{key}={value!r}: unknown setting; expected {', '.join(known_keys)}")
        try:
            settings = msgspec.convert(msgspec.to_builtins(settings) | {key: value}, Settings, strict=False)
        except msgspec.ValidationError as error:
            raise ConfigurationError(f"{key}={value}: {str(error).partition(' - at ')[0]}") from error
    return settings


def _get_common_fields(
    organisation: OrganisationDescription, process: ProcessDescription, consortium_file: Path
) -> dict[str, Any]:
    return {
        "name": process.name,
        "consortium_file": consortium_file,
        "certificate_file": Path(CERTIFICATE_FILE),
        "key_file": Path(KEY_FILE),
        "data_directory": organisation.data_directory / process.name,
    }


def _write_training_fields(site: SiteDescription, config_file: Path) -> None:
    """Any node may train for its site, so existing kits get these fields too.

    A field that the description omits keeps its value, so that no manual opt-out is undone.
    """
    fields = {"train": site.train, "excluded_terms": site.excluded_terms}
    if described_fields := {name: value for name, value in fields.items() if value is not None}:
        # The plain table keeps the relative paths that `load_config` would resolve.
        table = msgspec.toml.decode(config_file.read_text(encoding="utf-8-sig"))
        write_atomically(config_file, msgspec.toml.encode(table | described_fields))


def _check_site_entry(site: SiteEntry) -> None:
    for authority in load_authorities(site.name, site.ca_certificate):
        if (organisation := get_subject_attribute(authority, NameOID.ORGANIZATION_NAME)) != site.name:
            raise ConfigurationError(f"site={site.name!r}: ca_certificate belongs to {organisation!r}")
    site.check_placement()


def _check_distinct_processes(processes: Sequence[ProcessDescription | NodeEntry | CoordinatorEntry]) -> None:
    _check_distinct("process name", (process.name for process in processes))
    _check_distinct("address", (process.address for process in processes))


def _check_distinct(field: str, values: Iterable[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise ConfigurationError(f"{field}={value!r} occurs {count} times")
