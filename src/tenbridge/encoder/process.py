"""An encoder that runs in a child process.

Importing PyTorch holds the GIL for long intervals, and later garbage collections visit its objects.
In a server, both stall the event loop until searches time out (journal/transformer-encoder.md).
"""

import contextlib
import logging
import os
import queue
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.base import InvalidModelError
from tenbridge.errors import UnavailableError

logger = logging.getLogger(__name__)

CONCURRENT_CALL_COUNT = 4


class _ChildProcess:
    """The child ends when its connections close: when this object is released, or this process ends."""

    def __init__(self, path: Path) -> None:
        socket_pairs = [socket.socketpair() for _ in range(CONCURRENT_CALL_COUNT)]
        connections = [Connection(own.detach()) for own, _ in socket_pairs]
        with contextlib.ExitStack() as stack:
            descriptors = [stack.enter_context(other).fileno() for _, other in socket_pairs]
            process = subprocess.Popen(
                [sys.executable, "-m", "tenbridge.encoder.process_main", path, *map(str, descriptors)],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
                env={"TOKENIZERS_PARALLELISM": "false", **os.environ},
            )
        threading.Thread(target=process.wait, name="reap encoder", daemon=True).start()
        self.pid = process.pid
        self._idle_connections: queue.SimpleQueue[Connection] = queue.SimpleQueue()
        for connection in connections:
            self._idle_connections.put(connection)
            weakref.finalize(self, connection.close)
        try:
            failure, self.attributes = connections[0].recv()
        except (EOFError, OSError) as error:
            raise UnavailableError(f"the encoder with pid={self.pid} ended while loading") from error
        if failure is not None:
            raise InvalidModelError(failure)

    def call_method(self, name: str, arguments: tuple[object, ...]) -> Any:
        connection = self._idle_connections.get()
        try:
            connection.send((name, arguments))
            failure, result = connection.recv()
        finally:
            self._idle_connections.put(connection)
        if failure is not None:
            raise UnavailableError(f"{name} failed with {failure}")
        return result


class ProcessEncoder:
    """If the child dies, calls raise UnavailableError at once until its replacement has loaded the model."""

    is_fast = False

    def __init__(self, path: Path) -> None:
        self._path = path
        self._child = _ChildProcess(path)
        self._restart_lock = threading.Lock()
        self.dimension, self.configuration, self.statistics_size = self._child.attributes

    @property
    def pid(self) -> int:
        return self._child.pid

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return cast(NDArray[np.float32], self._call_method("encode_queries", texts))

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return cast(NDArray[np.float32], self._call_method("encode_documents", texts))

    def get_parameters(self) -> NDArray[np.float32]:
        return cast(NDArray[np.float32], self._call_method("get_parameters"))

    def train(self, pairs: Sequence[tuple[str, str]], seed: int) -> NDArray[np.float32]:
        return cast(NDArray[np.float32], self._call_method("train", pairs, seed))

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        return cast(NDArray[np.float32], self._call_method("compute_step", mean_update, contributor_count))

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        return cast(NDArray[np.uint32], self._call_method("count_statistics", texts))

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        return cast(bytes, self._call_method("serialize", parameters, statistics))

    def _call_method(self, name: str, *arguments: object) -> object:
        child = self._child
        try:
            return child.call_method(name, arguments)
        except (EOFError, OSError) as error:
            if self._restart_lock.acquire(blocking=False):
                threading.Thread(target=self._replace_child, args=(child,), daemon=True).start()
            raise UnavailableError(f"the encoder with pid={child.pid} ended and is restarting") from error

    def _replace_child(self, failed_child: _ChildProcess) -> None:
        try:
            if self._child is failed_child:
                logger.warning("restarting the encoder with pid=%d, which has ended", failed_child.pid)
                self._child = _ChildProcess(self._path)
        except (InvalidModelError, UnavailableError, OSError) as error:
            logger.error("the encoder cannot be restarted: %s", error)
        finally:
            self._restart_lock.release()
