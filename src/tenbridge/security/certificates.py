"""X.509 certificates. Each organisation has one authority, which issues process certificates directly."""

import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tenbridge.errors import ConfigurationError

AUTHORITY_VALIDITY = timedelta(days=3650)
PROCESS_VALIDITY = timedelta(days=397)
# A new certificate must be valid on peers whose clocks are behind the issuer's.
_CLOCK_SKEW = timedelta(days=1)


def generate_private_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def decode_private_key(pem: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(pem, password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ConfigurationError(f"key type={type(key).__name__} is not an ECDSA private key")
    return key


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def get_subject_attribute(certificate: x509.Certificate, oid: x509.ObjectIdentifier) -> str:
    """Return one subject attribute, or "" when it is absent."""
    return next((str(attribute.value) for attribute in certificate.subject.get_attributes_for_oid(oid)), "")


def format_serial(certificate: x509.Certificate) -> str:
    return f"{certificate.serial_number:x}"


# Every status report looks up the issuer of its process's certificate.
@lru_cache(maxsize=256)
def is_issued_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def list_certificate_hosts(certificate: x509.Certificate) -> list[str]:
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return [str(name.value) for name in names]


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls, organisation: str, key: ec.EllipticCurvePrivateKey | None = None) -> Self:
        """Create a self-signed authority that cannot delegate to intermediate authorities."""
        key = key or generate_private_key()
        # OpenSSL finds an issuer by its subject, so authorities in one bundle need distinct subjects.
        subject = _create_subject(organisation, "authority", f"Tenbridge CA {secrets.token_hex(8)}")
        builder = _start_certificate(subject, key.public_key(), AUTHORITY_VALIDITY, is_authority=True)
        return cls(_sign_certificate(builder, subject, key), key)

    @classmethod
    def decode(cls, bundle_pem: bytes, key_pem: bytes) -> Self:
        """Return the authority of the bundle that `key_pem` belongs to."""
        key = decode_private_key(key_pem)
        for certificate in x509.load_pem_x509_certificates(bundle_pem):
            if certificate.public_key() == key.public_key():
                return cls(certificate, key)
        raise ValueError("no certificate matches the private key")

    @property
    def organisation(self) -> str:
        return get_subject_attribute(self.certificate, NameOID.ORGANIZATION_NAME)

    def issue_certificate(
        self,
        public_key: ec.EllipticCurvePublicKey,
        *,
        role: str,
        name: str,
        hosts: Iterable[str],
        validity: timedelta = PROCESS_VALIDITY,
    ) -> x509.Certificate:
        """Issue a client and server certificate with O=organisation, OU=`role` and CN=`name`."""
        subject = _create_subject(self.organisation, role, name)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        host_names = [_create_host_name(host) for host in dict.fromkeys(hosts)]
        builder = (
            _start_certificate(subject, public_key, validity, is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(host_names), critical=False)
        )
        return _sign_certificate(builder, self.certificate.subject, self.private_key)


def _create_subject(organisation: str, unit: str, common_name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, organisation),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit),
            x509.NameAttribute(NameOID.COMMON_NAME, common_name),
        ]
    )


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _start_certificate(
    subject: x509.Name, public_key: ec.EllipticCurvePublicKey, validity: timedelta, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW)
        .not_valid_after(now + validity)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder, issuer: x509.Name, issuer_key: ec.EllipticCurvePrivateKey
) -> x509.Certificate:
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    builder = builder.issuer_name(issuer).add_extension(key_identifier, critical=False)
    return builder.sign(issuer_key, hashes.SHA256())
