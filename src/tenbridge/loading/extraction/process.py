"""The loader's side of the extraction process. A parser's crash or runaway fails only its file."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from importlib.util import find_spec
from multiprocessing.connection import Connection, Pipe
from typing import IO

import msgspec

from tenbridge.errors import ConfigurationError
from tenbridge.loading.extraction.messages import (
    MAX_CPU_TIME_S,
    MAX_FILE_BYTES,
    MAX_MEMORY_BYTES,
    Completion,
    Refusal,
    Reply,
    Request,
    SheetRows,
)
from tenbridge.loading.options import InputFormat, LoadOptions
from tenbridge.loading.rows import InputFile, MalformedInputError

_LIBRARIES = {InputFormat.PDF: "pypdfium2", InputFormat.DOCX: "lxml", InputFormat.XLSX: "openpyxl"}
_decode_reply = msgspec.msgpack.Decoder(Reply).decode


class Extractor:
    """Starts its process on demand. Each method raises MalformedInputError for a file that it cannot read."""

    def __init__(
        self,
        options: LoadOptions,
        max_memory_bytes: int = MAX_MEMORY_BYTES,
        max_cpu_time_s: float = MAX_CPU_TIME_S,
    ) -> None:
        self._options = options
        self._max_memory_bytes = max_memory_bytes
        self._max_cpu_time_s = max_cpu_time_s
        self._child: tuple[subprocess.Popen[bytes], Connection] | None = None

    def close(self) -> None:
        if self._child is not None:
            (process, connection), self._child = self._child, None
            connection.close()
            process.kill()
            process.wait()

    def read_text(self, file: InputFile, stream: IO[bytes], input_format: InputFormat) -> Completion:
        (reply,) = self._send_request(file, stream, input_format, is_table=False)
        assert isinstance(reply, Completion)
        return reply

    def read_sheets(self, file: InputFile, stream: IO[bytes]) -> Iterator[SheetRows]:
        replies = self._send_request(file, stream, InputFormat.XLSX, is_table=True)
        return (reply for reply in replies if isinstance(reply, SheetRows))

    def _send_request(
        self, file: InputFile, stream: IO[bytes], input_format: InputFormat, *, is_table: bool
    ) -> Iterator[SheetRows | Completion]:
        if input_format in _LIBRARIES and find_spec(_LIBRARIES[input_format]) is None:
            raise ConfigurationError(
                f'{input_format.upper()} needs the "documents" extra: pip install ".[documents]"'
            )
        if len(content := stream.read(MAX_FILE_BYTES + 1)) > MAX_FILE_BYTES:
            raise MalformedInputError(file.name, 0, f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")
        options = self._options
        request = Request(
            input_format,
            content,
            is_table,
            options.sheets,
            options.allow_scanned_pages,
            options.hidden_content,
            options.encoding,
        )
        process, connection = self._child = self._child or self._start_process()
        try:
            connection.send_bytes(msgspec.msgpack.encode(request))
            while isinstance(reply := _decode_reply(connection.recv_bytes()), SheetRows):
                yield reply
        except (EOFError, OSError):
            reply = Refusal(self._describe_exit(process.wait()))
            self.close()
        if isinstance(reply, Refusal):
            raise MalformedInputError(file.name, 0, reply.cause)
        yield reply

    def _start_process(self) -> "tuple[subprocess.Popen[bytes], Connection]":
        connection, child_connection = Pipe()
        with child_connection:
            arguments = (child_connection.fileno(), self._max_memory_bytes, self._max_cpu_time_s)
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", f"{__package__}.worker", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                pass_fds=[child_connection.fileno()],
                # openpyxl imports NumPy, whose threads would count toward the memory limit.
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            )
        return process, connection

    def _describe_exit(self, exit_code: int) -> str:
        if exit_code == -signal.SIGPROF:
            return f"reading the file exceeds the limit of {self._max_cpu_time_s:g} s of CPU time; split it"
        return (
            f"the file is damaged, or reading it exceeds the limit of {self._max_memory_bytes} bytes "
            f"of memory (exit_code={exit_code})"
        )
