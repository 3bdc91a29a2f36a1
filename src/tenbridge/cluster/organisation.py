"""An organisation's provisioning directory: its authority, its API tokens and one kit per process."""

from collections.abc import Sequence
from datetime import timedelta
from functools import cached_property
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID

from tenbridge.cluster.descriptions import OrganisationDescription, ProcessDescription
from tenbridge.config import Section, TokenEntry, TokenRole, encode_config, load_config, split_address
from tenbridge.errors import ConfigurationError
from tenbridge.files import write_atomically
from tenbridge.security import certificates
from tenbridge.security.certificates import CertificateAuthority
from tenbridge.security.tokens import create_secret, create_token

# File names within a kit.
CA_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
CONFIG_FILE = "config.toml"
CONSORTIUM_FILE = "consortium.toml"
KEY_FILE = "key.pem"
SIGNING_KEY_FILE = "signing-key.pem"
_DESCRIPTION_FILE = "description.toml"

PUBLIC_MODE = 0o644


class IssuedTokens(Section, frozen=True, kw_only=True):
    """`secrets` maps roles to bearer tokens. Kits receive only the hashes in `entries`."""

    secrets: dict[str, str]
    entries: tuple[TokenEntry, ...]
    pseudonym_key: str | None = None


class OrganisationDirectory:
    """Every `ensure_` method keeps what exists, so provisioning can be repeated or resumed."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.ca_file = path / CA_FILE
        self.entry_file = path / "entry.toml"
        self.kits_directory = path / "kits"
        self.tokens_file = path / "private" / "tokens.toml"
        self.signing_key_file = path / "private" / SIGNING_KEY_FILE
        self._ca_key_file = path / "private" / "ca-key.pem"

    @cached_property
    def authority(self) -> CertificateAuthority:
        try:
            return CertificateAuthority.decode(self.ca_file.read_bytes(), self._ca_key_file.read_bytes())
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"directory={self.path} has no usable authority: {error}") from error

    def ensure_authority(self, organisation: str) -> str:
        """Return the PEM certificate of the organisation's authority."""
        if not self.ca_file.exists():
            self._ca_key_file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            authority = CertificateAuthority.create(organisation)
            write_atomically(self._ca_key_file, certificates.encode_private_key(authority.private_key))
            write_atomically(
                self.ca_file, certificates.encode_certificate(authority.certificate), PUBLIC_MODE
            )
        if self.authority.organisation != organisation:
            raise ConfigurationError(
                f"directory={self.path} belongs to {self.authority.organisation!r}, not to {organisation!r}"
            )
        return self.ca_file.read_text()

    def ensure_signing_key(self) -> str:
        """Return the PEM public key that verifies the operator's manifests and rollout records."""
        if not self.signing_key_file.exists():
            key_pem = certificates.encode_private_key(Ed25519PrivateKey.generate())
            write_atomically(self.signing_key_file, key_pem)
        key = serialization.load_pem_private_key(self.signing_key_file.read_bytes(), password=None)
        public_format = serialization.PublicFormat.SubjectPublicKeyInfo
        return key.public_key().public_bytes(serialization.Encoding.PEM, public_format).decode()

    def ensure_tokens(self, roles: Sequence[TokenRole]) -> tuple[TokenEntry, ...]:
        if not self.tokens_file.exists():
            created = {role: create_token(role, role) for role in roles}
            tokens = IssuedTokens(
                secrets={role: secret for role, (secret, _) in created.items()},
                entries=tuple(entry for _, entry in created.values()),
                pseudonym_key=create_secret(),
            )
            write_atomically(self.tokens_file, encode_config(tokens))
        return self.load_tokens().entries

    def load_tokens(self) -> IssuedTokens:
        return load_config(self.tokens_file, IssuedTokens)

    def ensure_kit(
        self, organisation: OrganisationDescription, process: ProcessDescription, files: dict[str, bytes]
    ) -> None:
        """Create the missing files of a kit: its key, its certificate, the trust root and `files`.

        Existing files may hold manual edits. So they stay, and a changed description is refused.
        """
        kit = self.kits_directory / process.name
        kit.mkdir(mode=0o700, parents=True, exist_ok=True)
        paths = {name: getattr(organisation, name) for name in OrganisationDescription.__struct_fields__}
        description = encode_config(process) + encode_config(OrganisationDescription(**paths))
        description_file = kit / _DESCRIPTION_FILE
        if description_file.exists() and description_file.read_bytes() != description:
            raise ConfigurationError(
                f"name={process.name!r} is described differently in {description_file}; "
                "delete that kit to generate it again"
            )
        files = {_DESCRIPTION_FILE: description, CA_FILE: self.ca_file.read_bytes(), **files}
        key_pem = certificates.encode_private_key(certificates.generate_private_key())
        for name, content in {**files, KEY_FILE: key_pem}.items():
            if not (kit / name).exists():
                write_atomically(kit / name, content)
        if not (kit / CERTIFICATE_FILE).exists():
            hosts = [split_address(address)[0] for address in process.addresses]
            self._write_certificate(kit, process.role, hosts, certificates.PROCESS_VALIDITY)

    def discard_identity(self, name: str) -> None:
        """Let the next `ensure_kit` give process `name` a new key, also for another address."""
        for file_name in (CERTIFICATE_FILE, KEY_FILE, _DESCRIPTION_FILE):
            (self.kits_directory / name / file_name).unlink(missing_ok=True)

    def renew_certificate(self, name: str, validity: timedelta) -> x509.Certificate:
        """Reissue the certificate of process `name` for its existing key, so that only one file changes."""
        kit = self.kits_directory / name
        if not (kit / CERTIFICATE_FILE).is_file():
            raise ConfigurationError(f"name={name!r} has no kit in {self.kits_directory}")
        previous = x509.load_pem_x509_certificate((kit / CERTIFICATE_FILE).read_bytes())
        role = certificates.get_subject_attribute(previous, NameOID.ORGANIZATIONAL_UNIT_NAME)
        return self._write_certificate(kit, role, certificates.list_certificate_hosts(previous), validity)

    def write_entry(self, entry: Section) -> None:
        write_atomically(self.entry_file, encode_config(entry), PUBLIC_MODE)

    def _write_certificate(
        self, kit: Path, role: str, hosts: Sequence[str], validity: timedelta
    ) -> x509.Certificate:
        public_key = certificates.decode_private_key((kit / KEY_FILE).read_bytes()).public_key()
        certificate = self.authority.issue_certificate(
            public_key, role=role, name=kit.name, hosts=hosts, validity=validity
        )
        write_atomically(kit / CERTIFICATE_FILE, certificates.encode_certificate(certificate), PUBLIC_MODE)
        return certificate
