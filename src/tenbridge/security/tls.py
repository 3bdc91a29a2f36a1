"""TLS contexts and the mapping from certificates to identities."""

import ssl
from datetime import UTC, datetime
from typing import cast, get_args

from cryptography import x509
from cryptography.x509.oid import NameOID

from tenbridge.config import OPERATOR, Consortium, ProcessConfig, SiteEntry
from tenbridge.errors import AuthenticationError, ConfigurationError
from tenbridge.protocol.method import Identity, Role
from tenbridge.security.certificates import format_serial, is_issued_by


class TrustStore:
    """The certificate authorities of each organisation, which are trusted for its name only.

    An organisation has one authority, or two while it rotates it.
    """

    def __init__(self, consortium: Consortium) -> None:
        self.update_members(consortium)

    def update_members(self, consortium: Consortium) -> None:
        """After a ConfigurationError nothing has changed."""
        entries: dict[str, Consortium | SiteEntry] = {OPERATOR: consortium}
        for site in consortium.sites:
            if site.name in entries:
                raise ConfigurationError(f"site={site.name!r} occurs twice in the consortium file")
            entries[site.name] = site
        self._authorities = {
            name: load_authorities(name, entry.ca_certificate) for name, entry in entries.items()
        }
        self._revoked_serials = {name: set(entry.revoked_serials) for name, entry in entries.items()}
        self._bundle = "\n".join(entry.ca_certificate for entry in entries.values())

    def find_issuer(self, organisation: str, certificate: x509.Certificate) -> x509.Certificate:
        for authority in self._authorities.get(organisation, ()):
            if is_issued_by(certificate, authority):
                return authority
        raise AuthenticationError("certificate was not issued by the organisation it names")

    def verify_certificate(self, der: bytes) -> Identity:
        """Return the subject of a peer's certificate. A relayed one has passed no handshake's date check."""
        identity, chain = self._verify_chain(der)
        for certificate in chain:
            start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
            if not start <= datetime.now(UTC) <= end:
                raise AuthenticationError(
                    f"certificate serial={format_serial(certificate)} of organisation={identity.site!r} "
                    f"is valid only from {start:%F %T} to {end:%F %T} UTC"
                )
        return identity

    def _verify_chain(self, der: bytes) -> tuple[Identity, tuple[x509.Certificate, x509.Certificate]]:
        """Return the subject and the chain, provided that the named organisation issued the certificate."""
        try:
            certificate = x509.load_der_x509_certificate(der)
            site, role, name = (
                str(certificate.subject.get_attributes_for_oid(oid)[0].value)
                for oid in (NameOID.ORGANIZATION_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.COMMON_NAME)
            )
        except (ValueError, LookupError) as error:
            raise AuthenticationError("certificate names no organisation, role and process") from error
        authority = self.find_issuer(site, certificate)
        if (serial := format_serial(certificate)) in self._revoked_serials[site]:
            raise AuthenticationError(f"certificate serial={serial} of name={name!r} is revoked")
        if role not in get_args(Role) or (role == "coordinator") != (site == OPERATOR):
            raise AuthenticationError(f"role={role!r} is not valid for organisation={site!r}")
        return Identity(site, cast(Role, role), name), (certificate, authority)

    def read_identity(self, config: ProcessConfig, *, checks_dates: bool = False) -> Identity:
        try:
            der = ssl.PEM_cert_to_DER_cert(config.certificate_file.read_text())
            identity = self.verify_certificate(der) if checks_dates else self._verify_chain(der)[0]
        except (OSError, ValueError, AuthenticationError) as error:
            raise ConfigurationError(f"certificate_file={config.certificate_file}: {error}") from error
        if identity.name != config.name:
            raise ConfigurationError(
                f"certificate_file={config.certificate_file} is for {identity.name!r}, not {config.name!r}"
            )
        return identity

    def create_context(self, config: ProcessConfig, *, server_side: bool) -> ssl.SSLContext:
        """Peers are authenticated by `verify_certificate`, not by host name."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        if server_side:
            context.num_tickets = 0
        context.load_verify_locations(cadata=self._bundle)
        try:
            context.load_cert_chain(config.certificate_file, config.key_file)
        except OSError as error:
            raise ConfigurationError(f"key_file={config.key_file}: {error}") from error
        return context


def load_authorities(organisation: str, pem: str) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(pem.encode())
    except ValueError as error:
        raise ConfigurationError(f"ca_certificate of {organisation!r} is not a PEM certificate") from error
