"""What each process of a gateway runs: connections to the nodes, a search engine and the HTTP routes."""

import gc
from abc import ABC, abstractmethod
from dataclasses import replace
from pathlib import Path
from typing import Self

import msgspec
from prometheus_client import CollectorRegistry

from tenbridge.audit.log import AuditLog, AuditRecorder
from tenbridge.audit.origins import SearchAuditor
from tenbridge.config import Consortium, GatewayConfig
from tenbridge.errors import TenbridgeError
from tenbridge.gateway.authentication import GatewayAuthenticator, NamedTokens
from tenbridge.gateway.routes.access_requests import AccessRequestRoutes
from tenbridge.gateway.routes.administration import AdminRoutes
from tenbridge.gateway.routes.audit import AuditRoutes
from tenbridge.gateway.routes.backup import BackupRoutes
from tenbridge.gateway.routes.console import ConsoleRoutes
from tenbridge.gateway.routes.documents import DocumentRoutes
from tenbridge.gateway.routes.erasure import ErasureRoute
from tenbridge.gateway.routes.feedback import FeedbackRoute
from tenbridge.gateway.routes.load_lookups import LoadLookupRoutes
from tenbridge.gateway.routes.restore import RestoreRoutes
from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.routes.status import StatusRoutes
from tenbridge.gateway.routes.upgrade import UpgradeRoutes
from tenbridge.gateway.routes.watches import WatchRoutes
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.term_policy import TermPolicy
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.writes.bodies import Budget
from tenbridge.operations.reloading import Reloader
from tenbridge.placement.following import PlacementFollower
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk
from tenbridge.protocol.status import ProcessFigures
from tenbridge.rollout.signing import Verifier
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network
from tenbridge.web.routes import create_application
from tenbridge.web.server import HttpsServer

# Above the objects of a hundred searches in flight. With the default of 700, these reach the oldest
# generation, whose collections visit every connection (journal/flat-fan-out.md).
YOUNG_COLLECTION_THRESHOLD = 10_000


class GatewayProcess(ABC):
    """An async context manager. The abstract methods concern all processes of the gateway."""

    def __init__(
        self,
        config_path: Path,
        config: GatewayConfig,
        consortium: Consortium,
        pseudonym_key: str,
        audit: AuditRecorder,
        large_budget: Budget,
    ) -> None:
        network = self.network = Network(config, consortium)
        tasks = self.tasks = TaskSet()
        self.reloader = Reloader(config_path, config, network, tasks)
        PlacementFollower(network, config.data_directory, tasks, writes_file=isinstance(audit, AuditLog))
        site = self.site = network.get_site(consortium.get_site(config.site).name)
        versions = self.versions = VersionTracker(Verifier(consortium.signing_public_key))
        self.registry = CollectorRegistry()
        metrics = SearchMetrics(self.registry)
        term_policy = TermPolicy(config.data_directory, site, tasks)
        engine = self.engine = SearchEngine(
            network, consortium, versions, term_policy.allows_terms, metrics, tasks
        )
        engine.get_response_delay = lambda: audit.record_delay_s
        network.on_routes_change = engine.update_site_routes
        self.named_tokens = NamedTokens(site, tasks)

        def count_search_error(error: TenbridgeError) -> None:
            metrics.errors.labels(error.code).inc()

        auditor = SearchAuditor(msgspec.structs.replace(config, pseudonym_key=pseudonym_key))
        search_routes = SearchRoute(engine, metrics, auditor).list_routes()
        admin_routes = AdminRoutes(
            config,
            network,
            site,
            self.named_tokens,
            self.expire_tokens,
            self.save_policy_copy,
            audit,
        )
        routes = [
            *(replace(route, count_refusal=count_search_error, is_read_only=True) for route in search_routes),
            *admin_routes.list_routes(),
            *ConsoleRoutes(network, consortium).list_routes(),
            *AuditRoutes(config.name, self.query_audit, site).list_routes(),
            *DocumentRoutes(
                site, consortium.settings.lease_duration_s, large_budget, self.copy_removals
            ).list_routes(),
            *LoadLookupRoutes(site, pseudonym_key).list_routes(),
            *AccessRequestRoutes(network, audit, versions, self.copy_removals).list_routes(),
            *WatchRoutes(network, engine, auditor).list_routes(),
            *FeedbackRoute(site, auditor).list_routes(),
            *ErasureRoute(site, audit).list_routes(),
            *UpgradeRoutes(site, self.read_figures).list_routes(),
            *BackupRoutes(site).list_routes(),
            *RestoreRoutes(site, large_budget, admin_routes.reinstate_sharing_rules).list_routes(),
            *StatusRoutes(
                config.name, engine, versions, site, self.read_figures, self.render_metrics
            ).list_routes(),
        ]
        authenticator = GatewayAuthenticator(config, self.named_tokens, tasks)
        self.server = HttpsServer(create_application(routes, authenticator, "Tenbridge gateway", audit))
        self.server.load_certificate(config.certificate_file, config.key_file)
        self.reloader.callbacks.append(self._apply_reload)

    async def __aenter__(self) -> Self:
        gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
        await self.server.start_serving()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.tasks.close()
        self.network.close()

    async def stop_serving(self) -> None:
        await self.server.drain_requests()
        await self.server.cleanup()

    @abstractmethod
    async def expire_tokens(self) -> None:
        """Return once no process trusts its present copy of the named tokens."""

    @abstractmethod
    async def save_policy_copy(self) -> None:
        """Return once the gateway's copy has every committed change of the policy."""

    @abstractmethod
    async def copy_removals(self, shard: int) -> None:
        """See `RemovalWitness.copy_removals`."""

    @abstractmethod
    async def query_audit(self, query: AuditQuery) -> AuditChunk:
        """The log holds the record of every request that was answered before this call."""

    @abstractmethod
    async def read_figures(self) -> ProcessFigures: ...

    @abstractmethod
    async def render_metrics(self) -> bytes:
        """Return the sum of every process's `registry`, in the Prometheus text format."""

    def _apply_reload(self, config: GatewayConfig, consortium: Consortium) -> None:
        self.engine.create_routes(self.network, consortium)
        self.server.load_certificate(config.certificate_file, config.key_file)
