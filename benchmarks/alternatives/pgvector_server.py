"""pgvector as a peer of the native index: a temporary PostgreSQL server on 127.0.0.1."""

import os
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psycopg
from psycopg import sql

COMMAND_TIMEOUT_S = 120
MAX_EF_SEARCH = 1000
# Data and indexes stay in memory, and a query runs in one process.
SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "''",
    "shared_buffers": "8GB",
    "maintenance_work_mem": "8GB",
    "work_mem": "256MB",
    "max_wal_size": "8GB",
    "fsync": "off",
    "jit": "off",
    "enable_seqscan": "off",
    "max_parallel_workers_per_gather": "0",
}


@contextmanager
def run_server(binary_directory: Path, build_process_count: int) -> Iterator[psycopg.Connection]:
    """PostgreSQL refuses to run as root, so root starts it as `nobody`."""
    user = "nobody" if os.getuid() == 0 else None
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    settings = {**SETTINGS, "port": port, "max_parallel_maintenance_workers": build_process_count - 1}
    with tempfile.TemporaryDirectory() as parent:
        Path(parent).chmod(0o777 if user else 0o700)
        directory = Path(parent) / "data"

        def run_command(name: str, *arguments: str) -> None:
            command_line = [binary_directory / name, f"--pgdata={directory}", *arguments]
            subprocess.run(
                command_line,
                user=user,
                cwd=parent,
                check=True,
                stdout=subprocess.DEVNULL,
                timeout=COMMAND_TIMEOUT_S,
            )

        run_command("initdb", "--username=postgres", "--auth=trust", "--no-sync")
        options = " ".join(f"-c {name}={value}" for name, value in settings.items())
        run_command("pg_ctl", "start", f"--log={directory / 'server.log'}", f"--options={options}")
        try:
            with psycopg.connect(host="127.0.0.1", port=port, user="postgres", autocommit=True) as connection:
                connection.execute("CREATE EXTENSION vector")
                yield connection
        finally:
            run_command("pg_ctl", "stop", "--mode=immediate")


def format_vector(vector: np.ndarray) -> str:
    return str(vector.tolist())


class PgvectorTable:
    """One unsharded `halfvec` table with one index. It has the interface of `FaissShard`."""

    def __init__(self, connection: psycopg.Connection, vectors: np.ndarray) -> None:
        self._connection = connection
        self._effort_setting = ""
        self._effort: tuple[int, ...] = ()
        self.efforts: list[list[tuple[int, ...]]] = []
        count, dimension = vectors.shape
        statement = "CREATE UNLOGGED TABLE documents (embedding halfvec({})) WITH (parallel_workers = 32)"
        connection.execute(sql.SQL(statement).format(dimension))
        with connection.cursor().copy("COPY documents FROM STDIN (FORMAT BINARY)") as copy:
            copy.set_types(["bytea"])
            header = np.array([dimension, 0], ">u2").tobytes()
            for vector in vectors.astype(">f2"):
                copy.write_row([header + vector.tobytes()])
        connection.execute("VACUUM ANALYZE documents")
        self._row_count = count

    def build_hnsw(self, neighbor_count: int) -> None:
        parameters = sql.SQL("m = {}, ef_construction = 100").format(neighbor_count)
        self._build_index("hnsw", parameters, "hnsw.ef_search", MAX_EF_SEARCH)
        # Otherwise a query returns at most ef_search rows.
        self._connection.execute("SET hnsw.iterative_scan = relaxed_order")

    def build_ivfflat(self, lists_per_square_root: float) -> None:
        list_count = int(lists_per_square_root * self._row_count**0.5)
        self._build_index("ivfflat", sql.SQL("lists = {}").format(list_count), "ivfflat.probes", list_count)

    def search(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> np.ndarray:
        if effort != self._effort:
            self._connection.execute("SELECT set_config(%s, %s, false)", [self._effort_setting, str(*effort)])
            self._effort = effort
        statement = "SELECT embedding <#> %s::halfvec AS distance FROM documents ORDER BY distance LIMIT {}"
        statement = sql.SQL(statement).format(limit)
        scores = np.full((len(queries), limit), -np.inf)
        for query, query_scores in zip(queries, scores, strict=True):
            rows = self._connection.execute(statement, [format_vector(query)], prepare=True).fetchall()
            query_scores[: len(rows)] = [-distance for (distance,) in rows]
        return scores

    def read_cpu_seconds(self) -> float:
        """Return the CPU time of the server process that runs the queries."""
        return int(Path(f"/proc/{self._connection.info.backend_pid}/schedstat").read_text().split()[0]) / 1e9

    def measure_bytes_per_vector(self) -> float:
        (size,) = self._connection.execute("SELECT pg_total_relation_size('documents')").fetchone()
        return size / self._row_count

    def _build_index(self, method: str, parameters: sql.Composed, setting: str, max_effort: int) -> None:
        self._connection.execute("DROP INDEX IF EXISTS embeddings")
        statement = "CREATE INDEX embeddings ON documents USING {} (embedding halfvec_ip_ops) WITH ({})"
        self._connection.execute(sql.SQL(statement).format(sql.Identifier(method), parameters))
        self._effort_setting, self._effort = setting, ()
        steps = np.unique(np.geomspace(1, max_effort, 64).round().astype(int)).tolist()
        self.efforts = [[(step,) for step in steps]]
