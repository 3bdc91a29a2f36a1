"""Signs and verifies the statements that the coordinator relays between sites."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Identity
from tenbridge.protocol.training import (
    Abstention,
    KeyAdvertisement,
    SignedStatement,
    Statement,
    SumKind,
    SurvivorConfirmation,
    UpdateHeader,
)
from tenbridge.security.certificates import decode_private_key
from tenbridge.training.errors import RoundProtocolError

StatementT = TypeVar("StatementT", bound=Statement)

# The prefix makes a signature invalid in a TLS handshake, which uses the same key, and in the other sum,
# where a replayed abstention would lower the threshold.
_SIGNATURE_PREFIXES = {kind: f"tenbridge {kind} statement\0".encode() for kind in SumKind}
_ALGORITHM = ec.ECDSA(hashes.SHA256())
_DECODER = msgspec.msgpack.Decoder(KeyAdvertisement | Abstention | UpdateHeader | SurvivorConfirmation)


class StatementSigner:
    def __init__(
        self, certificate_der: bytes, private_key: ec.EllipticCurvePrivateKey, kind: SumKind
    ) -> None:
        self._prefix = _SIGNATURE_PREFIXES[kind]
        self._certificate_der = certificate_der
        self._private_key = private_key

    def sign_statement(self, statement: Statement) -> SignedStatement:
        payload = msgspec.msgpack.encode(statement)
        signature = self._private_key.sign(self._prefix + payload, _ALGORITHM)
        return SignedStatement(self._certificate_der, payload, signature)


def load_signers(certificate_file: Path, key_file: Path) -> dict[SumKind, StatementSigner]:
    certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
    private_key = decode_private_key(key_file.read_bytes())
    certificate_der = certificate.public_bytes(serialization.Encoding.DER)
    return {kind: StatementSigner(certificate_der, private_key, kind) for kind in SumKind}


class StatementVerifier:
    """Accepts a statement only for one sum of one round, and only from a node of the site that it names."""

    def __init__(
        self, round_number: int, kind: SumKind, verify_certificate: Callable[[bytes], Identity]
    ) -> None:
        self.kind = kind
        self.round_number = round_number
        self._verify_certificate = verify_certificate
        self._signers: dict[bytes, tuple[Identity, ec.EllipticCurvePublicKey]] = {}

    def open_statement(self, signed: SignedStatement, statement_type: type[StatementT]) -> StatementT:
        try:
            identity, public_key = self._get_signer(signed.certificate)
            public_key.verify(signed.signature, _SIGNATURE_PREFIXES[self.kind] + signed.payload, _ALGORITHM)
            statement = _DECODER.decode(signed.payload)
        except (InvalidSignature, TenbridgeError, ValueError) as error:
            raise RoundProtocolError(f"a signed statement is invalid: {error!r}") from error
        if not isinstance(statement, statement_type):
            raise RoundProtocolError(f"expected {statement_type.__name__}, got {type(statement).__name__}")
        if (identity.role, identity.site, self.round_number) != ("node", statement.site, statement.round):
            raise RoundProtocolError(
                f"{identity.name} signed a statement for site={statement.site} and round={statement.round} "
                f"during round={self.round_number}"
            )
        return statement

    def open_statements(
        self, signed_statements: Iterable[SignedStatement], statement_type: type[StatementT]
    ) -> dict[str, StatementT]:
        """Return the statements ordered by site. A site may appear only once."""
        statements: dict[str, StatementT] = {}
        for signed in signed_statements:
            statement = self.open_statement(signed, statement_type)
            if statement.site in statements:
                raise RoundProtocolError(f"site={statement.site} is listed twice")
            statements[statement.site] = statement
        return dict(sorted(statements.items()))

    def _get_signer(self, certificate_der: bytes) -> tuple[Identity, ec.EllipticCurvePublicKey]:
        if certificate_der not in self._signers:
            identity = self._verify_certificate(certificate_der)
            public_key = x509.load_der_x509_certificate(certificate_der).public_key()
            if not isinstance(public_key, ec.EllipticCurvePublicKey):
                raise ValueError(f"the certificate of {identity.name} holds no ECDSA key")
            self._signers[certificate_der] = identity, public_key
        return self._signers[certificate_der]
