"""A real cluster on this machine, with fault injection."""

import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

from tenbridge import Client, CoordinatorClient
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import STATE_FILE, load_cluster_state
from tests.support.waiting import wait_until

# The round that follows a large load would replace the active version at a time that no test controls.
DEFAULT_SETTINGS = {"first_round_document_count": 0}


class LocalCluster:
    """`with LocalCluster(path, sites=3, shards=2, settings={"min_coverage": 0.6}) as cluster: ...`

    `topology` takes the fields of `tenbridge.cluster.layout.Topology`. Processes are named
    `site-00-node-0`, `site-00-gateway-0`, `coordinator-0` and `etcd-0`.
    """

    wait_until = staticmethod(wait_until)

    def __init__(self, directory, settings=None, **topology):
        self.directory = Path(directory)
        self._topology = topology
        self._settings = DEFAULT_SETTINGS | (settings or {})
        self._launcher = Launcher(self.directory)
        self._clients = ExitStack()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    @property
    def state(self):
        return load_cluster_state(self.directory)

    @property
    def site_names(self):
        return [site.name for site in self.state.sites]

    def start(self):
        """Start or resume every process, and wait until all sites are healthy."""
        self._launcher.start_cluster(self._topology, self._settings, timeout_s=180)

    def stop(self):
        self._clients.close()
        if (self.directory / STATE_FILE).exists():
            self._launcher.stop_processes(grace_period_s=0)

    def get_process(self, name):
        return {process.name: process for process in self.state.processes}[name]

    def list_names(self, role=None, site=None):
        return [
            process.name
            for process in self.state.processes
            if role in (None, process.role) and site in (None, process.site)
        ]

    def list_running(self):
        return self._launcher.list_running()

    def read_log(self, name):
        return Path(self.get_process(name).log_file).read_text()

    def kill(self, *names):
        """Send SIGKILL to the process groups, and return once they have exited."""
        self._launcher.stop_processes(self._check_names(names), grace_period_s=0)

    def terminate(self, *names):
        self._launcher.stop_processes(self._check_names(names))

    def pause(self, *names):
        self._launcher.signal_processes(self._check_names(names), signal.SIGSTOP)

    def resume(self, *names):
        self._launcher.signal_processes(self._check_names(names), signal.SIGCONT)

    def wipe(self, *names):
        """Kill the processes and delete their data directories."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.get_process(name).data_directory)

    def restart(self, *names):
        """Kill the processes if they are running, start them, and return once they listen."""
        self.kill(*names)
        for name in names:
            self._launcher.start_process(name, timeout_s=120)

    def create_client(self, site="site-00", role="analyst", **options):
        """Return a client of all gateways of `site`. It is closed when the cluster stops."""
        state = self.state
        access = state.get_site(site)
        client = Client(access.gateway_urls, access.tokens[role], state.ca_file, **options)
        return self._clients.enter_context(client)

    def create_coordinator_client(self, **options):
        state = self.state
        client = CoordinatorClient(state.coordinator.urls, state.coordinator.token, state.ca_file, **options)
        return self._clients.enter_context(client)

    def wait_until_healthy(self, *sites):
        for site in sites or self.site_names:
            client = self.create_client(site)
            wait_until(
                lambda client=client: client.get_status().replicas_healthy, description=f"health of {site}"
            )

    def _check_names(self, names):
        return [self.get_process(name).name for name in names]
