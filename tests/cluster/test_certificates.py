import pytest
from cryptography import x509
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError

from tenbridge.security.certificates import CertificateAuthority, generate_private_key


def issue_certificate(authority):
    public_key = generate_private_key().public_key()
    return authority.issue_certificate(public_key, role="node", name="node-0", hosts=["node.example", "::1"])


def verify_server(certificate, authorities, host):
    store = Store([authority.certificate for authority in authorities])
    return PolicyBuilder().store(store).build_server_verifier(x509.DNSName(host)).verify(certificate, [])


def test_certificate_passes_strict_verification_in_a_bundle():
    authorities = [CertificateAuthority.create("bank") for _ in range(2)]
    certificate = issue_certificate(authorities[1])
    assert authorities[0].certificate.subject != authorities[1].certificate.subject
    assert certificate.subject.rfc4514_string() == "CN=node-0,OU=node,O=bank"
    assert verify_server(certificate, authorities, "node.example")[-1] == authorities[1].certificate


def test_certificate_is_not_valid_for_another_host_or_authority():
    authority = CertificateAuthority.create("bank")
    certificate = issue_certificate(authority)
    with pytest.raises(VerificationError):
        verify_server(certificate, [authority], "other.example")
    with pytest.raises(VerificationError):
        verify_server(certificate, [CertificateAuthority.create("bank")], "node.example")


def test_authority_cannot_delegate():
    extensions = CertificateAuthority.create("bank").certificate.extensions
    assert extensions.get_extension_for_class(x509.BasicConstraints).value.path_length == 0
