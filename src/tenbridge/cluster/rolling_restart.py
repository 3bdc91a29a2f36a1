"""Restarts a site's processes one at a time, each only while the whole site is healthy."""

import shlex
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

from tenbridge.cluster.descriptions import ProcessDescription, SiteDescription
from tenbridge.cluster.processes import poll_until
from tenbridge.cluster.readiness import ReadinessProbe
from tenbridge.config import split_address
from tenbridge.errors import ConfigurationError, DeadlineExceededError, UnavailableError
from tenbridge.transport.peer import MAX_RECONNECT_DELAY_S

# The other sites' gateways reconnect to a restarted node within this time.
RECONNECTION_WAIT_S = 2 * MAX_RECONNECT_DELAY_S
_POLL_INTERVAL_S = 0.2


def restart_site(
    site: SiteDescription,
    token: str,
    ca_file: Path,
    restart_process: Callable[[ProcessDescription], None],
    timeout_s: float,
) -> Iterator[str]:
    """Yield each process's name once it has recovered. `restart_process` returns after the old one exited."""

    def wait_until_healthy(event: str, required_node: str = "") -> None:
        tokens = {gateway.url: token for gateway in site.gateways}
        with closing(
            ReadinessProbe(tokens, ca_file, awaits_moves=True, required_node=required_node)
        ) as probe:
            poll_until(lambda: probe.find_blocker() is None, timeout_s, _POLL_INTERVAL_S)
            if (blocker := probe.find_blocker()) is not None:
                raise DeadlineExceededError(
                    f"site={site.name} is not healthy {event}, with timeout={timeout_s:g} s: {blocker}"
                )

    for process in site.processes:
        wait_until_healthy(f"before the restart of {process.name}")
        restart_process(process)
        wait_until_healthy(
            f"after the restart of {process.name}", process.name if process in site.nodes else ""
        )
        time.sleep(RECONNECTION_WAIT_S)
        yield process.name


def list_interruptions(site: SiteDescription) -> list[str]:
    """Describe what is unavailable during a restart because the site has no spare for it."""
    interruptions = []
    if site.replica_count < 3:
        interruptions.append(f"{site.name} has replica_count={site.replica_count}, so its shards will pause")
    if len(site.gateways) < 2:
        interruptions.append(f"{site.name} has one gateway, so its clients must retry while that restarts")
    return interruptions


def run_restart_command(template: str, process: ProcessDescription) -> None:
    """Run `template`, without a shell, with the process's `{name}` and `{host}`."""
    host = split_address(process.address)[0]
    try:
        words = shlex.split(template)
    except ValueError as error:
        raise ConfigurationError(f"command={template!r}: {error}") from error
    command = [word.replace("{name}", process.name).replace("{host}", host) for word in words]
    if command == words:
        raise ConfigurationError(f"command={template!r} must contain {{name}} or {{host}}")
    if exit_code := subprocess.run(command, check=False).returncode:
        raise UnavailableError(f"command={shlex.join(command)!r} ended with exit_code={exit_code}")
