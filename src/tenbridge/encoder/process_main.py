"""The child of a `ProcessEncoder`. Its arguments are the model's path and the connections' descriptors.

Every reply is a pair of a failure description or None, and a result.
"""

import contextlib
import gc
import logging
import os
import signal
import sys
import threading
from multiprocessing.connection import Connection

from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.loading import load_encoder
from tenbridge.service import configure_logging

logger = logging.getLogger(__name__)


def _serve_calls(encoder: Encoder, connection: Connection) -> None:
    with contextlib.suppress(EOFError, OSError):
        while True:
            name, arguments = connection.recv()
            reply: tuple[str | None, object]
            try:
                reply = None, getattr(encoder, name)(*arguments)
            except Exception as error:
                logger.exception("method=%s failed", name)
                reply = type(error).__name__, None
            connection.send(reply)
    os._exit(0)


def main() -> None:
    # A signal to the process group must not end the encoder while its server finishes the last requests.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    configure_logging(f"encoder-{os.getpid()}")
    path, *descriptors = sys.argv[1:]
    connections = [Connection(int(descriptor)) for descriptor in descriptors]
    try:
        encoder = load_encoder(path)
    except (InvalidModelError, OSError) as error:
        connections[0].send((str(error), None))
        return
    # A full collection over PyTorch's modules would delay a query by hundreds of milliseconds.
    gc.collect()
    gc.freeze()
    connections[0].send((None, (encoder.dimension, encoder.configuration, encoder.statistics_size)))
    for connection in connections[1:]:
        threading.Thread(target=_serve_calls, args=(encoder, connection)).start()
    _serve_calls(encoder, connections[0])


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError):
        main()
