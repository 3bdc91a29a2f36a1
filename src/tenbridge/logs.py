"""JSON logs that hold no token, document text or query.

Libraries and the interpreter quote their input in exceptions and log messages, so only text that this package
or the operating system wrote is logged. Of anything else, the type and the source location remain.
"""

import asyncio
import logging
import re
import sys
import threading
import traceback
import warnings
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

import msgspec

from tenbridge.errors import (
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    TenbridgeError,
)

logger = logging.getLogger(__name__)

# The details of these errors may quote a request.
_REQUEST_ERROR_CODES = {each.code for each in (InvalidRequestError, LimitExceededError, NotFoundError)}


class JsonFormatter(logging.Formatter):
    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": _format_message(record),
        }
        if hasattr(record, "request_id"):
            line["request_id"] = record.request_id
        if record.exc_info:
            line["exception"] = "".join(_format_traceback(record.exc_info[1], set()))
        return msgspec.json.encode(line).decode()


def configure_logging(process_name: str) -> None:
    """Also redirect the warnings and uncaught exceptions that the interpreter would print."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    # The report of a failed write would show the record's arguments unfiltered.
    logging.raiseExceptions = False
    warnings.showwarning = _log_warning
    sys.excepthook = lambda _type, error, _traceback: _log_uncaught_error(error)
    threading.excepthook = lambda event: _log_uncaught_error(event.exc_value)
    sys.unraisablehook = lambda event: _log_uncaught_error(event.exc_value)


def log_event_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log the leading words of the message. The rest may show a callback's arguments or a task's result."""
    summary = re.split(r"[^\w .]", context["message"], maxsplit=1)[0]
    logger.error("%s", summary, exc_info=context.get("exception"))


def _log_warning(message: object, category: type, filename: str, lineno: int, *_: Any, **__: Any) -> None:
    logger.warning("%s at %s:%d", category.__name__, filename, lineno)


def _log_uncaught_error(error: BaseException | None) -> None:
    logger.error("uncaught exception", exc_info=error)


def _format_message(record: logging.LogRecord) -> str:
    if record.name.partition(".")[0] not in ("tenbridge", "__main__"):
        return f"a library logged at {record.pathname}:{record.lineno}"
    arguments = tuple(
        _describe_error(each) if isinstance(each, BaseException) else each for each in record.args or ()
    )
    message = str(record.msg) % arguments if arguments else str(record.msg)
    return message.encode(errors="backslashreplace").decode()


def _describe_error(error: BaseException) -> str:
    name = type(error).__name__
    is_own_error = isinstance(error, TenbridgeError) and error.code not in _REQUEST_ERROR_CODES
    has_safe_message = is_own_error or isinstance(error, OSError | ImportError)
    return f"{name}: {error}" if has_safe_message and str(error) else name


def _format_traceback(error: BaseException | None, visited_ids: set[int]) -> Iterator[str]:
    if error is None or id(error) in visited_ids:
        return
    visited_ids.add(id(error))
    members = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
    for cause in (error.__cause__ or error.__context__, *members):
        yield from _format_traceback(cause, visited_ids)
    yield "Traceback (most recent call last):\n"
    yield from traceback.format_tb(error.__traceback__)
    yield f"{_describe_error(error)}\n"
