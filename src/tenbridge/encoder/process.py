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
import time
import weakref
from collections.abc import Sequence
from copy import deepcopy
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.cpu_time import read_cpu_seconds
from tenbridge.encoder import process_protocol as protocol
from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.contrastive import Pairs
from tenbridge.encoder.head import Features
from tenbridge.encoder.model_file import map_model_file
from tenbridge.encoder.process_protocol import pack_array, pack_texts, receive_frame, send_message
from tenbridge.errors import UnavailableError

logger = logging.getLogger(__name__)

CONCURRENT_CALL_COUNT = 4
MONITOR_INTERVAL_S = 1.0
MAX_MONITOR_INTERVAL_S = 30.0
# Consecutive checks in which a child with a call has used no CPU time. A call's timeout can be an hour.
HUNG_CHECK_COUNT = 120

_decode_greeting = msgspec.msgpack.Decoder(protocol.Attributes | protocol.Failure).decode
_decode_reply = msgspec.msgpack.Decoder(protocol.Reply).decode


@dataclass(frozen=True, slots=True, kw_only=True)
class ProcessTimeouts:
    """A call may take `call_s`, plus `per_text_s` for each text and `per_character_s` for each character.

    A restart repeats the load, so these are far above the times of a large model on a busy core.
    """

    load_s: float = 600.0
    call_s: float = 30.0
    per_text_s: float = 5.0
    per_character_s: float = 0.0

    def compute_timeout(self, texts: Sequence[str]) -> float:
        return self.call_s + len(texts) * self.per_text_s + sum(map(len, texts)) * self.per_character_s


DEFAULT_TIMEOUTS = ProcessTimeouts(per_character_s=0.002)


def _describe_failure(error: Exception, timeout_s: float) -> str:
    return f"exceeded timeout_s={timeout_s:g}" if isinstance(error, TimeoutError) else "ended"


class _ChildProcess:
    """The child ends when its sockets close: when this object is released, or this process ends.

    `failure` says why the child was killed. It serves no call after that.
    """

    def __init__(self, path: Path, load_timeout_s: float) -> None:
        self.failure: str | None = None
        self._last_cpu_s: float | None = None
        self._hung_check_count = 0
        socket_pairs = [socket.socketpair() for _ in range(CONCURRENT_CALL_COUNT)]
        self._connections = [own for own, _ in socket_pairs]
        self._idle_connections: queue.SimpleQueue[socket.socket] = queue.SimpleQueue()
        for connection in self._connections:
            self._idle_connections.put(connection)
            weakref.finalize(self, connection.close)
        with contextlib.ExitStack() as stack:
            descriptors = [stack.enter_context(other).fileno() for _, other in socket_pairs]
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "tenbridge.encoder.process_main", path, *map(str, descriptors)],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
                env={"TOKENIZERS_PARALLELISM": "false", **os.environ},
            )
        threading.Thread(target=self._process.wait, name="reap encoder", daemon=True).start()
        self.pid = self._process.pid
        try:
            greeting = _decode_greeting(
                receive_frame(self._connections[0], time.monotonic() + load_timeout_s)
            )
        except (EOFError, OSError) as error:
            self._kill_process(_describe_failure(error, load_timeout_s))
            raise UnavailableError(f"{self.failure} while loading") from error
        if isinstance(greeting, protocol.Failure):
            raise InvalidModelError(greeting.description)
        self.attributes: protocol.Attributes = greeting

    @property
    def is_idle(self) -> bool:
        return self.failure is None and self._idle_connections.qsize() == CONCURRENT_CALL_COUNT

    @property
    def has_exited(self) -> bool:
        return self._process.returncode is not None

    def kill_if_hung(self) -> None:
        """The calls then fail, which starts a replacement."""
        cpu_s = None if self.is_idle else read_cpu_seconds(self.pid)
        self._hung_check_count = self._hung_check_count + 1 if cpu_s == self._last_cpu_s else 0
        self._last_cpu_s = cpu_s
        if cpu_s is not None and self.failure is None and self._hung_check_count >= HUNG_CHECK_COUNT:
            self._kill_process("has calls but uses no CPU time")

    def send_request(self, request: protocol.Request, timeout_s: float) -> bytearray:
        """The wait for a free socket is bounded by the timeouts of the calls that hold them."""
        connection = self._idle_connections.get()
        try:
            deadline = time.monotonic() + timeout_s
            send_message(connection, request, deadline)
            reply: protocol.Reply = _decode_reply(receive_frame(connection, deadline))
        except (EOFError, OSError) as error:
            self._kill_process(_describe_failure(error, timeout_s))
            raise UnavailableError(f"{self.failure} and is restarting") from error
        finally:
            self._idle_connections.put(connection)
        if isinstance(reply, protocol.Failure):
            raise UnavailableError(f"request={type(request).__name__} failed with {reply.description}")
        return reply.content

    def _kill_process(self, cause: str) -> None:
        self.failure = self.failure or f"the encoder with pid={self.pid} {cause}"
        self._process.kill()
        # A process that is blocked in a device driver can outlive SIGKILL. This ends the other calls, and
        # makes later ones fail when they send, so that none of them reads a late reply.
        for connection in self._connections:
            connection.shutdown(socket.SHUT_RDWR)


class ProcessEncoder(Encoder):
    """A child that dies or exceeds a timeout is replaced. Meanwhile, calls raise UnavailableError."""

    is_fast = False

    def __init__(self, path: Path, timeouts: ProcessTimeouts = DEFAULT_TIMEOUTS) -> None:
        self._path = path
        self._timeouts = timeouts
        self._child = _ChildProcess(path, timeouts.load_s)
        self._restart_lock = threading.Lock()
        attributes = self._child.attributes
        self.dimension = attributes.dimension
        self.configuration = attributes.configuration
        model = map_model_file(path)
        # A view would keep the whole file in this process's memory.
        self.lexical = deepcopy(model.read_lexical_model())
        self.head = deepcopy(model.read_head()) if "backbone_id" in self.configuration else None
        self.statistics_size = attributes.statistics_size
        threading.Thread(
            target=self._monitor_child, args=(weakref.ref(self),), name="monitor encoder", daemon=True
        ).start()

    @property
    def pid(self) -> int:
        return self._child.pid

    def read_busy_cpu_seconds(self) -> float | None:
        """Return the child's CPU time while it has a call or awaits its replacement, and otherwise None."""
        child = self._child
        return None if child.is_idle else read_cpu_seconds(child.pid)

    def encode_queries(self, texts: Sequence[str]) -> NDArray[np.float32]:
        content = self._send_request(protocol.EncodeQueries(pack_texts(texts)), texts)
        return np.frombuffer(content, np.float32).reshape(len(texts), self.dimension)

    def encode_documents(self, texts: Sequence[str]) -> NDArray[np.float32]:
        content = self._send_request(protocol.EncodeDocuments(pack_texts(texts)), texts)
        return np.frombuffer(content, np.float32).reshape(len(texts), self.dimension)

    def compute_features(self, texts: Sequence[str]) -> Features:
        content = self._send_request(protocol.ComputeFeatures(pack_texts(texts)), texts)
        return np.frombuffer(content, np.int8).reshape(len(texts), len(self.head.weights) if self.head else 0)

    def get_parameters(self) -> NDArray[np.float32]:
        return np.frombuffer(self._send_request(protocol.GetParameters()), np.float32)

    def train(self, pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> NDArray[np.float32]:
        positive_count, pairs = len(pairs), [*pairs, *negative_pairs]
        queries, documents = pack_texts(query for query, _ in pairs), pack_texts(text for _, text in pairs)
        content = self._send_request(
            protocol.Train(queries, documents, seed, positive_count),
            [text for pair in pairs for text in pair],
        )
        return np.frombuffer(content, np.float32)

    def compute_step(self, mean_update: NDArray[np.float32], contributor_count: int) -> NDArray[np.float32]:
        request = protocol.ComputeStep(pack_array(mean_update, np.float32), contributor_count)
        return np.frombuffer(self._send_request(request), np.float32)

    def count_statistics(self, texts: Sequence[str]) -> NDArray[np.uint32]:
        content = self._send_request(protocol.CountStatistics(pack_texts(texts)), texts)
        return np.frombuffer(content, np.uint32)

    def serialize(
        self, parameters: NDArray[np.float32] | None = None, statistics: NDArray[np.uint32] | None = None
    ) -> bytes:
        request = protocol.Serialize(
            None if parameters is None else pack_array(parameters, np.float32),
            None if statistics is None else pack_array(statistics, np.uint32),
        )
        return bytes(self._send_request(request))

    def _send_request(self, request: protocol.Request, texts: Sequence[str] = ()) -> bytearray:
        child = self._child
        try:
            return child.send_request(request, self._timeouts.compute_timeout(texts))
        except UnavailableError:
            if child.failure is not None and self._restart_lock.acquire(blocking=False):
                threading.Thread(target=self._replace_child, args=(child,), daemon=True).start()
            raise

    @staticmethod
    def _monitor_child(reference: "weakref.ref[ProcessEncoder]") -> None:
        """Replace a child that exits between calls, or hangs. It ends once the encoder has been released."""
        interval_s = MONITOR_INTERVAL_S
        while (encoder := reference()) is not None:
            if not encoder._child.has_exited:
                interval_s = MONITOR_INTERVAL_S
                encoder._child.kill_if_hung()
            elif encoder._restart_lock.acquire(blocking=False):
                encoder._replace_child(encoder._child)
                interval_s = min(2 * interval_s, MAX_MONITOR_INTERVAL_S)
            del encoder
            time.sleep(interval_s)

    def _replace_child(self, failed_child: _ChildProcess) -> None:
        try:
            if self._child is failed_child:
                cause = failed_child.failure or f"the encoder with pid={failed_child.pid} ended"
                logger.warning("restarting the encoder: %s", cause)
                self._child = _ChildProcess(self._path, self._timeouts.load_s)
        except (InvalidModelError, UnavailableError, OSError) as error:
            logger.error("the encoder cannot be restarted: %s", error)
        finally:
            self._restart_lock.release()
