"""Replaces a dead node by an empty one of the same name, unless that could lose acknowledged writes."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from tenbridge.client import Client
from tenbridge.cluster.descriptions import SiteDescription
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.organisation import CONFIG_FILE, CONSORTIUM_FILE, ENTRY_FILE, OrganisationDirectory
from tenbridge.cluster.provisioning import (
    check_consortium_trust,
    check_site_description,
    install_consortium,
    provision_site,
)
from tenbridge.cluster.resizing import open_admin_client
from tenbridge.cluster.restore import discard_shard_data
from tenbridge.cluster.rotation import revoke_certificates
from tenbridge.cluster.state import load_cluster_state
from tenbridge.config import Consortium, SiteEntry, load_config
from tenbridge.errors import ConfigurationError, ConflictError
from tenbridge.files import write_atomically
from tenbridge.protocol.api import StatusResponse
from tenbridge.protocol.placement import SitePlacement
from tenbridge.protocol.status import ReplicaStatus
from tenbridge.storage.generation import read_clock_generation


def _list_participants(site: SiteEntry, status: StatusResponse, shard: int) -> list[str]:
    """Return the nodes that may be voters of `shard`, according to any replica that answers."""
    replicas = [each for node in status.nodes for each in node.replicas if each.shard == shard]
    names = {name for each in replicas if each.configuration for name in each.configuration.participants}
    return sorted(names or (node.name for node in site.get_replica_nodes(shard)))


def list_replacement_risks(site: SiteEntry, status: StatusResponse, name: str) -> list[str]:
    """An acknowledged write is on a majority of the voters, so it may exist on only two of them.

    All voters but one, which is the dead node if that votes, must therefore answer and still have their
    logs. They need not have caught up: after a restart they cannot, until the dead node is replaced. A
    rolled-back disk looks intact, so one of them must also hold the newest entry that the gateways have seen.
    """
    replicas = {(node.name, each.shard): each for node in status.nodes for each in node.replicas}
    shards_by_risk: dict[str, list[int]] = {}
    for shard in next(node.shards for node in site.nodes if node.name == name):
        participants = _list_participants(site, status, shard)
        others = [other for other in participants if other != name]
        risks = [] if others else ["there is no other replica of"]
        has_committed_entries = False
        for other in others:
            if (replica := replicas.get((other, shard))) is None:
                risks.append(f"{other} does not answer for")
            elif not replica.has_history:
                risks.append(f"{other} has lost its copy of")
            else:
                has_committed_entries |= not replica.lacks_committed_entry
        if name not in participants and len(risks) == 1:
            risks.clear()
        if not risks and not has_committed_entries:
            risks.append("no other node has the last writes that a gateway saw in")
        for risk in risks:
            shards_by_risk.setdefault(risk, []).append(shard)
    return [f"{risk} shards {shards}" for risk, shards in shards_by_risk.items()]


def replace_local_node(launcher: Launcher, name: str, *, accept_data_loss: bool, timeout_s: float) -> None:
    """The node's audit log stays."""
    state = load_cluster_state(launcher.directory)
    process = next((each for each in state.processes if each.name == name and each.role == "node"), None)
    if process is None:
        raise ConfigurationError(f"name={name!r} is not a node of the cluster in {launcher.directory}")
    access = state.get_site(process.site)
    site = load_config(Path(process.kit_directory, ENTRY_FILE), SiteEntry)
    with Client(access.gateway_urls, access.tokens["admin"], state.ca_file) as client:
        config_changes = _plan_replacement(client, site, name, accept_data_loss)
    launcher.stop_processes([name], grace_period_s=0)
    _update_config(Path(process.kit_directory), config_changes)
    if (data_directory := Path(process.data_directory)).exists():
        discard_shard_data(data_directory)
    launcher.start_process(name, timeout_s)


def replace_deployed_node(
    description: SiteDescription, directory: OrganisationDirectory, name: str, *, accept_data_loss: bool
) -> None:
    """Revoke the node's certificates, and issue it a new key and certificate for its described address."""
    previous = load_config(directory.entry_file, SiteEntry)
    node = next((each for each in description.nodes if each.name == name), None)
    kit = directory.kits_directory / name
    if node is None or name not in [each.name for each in previous.nodes]:
        raise ConfigurationError(f"name={name!r} is not a provisioned node of site={description.name!r}")
    consortium = load_config(kit / CONSORTIUM_FILE, Consortium)
    _check_other_addresses(previous, description, name)
    check_site_description(description, directory, replaced_name=name)
    other_sites = tuple(site for site in consortium.sites if site.name != description.name)
    check_consortium_trust(directory, msgspec.structs.replace(consortium, sites=other_sites))
    with open_admin_client(description, directory) as client:
        config_changes = _plan_replacement(client, previous, name, accept_data_loss)
    _update_config(kit, config_changes | {"listen_address": node.get_listen_address(node.address)})
    directory.discard_identity(name)
    revoke_certificates(directory, name)
    entry = provision_site(description, directory)
    sites = tuple(entry if site.name == entry.name else site for site in consortium.sites)
    install_consortium(directory, msgspec.structs.replace(consortium, sites=sites))


def _check_other_addresses(previous: SiteEntry, description: SiteDescription, name: str) -> None:
    addresses = {node.name: node.address for node in previous.nodes if node.name != name}
    for node in description.nodes:
        if addresses.get(node.name, node.address) != node.address:
            raise ConfigurationError(
                f"the description also moves name={node.name!r}; keep its address={addresses[node.name]!r} "
                f"until name={name!r} is replaced, and then replace that node"
            )


def _update_config(kit: Path, changes: Mapping[str, int | str]) -> None:
    """Manual edits of the other fields stay. An earlier replacement's `min_generation` does not."""
    config = msgspec.toml.decode((kit / CONFIG_FILE).read_text(encoding="utf-8-sig"))
    config.pop("min_generation", None)
    write_atomically(kit / CONFIG_FILE, msgspec.toml.encode({**config, **changes}))


def _holds_earlier_generation(status: StatusResponse, name: str) -> bool:
    own_replicas = next(node.replicas for node in status.nodes if node.name == name)
    return any(
        replica.shard == own.shard and replica.generation > own.generation
        for own in own_replicas
        for node in status.nodes
        for replica in node.replicas
    )


def _is_site_proven_open(site: SiteEntry, status: StatusResponse, name: str) -> bool:
    """The policy cannot be read while shard 0 waits for the replacement, so this uses local state.

    A shard adopts its record after a majority of shard 0 has logged the closure. A restarted replica that
    waits has only applied what it had flushed, and reports the records and closures in the rest of its log.
    """
    other_nodes = [node for node in status.nodes if node.name != name]
    open_revision = max((node.policy_revision for node in other_nodes if not node.closed_reason), default=0)
    if any(node.closed_reason and node.policy_revision >= open_revision for node in status.nodes):
        return False

    def list_current_peers(shard: int) -> list[ReplicaStatus]:
        peers = [each for node in other_nodes for each in node.replicas if each.shard == shard]
        generation = max((each.generation for each in peers), default=0)
        return [each for each in peers if each.generation == generation]

    def list_initialized_peers(shard: int) -> list[ReplicaStatus]:
        return [each for each in list_current_peers(shard) if each.is_initialized]

    policy_peers, policy_voters = list_initialized_peers(0), _list_participants(site, status, 0)
    is_policy_current = any(each.caught_up for each in policy_peers)
    applied_index = max((each.applied_index for each in policy_peers), default=0)
    if not is_policy_current and any(
        each.logged_loss_index > applied_index for each in list_current_peers(0)
    ):
        return False
    voter_count = sum(
        each in policy_peers for node in other_nodes if node.name in policy_voters for each in node.replicas
    )
    has_every_closure = is_policy_current or 2 * voter_count >= len(policy_voters)
    for shard in next(node.shards for node in site.nodes if node.name == name):
        if not (peers := list_initialized_peers(shard)):
            return False
        # Generation 0 is that of earlier releases, which marked no shard after a loss.
        if not has_every_closure and any(each.has_lost_data or not each.generation for each in peers):
            return False
    return True


def _plan_replacement(client: Client, site: SiteEntry, name: str, accept_data_loss: bool) -> dict[str, int]:
    """Return the changes to the node's configuration.

    Shard 0 may be unavailable until the replacement runs, so the replacement itself closes the site.
    """
    status = client.get_status()
    if status.placement is not None:
        site = SitePlacement(
            status.placement.revision, site.shard_count, status.placement.nodes
        ).update_entry(site)
    if name not in [node.name for node in status.nodes]:
        raise ConflictError(f"name={name!r} is no longer a node of site={site.name!r}")
    own_replicas = next(node.replicas for node in status.nodes if node.name == name)
    if any(replica.caught_up for replica in own_replicas):
        raise ConflictError(f"name={name!r} is serving; stop it first if it must be replaced")
    may_discard_disk = accept_data_loss or _is_site_proven_open(site, status, name)
    if not may_discard_disk and _holds_earlier_generation(status, name):
        raise ConflictError(
            f"name={name!r} has a disk from before the loss of data, which may hold the only copy of the "
            "lost writes. Bring back its peers' disks of that time too, or pass --accept-data-loss"
        )
    if (risks := list_replacement_risks(site, status, name)) and not accept_data_loss:
        raise ConflictError(
            f"replacing name={name!r} could lose acknowledged writes: {'; '.join(risks)}. "
            "Bring those copies back, restore a backup, or pass --accept-data-loss"
        )
    if not may_discard_disk and not own_replicas:
        raise ConflictError(
            f"the site is closed or may have lost data, and name={name!r} does not answer, so its disk may "
            "hold the only copy of the lost writes. Start it, reopen the site, or pass --accept-data-loss"
        )
    generations = [replica.generation + 1 for node in status.nodes for replica in node.replicas]
    return {"min_generation": max([read_clock_generation(), *generations])} if risks else {}
