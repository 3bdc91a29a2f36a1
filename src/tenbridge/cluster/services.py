"""Command lines and systemd units of the processes."""

from collections.abc import Sequence

from tenbridge.cluster.descriptions import (
    EtcdDescription,
    OperatorDescription,
    OrganisationDescription,
    ProcessDescription,
)
from tenbridge.cluster.organisation import CA_FILE, CERTIFICATE_FILE, CONFIG_FILE, KEY_FILE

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

# PrivateDevices and ProtectClock are not set, because they would hide a GPU from the transformer.
_UNIT_TEMPLATE = """\
[Unit]
Description=Tenbridge {role} {name}
Wants=network-online.target
After=network-online.target time-sync.target

[Service]
User={user}
Environment={environment}
ExecStart={command}
{reload_line}Restart=always
RestartSec=2
TimeoutStopSec=30
KillMode=mixed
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
ReadWritePaths={data_directory}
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


def create_unit_file(organisation: OrganisationDescription, process: ProcessDescription) -> dict[str, bytes]:
    """Return the name and content of the systemd unit that runs `process`."""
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
        open_file_limit=OPEN_FILE_LIMIT,
        data_directory=_quote_words([str(organisation.data_directory)]),
    )
    return {f"tenbridge-{process.name}.service": unit.encode()}


def _quote_words(words: Sequence[str]) -> str:
    """Quote `words` as systemd.syntax(7) requires, and escape unit specifiers."""
    escapes = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%"})
    return " ".join(f'"{word.translate(escapes)}"' for word in words)
