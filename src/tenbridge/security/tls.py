"""TLS contexts and the mapping from certificates to identities."""

import ssl
from typing import cast, get_args

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.x509.oid import NameOID

from tenbridge.config import OPERATOR, Consortium, ProcessConfig
from tenbridge.errors import AuthenticationError, ConfigurationError
from tenbridge.protocol.method import Identity, Role


class TrustStore:
    """One certificate authority per organisation, each trusted for that organisation's name only."""

    def __init__(self, consortium: Consortium) -> None:
        authorities = {site.name: site.ca_certificate for site in consortium.sites}
        authorities[OPERATOR] = consortium.ca_certificate
        self._bundle = "\n".join(authorities.values())
        self._authorities: dict[str, x509.Certificate] = {}
        for name, pem in authorities.items():
            try:
                self._authorities[name] = x509.load_pem_x509_certificate(pem.encode())
            except ValueError as error:
                raise ConfigurationError(f"ca_certificate of {name!r} is not a PEM certificate") from error

    def verify_certificate(self, der: bytes) -> Identity:
        """Return the subject, provided that the organisation it names issued the certificate."""
        try:
            certificate = x509.load_der_x509_certificate(der)
            site, role, name = (
                str(certificate.subject.get_attributes_for_oid(oid)[0].value)
                for oid in (NameOID.ORGANIZATION_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.COMMON_NAME)
            )
            certificate.verify_directly_issued_by(self._authorities[site])
        except (ValueError, TypeError, LookupError, InvalidSignature) as error:
            raise AuthenticationError("certificate was not issued by the organisation it names") from error
        if role not in get_args(Role) or (role == "coordinator") != (site == OPERATOR):
            raise AuthenticationError(f"role={role!r} is not valid for organisation={site!r}")
        return Identity(site, cast(Role, role), name)

    def read_identity(self, config: ProcessConfig) -> Identity:
        try:
            identity = self.verify_certificate(ssl.PEM_cert_to_DER_cert(config.certificate_file.read_text()))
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
