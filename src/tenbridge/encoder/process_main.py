"""The child of a `ProcessEncoder`. Its arguments are the model's path and the sockets' descriptors."""

import contextlib
import gc
import logging
import os
import signal
import socket
import sys
import threading

import msgspec
import numpy as np

from tenbridge.encoder import process_protocol as protocol
from tenbridge.encoder.base import Encoder, InvalidModelError
from tenbridge.encoder.loading import load_encoder
from tenbridge.encoder.process_protocol import pack_array, receive_frame, send_message, unpack_texts
from tenbridge.errors import CorruptionError
from tenbridge.logs import configure_logging

logger = logging.getLogger(__name__)

_decode_request = msgspec.msgpack.Decoder(protocol.Request).decode


def _execute_request(encoder: Encoder, request: protocol.Request) -> bytes:
    match request:
        case protocol.EncodeQueries(texts):
            return pack_array(encoder.encode_queries(unpack_texts(texts)), np.float32)
        case protocol.EncodeDocuments(texts):
            return pack_array(encoder.encode_documents(unpack_texts(texts)), np.float32)
        case protocol.ComputeFeatures(texts):
            return pack_array(encoder.compute_features(unpack_texts(texts)), np.int8)
        case protocol.GetParameters():
            return pack_array(encoder.get_parameters(), np.float32)
        case protocol.Train(queries, documents, seed, positive_count):
            pairs = list(zip(unpack_texts(queries), unpack_texts(documents), strict=True))
            return pack_array(encoder.train(pairs[:positive_count], seed, pairs[positive_count:]), np.float32)
        case protocol.ComputeStep(mean_update, contributor_count):
            update = np.frombuffer(mean_update, np.float32).copy()
            return pack_array(encoder.compute_step(update, contributor_count), np.float32)
        case protocol.CountStatistics(texts):
            return pack_array(encoder.count_statistics(unpack_texts(texts)), np.uint32)
        case protocol.Serialize(parameters, statistics):
            return encoder.serialize(
                None if parameters is None else np.frombuffer(parameters, np.float32),
                None if statistics is None else np.frombuffer(statistics, np.uint32),
            )


def _serve_calls(encoder: Encoder, connection: socket.socket) -> None:
    try:
        while True:
            request = _decode_request(receive_frame(connection))
            reply: protocol.Reply
            try:
                reply = protocol.Result(bytearray(_execute_request(encoder, request)))
            except Exception as error:
                logger.exception("request=%s failed", type(request).__name__)
                reply = protocol.Failure(type(error).__name__)
            send_message(connection, reply)
    except (EOFError, OSError):
        os._exit(0)
    except Exception:
        # The parent replaces a child that has ended at once, but one that lost a thread only after a timeout.
        logger.exception("the encoder cannot serve further calls")
        os._exit(1)


def main() -> None:
    # A signal to the process group must not end the encoder while its server finishes the last requests.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    configure_logging(f"encoder-{os.getpid()}")
    path, *descriptors = sys.argv[1:]
    connections = [socket.socket(fileno=int(descriptor)) for descriptor in descriptors]
    try:
        encoder = load_encoder(path)
    except (InvalidModelError, CorruptionError, OSError) as error:
        send_message(connections[0], protocol.Failure(str(error)))
        return
    # A full collection over PyTorch's modules would delay a query by hundreds of milliseconds.
    gc.collect()
    gc.freeze()
    attributes = protocol.Attributes(encoder.dimension, encoder.configuration, encoder.statistics_size)
    send_message(connections[0], attributes)
    for connection in connections[1:]:
        threading.Thread(target=_serve_calls, args=(encoder, connection)).start()
    _serve_calls(encoder, connections[0])


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError):
        main()
