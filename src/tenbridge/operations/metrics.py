"""The figures that every process reports about itself, and their Prometheus form."""

import shutil
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tenbridge.audit.log import STALL_DURATION_S, AuditLog
from tenbridge.operations.reloading import Reloader
from tenbridge.protocol.status import ProcessFigures
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.transport.network import Network

_GAUGES = {
    "disk_free_bytes": "Free space on the fuller file system of the data and audit directories",
    "disk_size_bytes": "Size of the fuller file system of the data and audit directories",
    "certificate_expiry_timestamp_seconds": "End of the validity of the certificate in use",
    "authority_expiry_timestamp_seconds": "End of the validity of the authority that issued it",
    "reload_failed": "1 if the last reload found an invalid file",
    "restart_required": "1 if the last reload found a change that needs a restart",
    "audit_failing": "1 while the audit log cannot be written, and requests are refused",
    "audit_stalled": f"1 while writes of the audit log take over {STALL_DURATION_S:g} s",
    "audit_archive_overdue": "1 while an audit file is past its retention but not archived",
    "feature_level": "The finalised feature level that the process knows of",
    "supported_feature_level": "The highest feature level of the process's release",
}


class ProcessMonitor(Collector):
    def __init__(
        self,
        data_directory: Path,
        level_file: FeatureLevelFile,
        network: Network,
        reloader: Reloader[Any],
        audit: AuditLog | None = None,
    ) -> None:
        self._directories = [data_directory, audit.directory] if audit else [data_directory]
        self._audit = audit
        self._network = network
        self._reloader = reloader
        self._level_file = level_file

    def read_figures(self) -> ProcessFigures:
        network, software = self._network, self._level_file.create_report()
        free_bytes, size_bytes = min(
            map(_read_disk_space, self._directories), key=lambda space: space[0] / max(space[1], 1)
        )
        authority = network.trust_store.find_issuer(network.identity.site, network.certificate)
        return ProcessFigures(
            disk_free_bytes=free_bytes,
            disk_size_bytes=size_bytes,
            certificate_expiry_timestamp_seconds=network.certificate.not_valid_after_utc.timestamp(),
            authority_expiry_timestamp_seconds=authority.not_valid_after_utc.timestamp(),
            reload_failed=self._reloader.has_failed,
            restart_required=bool(self._reloader.pending_fields),
            audit_failing=self._audit is not None and not self._audit.is_writable,
            audit_stalled=self._audit is not None and self._audit.is_stalled,
            audit_archive_overdue=self._audit is not None and self._audit.is_archive_overdue,
            cpu_seconds=time.process_time(),
            software_version=software.software_version,
            feature_level=software.feature_level,
            supported_feature_level=software.supported_level,
        )

    def read_named_figures(self) -> dict[str, ProcessFigures]:
        return {self._network.identity.name: self.read_figures()}

    def collect(self) -> Iterator[Metric]:
        return collect_process_metrics(self.read_named_figures())


def _read_disk_space(directory: Path) -> tuple[int, int]:
    """Return the free and the total bytes. Both are 0 for an unreadable file system."""
    try:
        usage = shutil.disk_usage(directory)
    except OSError:
        return 0, 0
    return usage.free, usage.total


def collect_process_metrics(figures_by_process: Mapping[str, ProcessFigures]) -> Iterator[Metric]:
    families: dict[str, GaugeMetricFamily | CounterMetricFamily] = {
        field: GaugeMetricFamily(f"tenbridge_{field}", documentation, labels=["process"])
        for field, documentation in _GAUGES.items()
    }
    families["cpu_seconds"] = CounterMetricFamily(
        "tenbridge_cpu_seconds", "CPU time of the process, without a node's worker", labels=["process"]
    )
    for field, family in families.items():
        for process, figures in figures_by_process.items():
            family.add_metric([process], getattr(figures, field))
        yield family
    family = GaugeMetricFamily(
        "tenbridge_software_info",
        "1, with the release that the process runs",
        labels=["process", "software_version"],
    )
    for process, figures in figures_by_process.items():
        family.add_metric([process, figures.software_version], 1)
    yield family
