"""Whatever fails in a server process, its log does not quote the data."""

import json
import subprocess
import sys

PROGRAM = """
import asyncio, functools, logging, sys, threading, warnings
from tenbridge.errors import InvalidRequestError, UnavailableError
from tenbridge.service import TaskSet, run_service

text, logger = sys.argv[1], logging.getLogger("tenbridge.test")

async def raise_error(error):
    raise error

class Finalizer:
    def __del__(self):
        raise BufferError(text)

async def serve(stop_requested):
    tasks = TaskSet()
    tasks.spawn(raise_error(ExceptionGroup(text, [KeyError(text)])), "group")
    tasks.spawn(raise_error(InvalidRequestError(f"query={text}")), "request")
    tasks.spawn(raise_error(UnavailableError("shard=3 has no leader")), "own error")
    tasks.spawn(raise_error(OSError(28, "No space left on device")), "system error")
    asyncio.ensure_future(raise_error(IndexError(text)))
    asyncio.get_running_loop().call_soon(functools.partial(int, text))
    thread = threading.Thread(target=getattr, args=(None, text))
    thread.start()
    thread.join()
    Finalizer()
    warnings.warn(text)
    logging.getLogger("library").warning(f"cannot tokenize {text}")
    logger.warning("step failed: %r", UnicodeEncodeError("ascii", text, 0, 1, "reason"))
    await asyncio.sleep(0.01)
    try:
        raise LookupError(text)
    except LookupError as error:
        raise RuntimeError(text) from error

run_service("test", serve)
"""


def test_failures_are_logged_without_the_data_that_caused_them():
    text = "confidential"
    result = subprocess.run([sys.executable, "-c", PROGRAM, text], capture_output=True, text=True)
    assert result.returncode == 1
    assert text not in result.stderr
    assert {json.loads(line)["process"] for line in result.stderr.splitlines()} == {"test"}
    error_names = [
        "Key",
        "InvalidRequest",
        "Index",
        "Value",
        "Attribute",
        "Buffer",
        "UnicodeEncode",
        "Lookup",
    ]
    expected_parts = [f"{name}Error" for name in error_names]
    expected_parts += [
        "shard=3 has no leader",
        "No space left on device",
        "in serve",
        "library",
        "UserWarning",
    ]
    assert [part for part in expected_parts if part not in result.stderr] == []
