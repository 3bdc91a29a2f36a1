"""Tells the nodes which release this gateway runs, and passes the site's feature level between them."""

from functools import partial

from tenbridge.protocol.upgrades import EXCHANGE_SITE_SOFTWARE, REPORT_INTERVAL_S, REPORT_TIMEOUT_S
from tenbridge.service import TaskSet
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.transport.network import Peer, SiteClient

RETRY_INTERVAL_S = 0.5


def start_software_reports(site: SiteClient, file: FeatureLevelFile, tasks: TaskSet) -> None:
    async def exchange_software(peer: Peer) -> None:
        reply = await peer.call(EXCHANGE_SITE_SOFTWARE, file.create_report(), REPORT_TIMEOUT_S)
        await file.learn_level(reply.report.feature_level)

    def start_reports(peer: Peer, peer_tasks: TaskSet) -> None:
        report, name = partial(exchange_software, peer), f"report software to {peer.name}"
        peer_tasks.run_periodically(report, REPORT_INTERVAL_S, name, retry_s=RETRY_INTERVAL_S)

    site.run_for_each_peer(tasks, start_reports)
