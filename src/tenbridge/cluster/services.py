"""Command lines and systemd units of the processes."""

import os
import re
import shlex
from collections.abc import Sequence
from pathlib import Path

from tenbridge.cluster.descriptions import (
    EtcdDescription,
    OperatorDescription,
    OrganisationDescription,
    ProcessDescription,
)
from tenbridge.cluster.organisation import CA_FILE, CERTIFICATE_FILE, CONFIG_FILE, KEY_FILE
from tenbridge.config import GatewayConfig, NodeConfig, SiteProcessConfig, load_config
from tenbridge.files import write_atomically

# Each process is one event loop with its own threads. BLAS thread pools would only compete with them.
# Fixed malloc thresholds return the buffers of a model transfer or a build to the system afterwards.
PROCESS_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MALLOC_ARENA_MAX": "4",
    "MALLOC_MMAP_THRESHOLD_": str(2 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(4 << 20),
}
OPEN_FILE_LIMIT = 65_536
# A node's threads can fill every core, as in a catch-up, while each of a bank's searches needs one event loop
# of a gateway on the same machine (journal/bugs/catch-up-starves-gateway.md).
_DEFAULT_CPU_WEIGHT = 100
_GATEWAY_CPU_WEIGHT = 1_000

_UNIT_FILE = "tenbridge-{name}.service"

# PrivateDevices and ProtectClock are not set, because they would hide a GPU from the transformer.
# The default OOMPolicy would stop the process when the kernel kills only its worker or encoder.
_UNIT_TEMPLATE = """\
[Unit]
Description=Tenbridge {role} {name}
Wants=network-online.target
After=network-online.target time-sync.target
RequiresMountsFor={writable_paths}

[Service]
User={user}
Environment={environment}
ExecStart={command}
{reload_line}Restart=always
RestartSec=2
TimeoutStopSec=30
KillMode=mixed
OOMPolicy=continue
CPUWeight={cpu_weight}
LimitNOFILE={open_file_limit}
LimitNICE=+0
UMask=0077
CapabilityBoundingSet=
LockPersonality=true
NoNewPrivileges=true
PrivateTmp=true
ProtectControlGroups=true
ProtectHome=read-only
ProtectKernelLogs=true
ProtectKernelModules=true
ProtectKernelTunables=true
ProtectSystem=strict
ReadWritePaths={writable_paths}
RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX
RestrictNamespaces=true
RestrictSUIDSGID=true
SystemCallArchitectures=native

[Install]
WantedBy=multi-user.target
"""


def build_etcd_command(operator: OperatorDescription, member: EtcdDescription) -> list[str]:
    """Both of etcd's ports require a certificate from the operator's authority."""
    kit = operator.kit_directory / member.name
    options = {
        "name": member.name,
        "data-dir": operator.data_directory / member.name,
        "listen-client-urls": f"https://{member.get_listen_address(member.address)}",
        "listen-peer-urls": f"https://{member.get_listen_address(member.peer_address)}",
        "advertise-client-urls": member.url,
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{peer.name}={peer.peer_url}" for peer in operator.etcd),
        "auto-compaction-retention": "1h",
        "pre-vote": "true",
        "logger": "zap",
    }
    for prefix in ("", "peer-"):
        options |= {
            f"{prefix}client-cert-auth": "true",
            f"{prefix}trusted-ca-file": kit / CA_FILE,
            f"{prefix}cert-file": kit / CERTIFICATE_FILE,
            f"{prefix}key-file": kit / KEY_FILE,
        }
    return ["etcd", *(f"--{name}={value}" for name, value in options.items())]


def write_unit_file(
    organisation: OrganisationDescription, process: ProcessDescription, kits_directory: Path
) -> None:
    """Create or replace the systemd unit in the kit of `process`, following the kit's configuration."""
    kit = kits_directory / process.name
    writable_paths = [organisation.data_directory]
    if process.role in ("node", "gateway"):
        config: SiteProcessConfig = load_config(
            kit / CONFIG_FILE, NodeConfig if process.role == "node" else GatewayConfig
        )
        if (audit_directory := config.audit.directory) is not None:
            # A relative path was resolved against this copy of the kit, not the host's.
            if audit_directory.is_relative_to(kit.absolute()):
                audit_directory = audit_directory.relative_to(kit.absolute())
            host_path = Path(os.path.normpath(organisation.kit_directory / process.name / audit_directory))
            if not host_path.is_relative_to(organisation.data_directory):
                writable_paths.append(host_path)
    if isinstance(organisation, OperatorDescription) and isinstance(process, EtcdDescription):
        command, reload_line = build_etcd_command(organisation, process), ""
    else:
        config_file = organisation.kit_directory / process.name / CONFIG_FILE
        command = [str(organisation.executable), process.role, "--config", str(config_file)]
        reload_line = "ExecReload=/bin/kill -HUP $MAINPID\n"
    unit = _UNIT_TEMPLATE.format(
        role=process.role,
        name=process.name,
        user=organisation.user,
        environment=_quote_words([f"{name}={value}" for name, value in PROCESS_ENVIRONMENT.items()]),
        command=_quote_words(command).replace("$", "$$"),
        reload_line=reload_line,
        cpu_weight=_GATEWAY_CPU_WEIGHT if process.role == "gateway" else _DEFAULT_CPU_WEIGHT,
        open_file_limit=OPEN_FILE_LIMIT,
        writable_paths=_quote_words(list(map(str, writable_paths))),
    )
    write_atomically(kit / _UNIT_FILE.format(name=process.name), unit.encode())


def is_writable_in_unit(kit: Path, name: str, directory: Path) -> bool:
    """Return whether the unit in `kit` lets the process `name` write to `directory`."""
    unit = (kit / _UNIT_FILE.format(name=name)).read_text()
    words = " ".join(re.findall(r"^ReadWritePaths=(.*)$", unit, re.MULTILINE)).replace("%%", "%")
    return any(directory.resolve().is_relative_to(Path(word).resolve()) for word in shlex.split(words))


def _quote_words(words: Sequence[str]) -> str:
    """Quote `words` as systemd.syntax(7) requires, and escape unit specifiers."""
    escapes = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%"})
    return " ".join(f'"{word.translate(escapes)}"' for word in words)
