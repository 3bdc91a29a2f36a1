"""Checks an installed kit on its host: files, identity, disk, ports and the paths to its peers."""

import errno
import os
import shutil
import socket
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from msgspec import Struct

from tenbridge.cluster.services import is_writable_in_unit
from tenbridge.config import (
    OPERATOR,
    CoordinatorConfig,
    EtcdConfig,
    GatewayConfig,
    NodeConfig,
    Section,
    load_config,
    load_consortium,
    split_address,
)
from tenbridge.errors import ConfigurationError, TenbridgeError
from tenbridge.node.state.placement import check_placement
from tenbridge.protocol.method import Identity
from tenbridge.security.tls import TrustStore
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.transport.frames import WIRE_VERSIONS, get_wire_version

Config = NodeConfig | GatewayConfig | CoordinatorConfig
Outcome = tuple[Literal["ok", "warning", "failed"], str]

_RENEWAL_PERIOD = timedelta(days=30)
_CONNECT_TIMEOUT_S = 3.0
_REFUSAL_TIMEOUT_S = 0.5
_MAX_CONCURRENT_CHECKS = 64


class CheckResult(Struct, frozen=True):
    check: str
    result: Literal["ok", "warning", "failed"]
    detail: str


class _ConfigShape(Section, frozen=True, forbid_unknown_fields=False):
    """The keys that tell the three kinds of configuration file apart."""

    site: str | None = None
    https_address: str | None = None


def run_checks(config_file: Path, *, contact_peers: bool) -> list[CheckResult]:
    """A configuration or consortium file that cannot be read raises ConfigurationError."""
    checks = list(Preflight(config_file).list_checks(contact_peers))
    with ThreadPoolExecutor(_MAX_CONCURRENT_CHECKS) as executor:
        return list(executor.map(lambda check: _run_check(*check), checks))


class Preflight:
    def __init__(self, config_file: Path) -> None:
        self._kit = config_file.parent
        self._config = _load_process_config(config_file)
        self._consortium = load_consortium(self._config)
        self._trust_store = TrustStore(self._consortium)

    def list_checks(self, contact_peers: bool) -> Iterator[tuple[str, Callable[[], Outcome]]]:
        config = self._config
        yield "identity", self._check_identity
        yield "validity", self._check_validity
        yield "private key", self._check_private_key
        yield "data directory", partial(_check_data_directory, config.data_directory)
        yield "feature level", lambda: ("ok", f"{FeatureLevelFile(config.data_directory).level} is supported")
        if isinstance(config, NodeConfig):
            yield "stored shards", partial(self._check_stored_shards, config)
        if not isinstance(config, CoordinatorConfig) and config.audit.directory is not None:
            yield "audit directory", partial(self._check_audit_directory, config.audit.directory)
        if not isinstance(config, GatewayConfig):
            yield "listen address", partial(_check_listen_address, config.listen_address)
        if not isinstance(config, NodeConfig):
            yield "HTTPS address", partial(_check_listen_address, config.https_address)
        if isinstance(config, CoordinatorConfig):
            yield "signing key", partial(self._check_signing_key, config.signing_key_file)
        if contact_peers:
            for identity, address in self._list_peers():
                yield f"peer {identity.name}", partial(self._check_peer, identity, address)
        if contact_peers and isinstance(config, CoordinatorConfig) and config.etcd is not None:
            for url in config.etcd.urls:
                yield f"etcd {url}", partial(_check_etcd_member, config.etcd, url)

    def _check_stored_shards(self, config: NodeConfig) -> Outcome:
        check_placement(config.data_directory, self._consortium.get_site(config.site), config.name)
        return "ok", "none is of another site, shard count or node"

    def _check_audit_directory(self, directory: Path) -> Outcome:
        if not is_writable_in_unit(self._kit, self._config.name, directory):
            return "failed", f"{directory} is not in the unit's ReadWritePaths; run `provision site` again"
        if not (directory.exists() or is_writable_in_unit(self._kit, self._config.name, directory.parent)):
            return "failed", f"{directory} does not exist, and the unit does not permit its creation"
        return _check_data_directory(directory)

    def _list_members(self) -> Iterator[tuple[Identity, str]]:
        for coordinator in self._consortium.coordinators:
            yield Identity(OPERATOR, "coordinator", coordinator.name), coordinator.address
        for site in self._consortium.sites:
            yield from ((Identity(site.name, "node", node.name), node.address) for node in site.nodes)

    def _list_peers(self) -> list[tuple[Identity, str]]:
        """Nodes call their own site and the coordinators. The other roles call every site."""
        config = self._config
        return [
            (identity, address)
            for identity, address in self._list_members()
            if identity.name != config.name
            and (not isinstance(config, NodeConfig) or identity.site in (config.site, OPERATOR))
        ]

    def _check_identity(self) -> Outcome:
        config = self._config
        if isinstance(config, CoordinatorConfig):
            expected = Identity(OPERATOR, "coordinator", config.name)
        else:
            expected = Identity(
                config.site, "node" if isinstance(config, NodeConfig) else "gateway", config.name
            )
        if (identity := self._trust_store.read_identity(config)) != expected:
            return "failed", f"the certificate is for {identity}, expected {expected}"
        if identity.role != "gateway" and all(identity != member for member, _ in self._list_members()):
            return "failed", f"name={config.name!r} is not listed in {config.consortium_file}"
        return "ok", f"{identity.role} {identity.name} of {identity.site}"

    def _check_validity(self) -> Outcome:
        certificate = x509.load_pem_x509_certificate(self._config.certificate_file.read_bytes())
        start, end, now = certificate.not_valid_before_utc, certificate.not_valid_after_utc, datetime.now(UTC)
        if now < start:
            return "failed", f"the certificate is valid from {start:%F %T} UTC; check this host's clock"
        if now + _RENEWAL_PERIOD > end:
            detail = f"the certificate's validity ends {end:%F %T} UTC; run `tenbridge provision renew`"
            return "failed" if now > end else "warning", detail
        return "ok", f"the certificate is valid until {end:%F}"

    def _check_private_key(self) -> Outcome:
        self._trust_store.create_context(self._config, server_side=True)
        return _check_key_mode(self._config.key_file, "matches the certificate")

    def _check_signing_key(self, key_file: Path) -> Outcome:
        public_key = serialization.load_pem_private_key(key_file.read_bytes(), password=None).public_key()
        if public_key != serialization.load_pem_public_key(self._consortium.signing_public_key.encode()):
            return "failed", f"signing_key_file={key_file} does not match the consortium's signing_public_key"
        return _check_key_mode(key_file, "matches the consortium file")

    def _check_peer(self, expected: Identity, address: str) -> Outcome:
        context = self._trust_store.create_context(self._config, server_side=False)
        context.set_alpn_protocols(list(WIRE_VERSIONS))

        def check_stream(stream: ssl.SSLSocket) -> None:
            der = stream.getpeercert(binary_form=True) or b""
            if (identity := self._trust_store.verify_certificate(der)) != expected:
                raise ConfigurationError(f"address={address} answers as {identity}, expected {expected}")
            get_wire_version(stream.selected_alpn_protocol())

        return _check_handshake(context, address, check_stream)


def _load_process_config(path: Path) -> Config:
    shape = load_config(path, _ConfigShape)
    if shape.site is None:
        return load_config(path, CoordinatorConfig)
    return load_config(path, NodeConfig) if shape.https_address is None else load_config(path, GatewayConfig)


def _run_check(name: str, check: Callable[[], Outcome]) -> CheckResult:
    try:
        return CheckResult(name, *check())
    except (TenbridgeError, OSError, ValueError) as error:
        return CheckResult(name, "failed", str(error))


def _check_key_mode(key_file: Path, success: str) -> Outcome:
    if (mode := key_file.stat().st_mode & 0o777) & 0o007:
        return "failed", f"{key_file} has mode={mode:o}, which lets every user access it"
    return "ok", success


def _check_data_directory(directory: Path) -> Outcome:
    """A process creates its own directory, but the service unit needs the parent to exist."""
    target = directory if directory.exists() else directory.parent
    if not (target.is_dir() and os.access(target, os.W_OK)):
        return "failed", f"{target} is not a directory that uid={os.getuid()} can write"
    with tempfile.TemporaryFile(dir=target, buffering=0) as file:
        file.write(bytes(4096))
        start_time = time.monotonic()
        os.fsync(file.fileno())
        fsync_ms = 1000 * (time.monotonic() - start_time)
    return "ok", f"{target}: {shutil.disk_usage(target).free / 2**30:,.1f} GiB free, fsync {fsync_ms:.1f} ms"


def _check_listen_address(address: str) -> Outcome:
    host, port = split_address(address)
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        if error.errno == errno.EADDRINUSE:
            return "warning", f"{address} is in use, as expected only if this process is running"
        return "failed", f"{address}: {error}"
    return "ok", f"{address} is free"


def _check_etcd_member(etcd: EtcdConfig, url: str) -> Outcome:
    context = ssl.create_default_context(cafile=etcd.ca_file)
    context.load_cert_chain(etcd.certificate_file, etcd.key_file)
    return _check_handshake(context, urlsplit(url).netloc)


def _check_handshake(
    context: ssl.SSLContext, address: str, check_stream: Callable[[ssl.SSLSocket], None] | None = None
) -> Outcome:
    """An unreachable peer is only a warning, because members start in any order."""
    host, port = split_address(address)
    try:
        with (
            socket.create_connection((host, port), _CONNECT_TIMEOUT_S) as connection,
            context.wrap_socket(connection, server_hostname=host) as stream,
        ):
            if check_stream is not None:
                check_stream(stream)
            return _check_acceptance(stream, address)
    except ssl.SSLError as error:
        return "failed", f"{address}: the TLS handshake failed: {error}"
    except OSError as error:
        return "warning", f"{address} is unreachable: {error}"


def _check_acceptance(stream: ssl.SSLSocket, address: str) -> Outcome:
    """In TLS 1.3 a server refuses a client certificate only after the client's handshake has completed."""
    stream.settimeout(_REFUSAL_TIMEOUT_S)
    try:
        is_open = bool(stream.recv(1))
    except OSError as error:
        is_open = isinstance(error, TimeoutError)
    if not is_open:
        return "failed", f"{address} refuses this certificate; its consortium file may be out of date"
    return "ok", f"{address} accepts this certificate"
