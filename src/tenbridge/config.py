"""Configuration files: one per process, and the consortium file that all of them share."""

import logging
import tomllib
from pathlib import Path
from typing import Annotated, Literal, TypeVar, get_args

import msgspec
from msgspec import Meta, Struct

from tenbridge.errors import ConfigurationError
from tenbridge.limits import MAX_LEXICAL_WEIGHT
from tenbridge.validation import convert_value

logger = logging.getLogger(__name__)

Seconds = Annotated[float, Meta(gt=0, le=1e9)]
Name = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,62}$")]
# host:port, with a port of at most 65535.
Address = Annotated[
    str, Meta(pattern=r"^.+:([1-5]?[0-9]{1,4}|6[0-4][0-9]{3}|65[0-4][0-9]{2}|655[0-2][0-9]|6553[0-5])$")
]
ProcessCount = Annotated[int, Meta(ge=1, le=256)]
Serial = Annotated[str, Meta(pattern=r"^[1-9a-f][0-9a-f]{0,39}$")]
TokenRole = Literal["analyst", "loader", "approver", "auditor", "admin"]
ALL_ROLES: tuple[TokenRole, ...] = get_args(TokenRole)

# The organisation in the coordinators' certificates. No site may use this name.
OPERATOR = "consortium"


class Section(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True):
    """Base of all configuration tables: a misspelt key is an error."""


class Settings(Section, kw_only=True, frozen=True):
    """Consortium-wide settings, described in docs/reference/configuration.md."""

    min_coverage: Annotated[float, Meta(gt=0, le=1)] = 0.9
    round_interval_s: Seconds = 21_600
    round_timeout_s: Seconds = 1_800
    first_round_document_count: Annotated[int, Meta(ge=0)] = 5_000
    min_round_participants: Annotated[int, Meta(ge=1)] = 1
    # From this many members on, a word reaches a model only if three sites hold it. Too few ordinary words of
    # a smaller consortium do so: three members lose about 0.05 nDCG@10 (journal/names-in-models.md).
    vocabulary_member_count: Annotated[int, Meta(ge=3)] = 7
    release_gate_tolerance: Annotated[float, Meta(ge=0, le=1)] = 0.1
    # Unless it is set, each round chooses the weight on held-out pairs.
    lexical_weight: Annotated[float, Meta(ge=0, le=MAX_LEXICAL_WEIGHT)] | None = None
    rollout_timeout_s: Seconds = 19_800
    # Documents per second per site; 0 is no limit. It caps a backfill's load, and is off because builds pace
    # themselves. Set it where they share hardware with other services (journal/background-work.md).
    reembed_rate_limit: Annotated[float, Meta(ge=0)] = 0
    recall_target: Annotated[float, Meta(gt=0, le=1)] = 0.95
    lease_duration_s: Annotated[float, Meta(ge=2, le=25)] = 2.5
    erasure_deadline_s: Annotated[float, Meta(ge=2, le=1e9)] = 86_400
    repair_delay_s: Seconds = 300
    max_hedges: Annotated[int, Meta(ge=0, le=2)] = 2
    encoder_buckets: Annotated[int, Meta(ge=256, le=1 << 20)] = 1 << 16
    # Documents per second per node; 0 is no limit. It only slows a backfill, so it is off. Set it
    # to rehearse a migration at the speed of a production encoder (journal/hashed-encoder.md).
    encoder_max_documents_per_s: Annotated[float, Meta(ge=0)] = 0


class NodeEntry(Section, kw_only=True, frozen=True):
    name: Name
    address: Address
    shards: tuple[int, ...]


class SiteEntry(Section, kw_only=True, frozen=True):
    """`nodes` is the placement at `placement_revision`. Running processes learn later ones from the site."""

    name: Name
    ca_certificate: str
    shard_count: Annotated[int, Meta(ge=1, le=64)]
    nodes: tuple[NodeEntry, ...]
    revoked_serials: tuple[Serial, ...] = ()
    placement_revision: Annotated[int, Meta(ge=0, le=2**53)] = 0

    def is_described_by(self, entry: "SiteEntry") -> bool:
        """Return whether `entry` equals this one, or differs only by the moves of replicas since."""
        if entry.placement_revision < self.placement_revision:
            entry = msgspec.structs.replace(
                entry, nodes=self.nodes, placement_revision=self.placement_revision
            )
        return entry == self

    def get_replica_nodes(self, shard: int) -> tuple[NodeEntry, ...]:
        return tuple(node for node in self.nodes if shard in node.shards)

    def check_placement(self) -> None:
        shards = sorted({shard for node in self.nodes for shard in node.shards})
        if shards != list(range(self.shard_count)):
            raise ConfigurationError(
                f"site={self.name!r}: shards={shards} with shard_count={self.shard_count}"
            )


class CoordinatorEntry(Section, kw_only=True, frozen=True):
    name: Name
    address: Address
    url: str


class Consortium(Section, kw_only=True, frozen=True):
    """Public facts about all members. It holds no secret."""

    ca_certificate: str
    signing_public_key: str
    coordinators: tuple[CoordinatorEntry, ...]
    sites: tuple[SiteEntry, ...]
    settings: Settings = Settings()
    # Increases whenever the members or the settings change.
    revision: Annotated[int, Meta(ge=0, le=2**53)] = 0
    revoked_serials: tuple[Serial, ...] = ()

    def get_site(self, name: str) -> SiteEntry:
        for site in self.sites:
            if site.name == name:
                return site
        raise ConfigurationError(f"site={name!r} is not listed in the consortium file")


class Principal(Section, kw_only=True, frozen=True):
    """An authenticated user, in the role that permits the request."""

    name: str
    role: TokenRole

    def list_roles(self) -> list[TokenRole]:
        return [self.role]


class TokenEntry(Principal, kw_only=True, frozen=True):
    sha256: str


class ProcessConfig(Section, kw_only=True, frozen=True):
    """Relative paths are resolved against the directory of the configuration file."""

    name: Name
    consortium_file: Path
    certificate_file: Path
    key_file: Path
    data_directory: Path
    entry_file: Path | None = None


class AuditConfig(Section, kw_only=True, frozen=True):
    """`directory` defaults to `audit` in `data_directory`. Only archived files are ever deleted."""

    directory: Path | None = None
    max_file_bytes: Annotated[int, Meta(ge=1024)] = 64 << 20
    retention_s: Seconds = 30 * 86_400
    max_total_bytes: Annotated[int, Meta(ge=1024)] | None = None


class SiteProcessConfig(ProcessConfig, kw_only=True, frozen=True):
    site: Name
    audit: AuditConfig = AuditConfig()


class NodeConfig(SiteProcessConfig, kw_only=True, frozen=True):
    """`train` and `excluded_terms` only add restrictions to the site's policy.

    `replace --accept-data-loss` sets `min_generation`: an empty replica starts a generation of at least that
    number. Earlier releases set `data_loss_id` instead, which has no effect.
    """

    listen_address: Address
    train: bool = True
    excluded_terms: tuple[str, ...] = ()
    min_generation: Annotated[int, Meta(ge=0, lt=1 << 36)] = 0
    data_loss_id: str | None = None


class OidcConfig(Section, kw_only=True, frozen=True):
    """`roles` maps values of `role_claim` to roles. `ca_file` replaces the trust roots for `jwks_url`."""

    issuer: Annotated[str, Meta(min_length=1)]
    audience: Annotated[str, Meta(min_length=1)]
    jwks_url: Annotated[str, Meta(pattern=r"^https://")]
    roles: dict[str, TokenRole]
    role_claim: str = "roles"
    name_claim: str = "sub"
    ca_file: Path | None = None


class WebhookConfig(Section, kw_only=True, frozen=True):
    """Receives watch events. Plain HTTP is for loopback only. `ca_file` replaces the trust roots."""

    url: Annotated[
        str, Meta(pattern=r"^(https://[^/]|http://(127\.0\.0\.1|localhost|\[::1\])(:[0-9]+)?(/|$))")
    ]
    secret: Annotated[str, Meta(min_length=32)]
    ca_file: Path | None = None


class GatewayConfig(SiteProcessConfig, kw_only=True, frozen=True):
    """A site's gateways share the secret `pseudonym_key`. Without it, pseudonyms change at each start."""

    https_address: Address
    tokens: tuple[TokenEntry, ...]
    oidc: OidcConfig | None = None
    webhook: WebhookConfig | None = None
    pseudonym_key: Annotated[str, Meta(min_length=32)] | None = None
    # Shows auditors what was searched for. It is off because erasure cannot remove text from a hash chain.
    # Turn it on where retention rules require the text (journal/audit-log.md).
    record_query_text: bool = False
    # The share of the machine's cores that the gateway may use. `max_processes` overrides it.
    cpu_share: Annotated[float, Meta(gt=0, le=1)] = 1.0
    min_processes: ProcessCount = 1
    max_processes: ProcessCount | None = None

    def __post_init__(self) -> None:
        if self.max_processes is not None and self.min_processes > self.max_processes:
            raise ValueError(f"min_processes={self.min_processes} exceeds max_processes={self.max_processes}")


class EtcdConfig(Section, kw_only=True, frozen=True):
    urls: tuple[str, ...]
    ca_file: Path
    certificate_file: Path
    key_file: Path


class CoordinatorConfig(ProcessConfig, kw_only=True, frozen=True):
    """Without `etcd`, the registry is a SQLite file in `data_directory`."""

    listen_address: Address
    https_address: Address
    signing_key_file: Path
    tokens: tuple[TokenEntry, ...]
    etcd: EtcdConfig | None = None


SectionT = TypeVar("SectionT", bound=Section)
ProcessConfigT = TypeVar("ProcessConfigT", bound=ProcessConfig)


def load_config(path: Path, config_type: type[SectionT]) -> SectionT:
    """Read a TOML file. The error of a bad file names the file, the field and the value."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return convert_value(table, config_type, dec_hook=lambda _, value: path.absolute().parent / value)
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"{path}: {error}") from error


def load_consortium(config: ProcessConfig) -> Consortium:
    """Return the consortium, with the site's own `entry_file` in place of what the file lists for that site.

    So an altered file can add no authority or node to the site and undo no revocation, and the site's own
    revocations do not wait for the operator.
    """
    consortium = load_config(config.consortium_file, Consortium)
    for site in consortium.sites:
        site.check_placement()
        if site is not consortium.get_site(site.name):
            raise ConfigurationError(f"{config.consortium_file}: name={site.name!r} is used by two sites")
    if config.entry_file is None:
        return consortium
    own_entry = load_config(config.entry_file, SiteEntry)
    if not own_entry.is_described_by(consortium.get_site(own_entry.name)):
        logger.warning(
            "consortium_file=%s differs from entry_file=%s; entry_file applies",
            config.consortium_file,
            config.entry_file,
        )
    sites = tuple(own_entry if site.name == own_entry.name else site for site in consortium.sites)
    return msgspec.structs.replace(consortium, sites=sites)


def prepare_process(path: Path, config_type: type[ProcessConfigT]) -> tuple[ProcessConfigT, Consortium]:
    """Read a server's configuration and its consortium file, and create its data directory."""
    config = load_config(path, config_type)
    if not config.consortium_file.is_file():
        raise ConfigurationError(f"{path}: consortium_file={config.consortium_file} is not a file")
    consortium = load_consortium(config)
    try:
        config.data_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigurationError(
            f"{path}: data_directory={config.data_directory}: {error.strerror}"
        ) from error
    return config, consortium


def encode_config(config: Section) -> bytes:
    return msgspec.toml.encode(config, enc_hook=str)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
