"""Revocation of a process's certificates, and the three steps that replace an organisation's authority.

Each function changes only the organisation's own directory, and can be repeated after an interruption.
"""

from cryptography import x509
from msgspec.structs import replace

from tenbridge.cluster.organisation import CERTIFICATE_FILE, OrganisationDirectory
from tenbridge.errors import ConfigurationError
from tenbridge.files import write_atomically
from tenbridge.security import certificates
from tenbridge.security.certificates import PROCESS_VALIDITY, CertificateAuthority


def revoke_certificates(directory: OrganisationDirectory, name: str) -> list[str]:
    """Revoke every certificate ever issued to `name`, and return the serials. Its kit gets a new one."""
    serials = [certificates.format_serial(each) for each in directory.list_issued_certificates(name)]
    entry = directory.load_entry()
    directory.write_entry(replace(entry, revoked_serials=tuple(sorted({*entry.revoked_serials, *serials}))))
    if directory.kits_directory / name in directory.list_kits():
        directory.renew_certificate(name, PROCESS_VALIDITY)
    return serials


def add_next_authority(directory: OrganisationDirectory) -> None:
    """Step 1: trust a second authority, which issues nothing yet."""
    current = directory.authority
    if not directory.next_ca_key_file.exists():
        if len(x509.load_pem_x509_certificates(directory.read_authorities())) > 1:
            raise ConfigurationError(f"directory={directory.path} is in a rotation; run its step `finish`")
        write_atomically(
            directory.next_ca_key_file, certificates.encode_private_key(certificates.generate_private_key())
        )
    try:
        following = CertificateAuthority.decode(
            directory.read_authorities(), directory.next_ca_key_file.read_bytes()
        )
    except ValueError:
        key = certificates.decode_private_key(directory.next_ca_key_file.read_bytes())
        following = CertificateAuthority.create(current.organisation, key)
    directory.write_authorities([current.certificate, following.certificate])


def switch_authority(directory: OrganisationDirectory) -> None:
    """Step 2: give every kit a new key, certified by the second authority."""
    if len(x509.load_pem_x509_certificates(directory.read_authorities())) < 2:
        raise ConfigurationError(f"directory={directory.path} has one authority; run the step `start` first")
    if directory.next_ca_key_file.exists():
        directory.next_ca_key_file.replace(directory.ca_key_file)
    for name in _list_outdated_kits(directory):
        directory.renew_certificate(name, PROCESS_VALIDITY)


def remove_previous_authority(directory: OrganisationDirectory) -> None:
    """Step 3: stop trusting the first authority, and with it every certificate that it has issued."""
    if directory.next_ca_key_file.exists() or _list_outdated_kits(directory):
        raise ConfigurationError(f"directory={directory.path} still uses the earlier authority; run `switch`")
    directory.write_authorities([directory.authority.certificate])


def _list_outdated_kits(directory: OrganisationDirectory) -> list[str]:
    authority = directory.authority.certificate
    return [
        kit.name
        for kit in directory.list_kits()
        if not certificates.is_issued_by(
            x509.load_pem_x509_certificate((kit / CERTIFICATE_FILE).read_bytes()), authority
        )
    ]
