"""OIDC tokens of a mock issuer on the loopback interface."""

import asyncio
import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import jwt
import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from tenbridge import Client
from tenbridge.config import GatewayConfig, OidcConfig, encode_config, load_config
from tenbridge.errors import AuthenticationError, PermissionDeniedError, UnavailableError
from tenbridge.security import oidc
from tests.security.support import get_config_path
from tests.support import wait_until
from tests.web.certificates import write_certificates

# The mock issuer signs with key objects, as every supported PyJWT version allows.
pytestmark = pytest.mark.filterwarnings("ignore:Passing a key that is not")


class MockIssuer:
    def __init__(self, directory):
        self.keys = {"ES256": ec.generate_private_key(ec.SECP256R1())}
        self.fetch_count, self.status = 0, 200
        issuer = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                issuer.fetch_count += 1
                self.send_response(issuer.status)
                self.end_headers()
                self.wfile.write(json.dumps({"keys": issuer.list_public_keys()}).encode())

        files = write_certificates(directory)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(files.certificate_file, files.key_file)
        self.server = HTTPServer(("127.0.0.1", 0), Handler)
        self.server.socket = context.wrap_socket(self.server.socket, server_side=True)
        url = f"https://127.0.0.1:{self.server.server_port}"
        self.config = OidcConfig(
            issuer=url,
            audience="tenbridge",
            jwks_url=f"{url}/keys",
            ca_file=files.ca_file,
            role_claim="realm_access.roles",
            roles={"fraud-team": "analyst", "compliance": "auditor"},
        )

    def list_public_keys(self):
        return [
            jwt.get_algorithm_by_name(name).to_jwk(key.public_key(), as_dict=True) | {"kid": name}
            for name, key in self.keys.items()
        ]

    def issue_token(self, key_id="ES256", groups=("fraud-team",), **overrides):
        claims = {"iss": self.config.issuer, "aud": "tenbridge", "sub": "ana", "exp": time.time() + 600}
        claims |= {"realm_access": {"roles": groups}} | overrides
        claims = {name: value for name, value in claims.items() if value is not None}
        return jwt.encode(claims, self.keys[key_id], key_id, {"kid": key_id})


@pytest.fixture
def issuer(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    issuer = MockIssuer(tmp_path)
    threading.Thread(target=issuer.server.serve_forever, args=[0.02]).start()
    yield issuer
    issuer.server.shutdown()
    issuer.server.server_close()


@pytest.fixture
def authenticate(issuer):
    verifier = oidc.OidcVerifier(issuer.config)
    with asyncio.Runner() as runner:
        yield lambda secret, roles=("analyst",): runner.run(verifier.authenticate(secret, roles))


def test_user_acts_in_the_role_that_the_route_allows(issuer, authenticate):
    secret = issuer.issue_token(groups=["compliance", {"nested": 1}, "fraud-team"])
    assert [authenticate(secret, [role]).role for role in ("auditor", "analyst")] == ["auditor", "analyst"]
    assert authenticate(issuer.issue_token(groups="fraud-team")).name == "oidc:ana"
    with pytest.raises(PermissionDeniedError, match="realm_access"):
        authenticate(issuer.issue_token(groups=["admin"]), ["admin"])


@pytest.mark.parametrize(
    "overrides",
    [
        {"iss": "https://other.example"},
        {"iss": None},
        {"aud": "other"},
        {"aud": None},
        {"exp": 1},
        {"exp": None},
        {"sub": None},
        {"nbf": 1e11},
    ],
)
def test_invalid_claims_are_refused(issuer, authenticate, overrides):
    with pytest.raises(AuthenticationError):
        authenticate(issuer.issue_token(**overrides))


def test_token_without_the_issuers_signature_is_refused(issuer, authenticate):
    claims = jwt.decode(issuer.issue_token(), options={"verify_signature": False})
    keys = {"none": None, "HS256": "k" * 32, "ES256": ec.generate_private_key(ec.SECP256R1())}
    secrets = [jwt.encode(claims, key, name, {"kid": "ES256"}) for name, key in keys.items()]
    for secret in [*secrets, "a.b.c", "..", "\udcff.b.c"]:
        with pytest.raises(AuthenticationError):
            authenticate(secret)


def test_cached_token_expires(issuer, authenticate, monkeypatch):
    monkeypatch.setattr(oidc, "CLOCK_LEEWAY_S", 0)
    authenticate(issuer.issue_token())
    expires_at = int(time.time()) + 3
    secret = issuer.issue_token(exp=expires_at)
    authenticate(secret)
    wait_until(lambda: time.time() > expires_at)
    with pytest.raises(AuthenticationError, match="expired"):
        authenticate(secret)


def test_key_rotation_is_followed_at_a_limited_rate(issuer, authenticate, monkeypatch):
    monkeypatch.setattr(oidc, "MIN_FETCH_INTERVAL_S", 3_600)
    old_secret = issuer.issue_token()
    authenticate(old_secret)
    issuer.keys = {"RS256": rsa.generate_private_key(65537, 2048)}
    with pytest.raises(AuthenticationError):
        authenticate(issuer.issue_token("RS256"))
    assert issuer.fetch_count == 1
    monkeypatch.setattr(oidc, "MIN_FETCH_INTERVAL_S", 0)
    assert authenticate(issuer.issue_token("RS256")).role == "analyst"
    with pytest.raises(AuthenticationError):
        authenticate(old_secret)


def test_keys_outlast_an_issuer_outage_only_up_to_their_maximum_age(issuer, authenticate, monkeypatch):
    secret = issuer.issue_token()
    authenticate(secret)
    issuer.status = 503
    monkeypatch.setattr(oidc, "MIN_FETCH_INTERVAL_S", 0)
    monkeypatch.setattr(oidc, "KEY_REFRESH_S", 0)
    assert authenticate(secret).role == "analyst"
    monkeypatch.setattr(oidc, "MAX_KEY_AGE_S", 0)
    with pytest.raises(UnavailableError):
        authenticate(secret)


def test_gateway_accepts_and_audits_an_oidc_user(issuer, start_cluster):
    cluster = start_cluster(sites=1, shards=1, settings={"encoder_buckets": 4096})
    path = get_config_path(cluster, "site-00-gateway-0")
    config = msgspec.structs.replace(
        load_config(path, GatewayConfig), oidc=issuer.config, record_query_text=True
    )
    path.write_bytes(encode_config(config))
    cluster.restart("site-00-gateway-0")
    state = cluster.state
    with Client(state.sites[0].gateway_urls, issuer.issue_token(), state.ca_file) as client:
        request_id = wait_until(lambda: client.search("forged invoice")).request_id
        with pytest.raises(PermissionDeniedError):
            client.get_policy()
    secret = issuer.issue_token(groups=["compliance", "fraud-team"])
    with Client(state.sites[0].gateway_urls, secret, state.ca_file) as client:
        assert client.get_identity().roles == ["analyst", "auditor"]
    (record,) = cluster.create_client(role="auditor").query_audit(request_id=request_id).records
    assert (record.user, record.role, record.fields["query"]) == ("oidc:ana", "analyst", "forged invoice")
