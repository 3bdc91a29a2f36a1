"""The extraction process. Its arguments are a connection's descriptor, and the limits of memory and time."""

import resource
import signal
import sys
from collections.abc import Iterator
from multiprocessing.connection import Connection

import msgspec

from tenbridge.loading.extraction.checks import restart_cpu_timer
from tenbridge.loading.extraction.messages import Completion, Refusal, Reply, Request, UnreadableFileError
from tenbridge.loading.extraction.texts import extract_text


def serve_requests(connection: Connection, max_cpu_time_s: float) -> None:
    """SIGPROF ends the process, also within native code. A MemoryError ends it too."""
    signal.setitimer(signal.ITIMER_PROF, max_cpu_time_s, max_cpu_time_s)
    while True:
        for reply in _create_replies(msgspec.msgpack.decode(connection.recv_bytes(), type=Request)):
            connection.send_bytes(msgspec.msgpack.encode(reply))
            restart_cpu_timer()


def _create_replies(request: Request) -> Iterator[Reply]:
    try:
        if request.is_table:
            from tenbridge.loading.extraction.workbook import read_sheets

            yield from read_sheets(request.content, request.sheets)
            yield Completion()
        else:
            yield extract_text(request)
    except UnreadableFileError as error:
        yield Refusal(str(error))


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_DATA, (int(sys.argv[2]), int(sys.argv[2])))
    # A core file would hold the text of private documents.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    serve_requests(Connection(int(sys.argv[1])), float(sys.argv[3]))
