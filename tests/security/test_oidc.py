"""OIDC tokens of a mock issuer on the loopback interface."""

import asyncio
import contextlib
import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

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
                issuer.send_reply(self)

        files = write_certificates(directory)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(files.certificate_file, files.key_file)
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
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

    def send_reply(self, handler):
        handler.send_response(self.status)
        handler.end_headers()
        handler.wfile.write(json.dumps({"keys": self.list_public_keys()}).encode())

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
        {"exp": 10**400},
        {"exp": float("inf")},
        {"exp": [1]},
        {"nbf": float("inf")},
        {"iat": {}},
        {"sub": False},
        {"sub": None},
        {"nbf": 1e11},
        {"typ": "Refresh"},
    ],
)
def test_invalid_claims_are_refused(issuer, authenticate, overrides):
    with pytest.raises(AuthenticationError):
        authenticate(issuer.issue_token(**overrides))


def test_integer_subject_names_a_user(issuer, authenticate):
    assert authenticate(issuer.issue_token(sub=81)).name == "oidc:81"


@pytest.mark.parametrize("email", ["", " ", [], ["a"], {}, False, "\ud800"])
def test_name_claim_must_identify_one_user(issuer, email):
    verifier = oidc.OidcVerifier(msgspec.structs.replace(issuer.config, name_claim="email"))
    with asyncio.Runner() as runner:
        assert runner.run(verifier.authenticate(issuer.issue_token(email=81), ["analyst"])).name == "oidc:81"
        with pytest.raises(AuthenticationError, match="claim='email'"):
            runner.run(verifier.authenticate(issuer.issue_token(email=email), ["analyst"]))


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


@pytest.fixture
def advance_clock(monkeypatch):
    offsets = []
    monkeypatch.setattr(oidc, "read_clock", lambda: time.monotonic() + sum(offsets))
    return offsets.append


def sign_again(secret, key, algorithm, **header):
    return jwt.encode(jwt.decode(secret, options={"verify_signature": False}), key, algorithm, header)


def test_unknown_key_is_a_retryable_error_while_the_issuer_is_down(issuer, authenticate, advance_clock):
    authenticate(issuer.issue_token())
    issuer.keys["ES384"], issuer.status = ec.generate_private_key(ec.SECP384R1()), 500
    advance_clock(10)
    for _ in range(2):
        with pytest.raises(UnavailableError):
            authenticate(issuer.issue_token("ES384"))
    issuer.status = 200
    advance_clock(10)
    assert authenticate(issuer.issue_token("ES384")).role == "analyst"


@pytest.mark.parametrize("remaining_keys", [{}, {"ES384": ec.generate_private_key(ec.SECP384R1())}])
def test_first_request_after_an_idle_period_cannot_use_a_withdrawn_key(
    issuer, authenticate, advance_clock, remaining_keys
):
    secret = issuer.issue_token()
    authenticate(secret)
    issuer.keys = remaining_keys
    advance_clock(oidc.KEY_REFRESH_S + 1)
    with pytest.raises(AuthenticationError):
        authenticate(secret)


@pytest.mark.parametrize("claims", [{"nonce": "n"}, {"at_hash": "h"}, {"typ": "ID"}, {"token_use": "id"}])
def test_id_token_is_refused(issuer, authenticate, claims):
    with pytest.raises(AuthenticationError, match="ID token"):
        authenticate(issuer.issue_token(**claims))
    assert authenticate(issuer.issue_token(typ="Bearer", nonce="n")).role == "analyst"


def authenticate_with_claim(issuer, role_claim, **claims):
    verifier = oidc.OidcVerifier(msgspec.structs.replace(issuer.config, role_claim=role_claim))
    return asyncio.run(verifier.authenticate(issuer.issue_token(**claims), ["analyst"]))


@pytest.mark.parametrize("claims", [{"_claim_names": {"groups": "src1"}}, {"hasgroups": True}])
def test_group_overage_is_named(issuer, claims):
    with pytest.raises(PermissionDeniedError, match="overage"):
        authenticate_with_claim(issuer, "groups", **claims)


def test_scopes_are_split_at_spaces_but_group_names_are_not(issuer):
    for name in ("scp", "scope"):
        assert authenticate_with_claim(issuer, name, **{name: "profile fraud-team"}).role == "analyst"
    with pytest.raises(PermissionDeniedError):
        authenticate_with_claim(issuer, "roles", roles="former fraud-team")


@pytest.mark.parametrize("header", [{}, {"kid": "shared"}])
def test_key_is_selected_by_algorithm_when_the_key_id_is_absent_or_shared(issuer, authenticate, header):
    issuer.keys["RS256"] = issuer.keys["PS256"] = rsa.generate_private_key(65537, 2048)
    public_keys = [key | {"kid": "shared"} for key in issuer.list_public_keys()[:2]]
    issuer.list_public_keys = lambda: [{"kty": "RSA", "n": 1, "e": 1}, {"kty": "future"}, *public_keys]
    for algorithm, key in issuer.keys.items():
        assert authenticate(sign_again(issuer.issue_token(), key, algorithm, **header)).role == "analyst"
    with pytest.raises(AuthenticationError):
        authenticate(
            sign_again(issuer.issue_token(), ec.generate_private_key(ec.SECP256R1()), "ES256", **header)
        )


@pytest.mark.parametrize("restriction", [{"alg": "RS256"}, {"use": "enc"}])
def test_key_serves_only_its_stated_algorithm_and_use(issuer, authenticate, restriction):
    issuer.keys["PS256"] = rsa.generate_private_key(65537, 2048)
    ec_key, rsa_key = issuer.list_public_keys()
    issuer.list_public_keys = lambda: [ec_key, rsa_key | restriction]
    with pytest.raises(AuthenticationError):
        authenticate(issuer.issue_token("PS256"))


def test_redirect_is_followed_only_to_https(issuer, authenticate, advance_clock, caplog):
    send_keys = issuer.send_reply

    def send_redirect(handler):
        if handler.path == "/moved":
            return send_keys(handler)
        handler.send_response(302)
        handler.send_header("Location", f"{scheme}://127.0.0.1:{issuer.server.server_port}/moved")
        handler.end_headers()

    issuer.send_reply, scheme = send_redirect, "http"
    with pytest.raises(UnavailableError):
        authenticate(issuer.issue_token())
    assert "scheme='http'" in caplog.text
    scheme = "https"
    advance_clock(10)
    assert authenticate(issuer.issue_token()).role == "analyst"


@pytest.mark.parametrize("reply", [b'Content-Length: 99\r\n\r\n{"keys"', b"\r\n<html>", b"\r\n[]"])
def test_truncated_or_malformed_key_set_is_a_retryable_error(issuer, authenticate, reply):
    issuer.send_reply = lambda handler: handler.wfile.write(b"HTTP/1.0 200 OK\r\n" + reply)
    with pytest.raises(UnavailableError):
        authenticate(issuer.issue_token())


def test_fetch_timeout_covers_the_whole_reply(issuer, authenticate, monkeypatch):
    send_keys = issuer.send_reply

    def send_slowly(handler):
        send_keys(handler)
        with contextlib.suppress(OSError):
            for _ in range(200):
                handler.wfile.write(b" ")
                time.sleep(0.05)

    issuer.send_reply = send_slowly
    monkeypatch.setattr(oidc, "FETCH_TIMEOUT_S", 0.5)
    with pytest.raises(UnavailableError):
        authenticate(issuer.issue_token())


def test_gateway_accepts_and_audits_an_oidc_user(issuer, start_cluster):
    cluster = start_cluster(sites=1, shards=1, settings={"encoder_buckets": 4096})
    path = get_config_path(cluster, "site-00-gateway-0")
    config = msgspec.structs.replace(
        load_config(path, GatewayConfig), oidc=issuer.config, record_query_text=True
    )
    path.write_bytes(encode_config(config))

    def send_last_reply(handler):
        MockIssuer.send_reply(issuer, handler)
        issuer.status = 503

    issuer.send_reply = send_last_reply
    cluster.restart("site-00-gateway-0")
    state = cluster.state
    # The gateway needs no request to learn the keys, so an outage from now on refuses no user.
    wait_until(lambda: issuer.status == 503)
    with Client(state.sites[0].gateway_urls, issuer.issue_token(), state.ca_file) as client:
        request_id = wait_until(lambda: client.search("forged invoice")).request_id
        with pytest.raises(PermissionDeniedError):
            client.get_policy()
    secret = issuer.issue_token(sub="bo", groups=["tellers"])
    with (
        Client(state.sites[0].gateway_urls, secret, state.ca_file) as client,
        pytest.raises(PermissionDeniedError) as refusal,
    ):
        client.get_policy()
    page = cluster.create_client(role="auditor").query_audit(request_id=refusal.value.fields["request_id"])
    assert [(record.user, record.role) for record in page.records] == [("oidc:bo", None)]
    secret = issuer.issue_token(groups=["compliance", "fraud-team"])
    with Client(state.sites[0].gateway_urls, secret, state.ca_file) as client:
        assert client.get_identity().roles == ["analyst", "auditor"]
    (record,) = cluster.create_client(role="auditor").query_audit(request_id=request_id).records
    assert (record.user, record.role, record.fields["query"]) == ("oidc:ana", "analyst", "forged invoice")
