"""The documented fields of cluster.json."""

import msgspec


class Site(msgspec.Struct):
    name: str
    gateway_urls: list[str]
    tokens: dict[str, str]


class Coordinator(msgspec.Struct):
    urls: list[str]
    token: str


class Process(msgspec.Struct):
    name: str
    role: str
    site: str | None
    pid: int | None
    data_directory: str
    kit_directory: str | None
    log_file: str
    addresses: list[str]


class ClusterFile(msgspec.Struct):
    ca_file: str
    coordinator: Coordinator
    sites: list[Site]
    processes: list[Process] = []

    def get_process(self, name):
        return next(process for process in self.processes if process.name == name)

    def list_names(self, role=None, site=None):
        return [
            process.name
            for process in self.processes
            if role in (None, process.role) and site in (None, process.site)
        ]


def load_cluster_file(path):
    return msgspec.json.decode(path.read_bytes(), type=ClusterFile)
