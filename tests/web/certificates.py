"""One authority and one loopback certificate, for servers that tests start themselves."""

from types import SimpleNamespace

from tenbridge.security.certificates import (
    CertificateAuthority,
    encode_certificate,
    encode_private_key,
    generate_private_key,
)


def write_certificates(directory, key=None):
    authority = CertificateAuthority.create("consortium")
    key = key or generate_private_key()
    certificate = authority.issue_certificate(
        key.public_key(), role="coordinator", name="test", hosts=["127.0.0.1"]
    )
    files = SimpleNamespace(
        ca_file=directory / "ca.pem", certificate_file=directory / "leaf.pem", key_file=directory / "key.pem"
    )
    files.ca_file.write_bytes(encode_certificate(authority.certificate))
    files.certificate_file.write_bytes(encode_certificate(certificate))
    files.key_file.write_bytes(encode_private_key(key))
    return files
