"""An organisation's provisioning directory: its authority, its API tokens and one kit per process."""

from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from tenbridge.cluster.descriptions import OrganisationDescription, ProcessDescription
from tenbridge.config import (
    OPERATOR,
    Consortium,
    Section,
    SiteEntry,
    TokenEntry,
    TokenRole,
    encode_config,
    load_config,
    split_address,
)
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
ENTRY_FILE = "entry.toml"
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
        self.entry_file = path / ENTRY_FILE
        self.kits_directory = path / "kits"
        self.tokens_file = path / "private" / "tokens.toml"
        self.signing_key_file = path / "private" / SIGNING_KEY_FILE
        self.ca_key_file = path / "private" / "ca-key.pem"
        self.next_ca_key_file = path / "private" / "next-ca-key.pem"
        self._issued_directory = path / "private" / "issued"
        # The public files are handed to others, and so may be absent.
        self._private_entry_file = self._issued_directory / ENTRY_FILE

    @property
    def authority(self) -> CertificateAuthority:
        try:
            return CertificateAuthority.decode(self.read_authorities(), self.ca_key_file.read_bytes())
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"directory={self.path} has no usable authority: {error}") from error

    def read_authorities(self) -> bytes:
        """Return the PEM bundle. `ca_file` counts only without another copy, as it may be outdated."""
        if self._private_entry_file.exists():
            return str(_read_table(self._private_entry_file)["ca_certificate"]).encode()
        return min(self.kits_directory.glob(f"*/{CA_FILE}"), default=self.ca_file).read_bytes()

    def ensure_authority(self, organisation: str) -> str:
        """Return the PEM certificate of the organisation's authority."""
        self._restore_public_files()
        if not self.ca_file.exists():
            if not self.ca_key_file.exists():
                self.ca_key_file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                key_pem = certificates.encode_private_key(certificates.generate_private_key())
                write_atomically(self.ca_key_file, key_pem)
            key = certificates.decode_private_key(self.ca_key_file.read_bytes())
            authority = CertificateAuthority.create(organisation, key)
            write_atomically(
                self.ca_file, certificates.encode_certificate(authority.certificate), PUBLIC_MODE
            )
        self.check_owner(organisation)
        return self.ca_file.read_text()

    def check_owner(self, organisation: str) -> None:
        if self.authority.organisation != organisation:
            raise ConfigurationError(
                f"directory={self.path} belongs to {self.authority.organisation!r}, not to {organisation!r}"
            )

    def ensure_signing_key(self) -> str:
        """Return the PEM public key that verifies the operator's manifests and rollout records."""
        if not self.signing_key_file.exists():
            if self.entry_file.exists():
                raise ConfigurationError(
                    f"{self.signing_key_file} is missing; restore it from a backup or a coordinator's kit"
                )
            key_pem = certificates.encode_private_key(Ed25519PrivateKey.generate())
            write_atomically(self.signing_key_file, key_pem)
        key = serialization.load_pem_private_key(self.signing_key_file.read_bytes(), password=None)
        public_format = serialization.PublicFormat.SubjectPublicKeyInfo
        return key.public_key().public_bytes(serialization.Encoding.PEM, public_format).decode()

    def ensure_tokens(
        self, roles: Sequence[TokenRole], processes: Sequence[ProcessDescription]
    ) -> tuple[TokenEntry, ...]:
        """Return the tokens for a new kit, without those that were removed from an existing kit.

        `processes` are the described processes that accept tokens.
        """
        tables = map(_read_table, sorted(self.kits_directory.glob(f"*/{CONFIG_FILE}")))
        kit_tokens = [table.get("tokens", []) for table in tables if "https_address" in table]
        if not self.tokens_file.exists():
            if kit_tokens:
                raise ConfigurationError(
                    f"{self.tokens_file} is missing; restore it, or delete the kits of all gateways and "
                    "coordinators to issue new tokens"
                )
            created = {role: create_token(role, role) for role in roles}
            tokens = IssuedTokens(
                secrets={role: secret for role, (secret, _) in created.items()},
                entries=tuple(entry for _, entry in created.values()),
                pseudonym_key=create_secret(),
            )
            write_atomically(self.tokens_file, encode_config(tokens))
            return tokens.entries
        entries = self.load_tokens().entries
        has_current_kit = any((self.kits_directory / each.name / CONFIG_FILE).exists() for each in processes)
        if not has_current_kit and "gateway" in self._list_issued_roles():
            # The deleted kits were the only record of which tokens had been removed.
            # A retired gateway's kit lacks the later removals.
            entries = tuple(entry for entry in entries if entry.role == "admin")
        kit_digests = [{token.get("sha256") for token in each} for each in kit_tokens]
        return tuple(entry for entry in entries if all(entry.sha256 in digests for digests in kit_digests))

    def load_tokens(self) -> IssuedTokens:
        return load_config(self.tokens_file, IssuedTokens)

    def ensure_kit(
        self, organisation: OrganisationDescription, process: ProcessDescription, files: dict[str, bytes]
    ) -> None:
        """Create the missing files of a kit: its key, its certificate, the trust root and `files`.

        Existing files may hold manual edits. So they stay, and a changed description is refused.
        """
        kit = self.kits_directory / process.name
        self.check_kit_description(organisation, process)
        kit.mkdir(mode=0o700, parents=True, exist_ok=True)
        description = _encode_description(organisation, process)
        files = {_DESCRIPTION_FILE: description, CA_FILE: self.read_authorities(), **files}
        for name, content in files.items():
            if not (kit / name).exists():
                (kit / name).parent.mkdir(parents=True, exist_ok=True)
                write_atomically(kit / name, content)
        if not (kit / CERTIFICATE_FILE).exists():
            hosts = [split_address(address)[0] for address in process.addresses]
            self._write_credentials(kit, process.role, hosts, certificates.PROCESS_VALIDITY)

    def check_kit_description(
        self, organisation: OrganisationDescription, process: ProcessDescription
    ) -> None:
        path = self.kits_directory / process.name / _DESCRIPTION_FILE
        if path.exists() and path.read_bytes() != _encode_description(organisation, process):
            raise ConfigurationError(
                f"name={process.name!r} is described differently in {path}; "
                "delete that kit to generate it again"
            )

    def list_kits(self) -> list[Path]:
        return sorted(path.parent for path in self.kits_directory.glob(f"*/{CERTIFICATE_FILE}"))

    def discard_identity(self, name: str) -> None:
        """Let the next `ensure_kit` give process `name` a new key, also for another address."""
        for file_name in (CERTIFICATE_FILE, KEY_FILE, _DESCRIPTION_FILE):
            (self.kits_directory / name / file_name).unlink(missing_ok=True)

    def renew_certificate(self, name: str, validity: timedelta) -> x509.Certificate:
        """Give process `name` a new key and certificate. The earlier certificate stays valid."""
        kit = self.kits_directory / name
        if kit not in self.list_kits():
            raise ConfigurationError(f"name={name!r} has no kit in {self.kits_directory}")
        previous = x509.load_pem_x509_certificate((kit / CERTIFICATE_FILE).read_bytes())
        role = certificates.get_subject_attribute(previous, NameOID.ORGANIZATIONAL_UNIT_NAME)
        return self._write_credentials(kit, role, certificates.list_certificate_hosts(previous), validity)

    def list_issued_certificates(self, name: str) -> list[x509.Certificate]:
        """Return every certificate of process `name`, also if its kit has been deleted."""
        paths = [path for path in self._issued_directory.glob("*/*.pem") if path.parent.name == name]
        if not paths:
            raise ConfigurationError(f"name={name!r} has no certificate in {self._issued_directory}")
        return [x509.load_pem_x509_certificate(path.read_bytes()) for path in paths]

    def write_authorities(self, authorities: Sequence[x509.Certificate]) -> None:
        """Make `authorities` the trust roots of the API clients, the kits and the entry."""
        bundle = b"".join(map(certificates.encode_certificate, authorities))
        for path in (self.ca_file, *(kit / CA_FILE for kit in self.list_kits())):
            write_atomically(path, bundle, PUBLIC_MODE)
        self.write_entry(replace(self.load_entry(), ca_certificate=bundle.decode()))

    def load_entry(self) -> SiteEntry | Consortium:
        """The operator's entry is a consortium without sites. An outdated public file restores no trust."""
        is_operator = self.authority.organisation == OPERATOR
        trust = {
            "ca_certificate": self.read_authorities().decode(),
            "revoked_serials": self.list_revoked_serials(),
        }
        if is_operator:
            return replace(load_config(self.entry_file, Consortium), **trust)
        return replace(load_config(self.entry_file, SiteEntry), **trust)

    def list_revoked_serials(self) -> tuple[str, ...]:
        """Read every copy of the entry, so that an outdated one undoes no revocation."""
        tables = map(_read_table, self._list_entry_files())
        return tuple(sorted({serial for table in tables for serial in table.get("revoked_serials", ())}))

    def write_entry(self, entry: SiteEntry | Consortium) -> None:
        """A site's kits get a copy, which overrides what the consortium file says about the site."""
        kits = self.list_kits() if isinstance(entry, SiteEntry) else []
        self._issued_directory.mkdir(exist_ok=True)
        for path in (self._private_entry_file, self.entry_file, *(kit / ENTRY_FILE for kit in kits)):
            write_atomically(path, encode_config(entry), PUBLIC_MODE)

    def _list_entry_files(self) -> list[Path]:
        """The public copy is last, because it is the likeliest to be outdated."""
        paths = (self._private_entry_file, *(kit / ENTRY_FILE for kit in self.list_kits()), self.entry_file)
        return [path for path in paths if path.exists()]

    def _restore_public_files(self) -> None:
        if not (entry_files := self._list_entry_files()):
            if self._list_issued_roles():
                raise ConfigurationError(
                    f"{self.entry_file} is missing, and with it the revoked certificates; restore that file"
                )
            return
        if not self.entry_file.exists():
            write_atomically(self.entry_file, entry_files[0].read_bytes(), PUBLIC_MODE)
        if not self.ca_file.exists():
            write_atomically(
                self.ca_file, _read_table(entry_files[0])["ca_certificate"].encode(), PUBLIC_MODE
            )
        write_atomically(self.ca_file, self.read_authorities(), PUBLIC_MODE)

    def _list_issued_roles(self) -> set[str]:
        return {
            certificates.get_subject_attribute(
                x509.load_pem_x509_certificate(path.read_bytes()), NameOID.ORGANIZATIONAL_UNIT_NAME
            )
            for path in self._issued_directory.glob("*/*.pem")
        }

    def _write_credentials(
        self, kit: Path, role: str, hosts: Sequence[str], validity: timedelta
    ) -> x509.Certificate:
        key = certificates.generate_private_key()
        certificate = self.authority.issue_certificate(
            key.public_key(), role=role, name=kit.name, hosts=hosts, validity=validity
        )
        pem = certificates.encode_certificate(certificate)
        # Recorded first, so that no certificate exists that a revocation would miss.
        record_file = self._issued_directory / kit.name / f"{certificates.format_serial(certificate)}.pem"
        record_file.parent.mkdir(parents=True, exist_ok=True)
        write_atomically(record_file, pem)
        write_atomically(kit / KEY_FILE, certificates.encode_private_key(key))
        write_atomically(kit / CERTIFICATE_FILE, pem, PUBLIC_MODE)
        return certificate


def _encode_description(organisation: OrganisationDescription, process: ProcessDescription) -> bytes:
    paths = {name: getattr(organisation, name) for name in OrganisationDescription.__struct_fields__}
    return encode_config(process) + encode_config(OrganisationDescription(**paths))


def _read_table(path: Path) -> dict[str, Any]:
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=dict[str, Any])
    except ValueError as error:
        raise ConfigurationError(f"{path}: {error}") from error
