"""What the readers of all formats refuse."""

import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from tenbridge.limits import MAX_RECORD_BYTES
from tenbridge.loading.extraction.messages import UnreadableFileError
from tenbridge.loading.options import InputFormat

_MAX_DETAIL_CHARACTERS = 200


@contextmanager
def report_damage(input_format: InputFormat) -> Iterator[None]:
    """The libraries raise errors of any type for a damaged file."""
    try:
        yield
    except (UnreadableFileError, MemoryError, ImportError):
        raise
    except Exception as error:
        detail = ascii(str(error)[:_MAX_DETAIL_CHARACTERS] or type(error).__name__)
        raise UnreadableFileError(
            f"the file is damaged, or is not {input_format.upper()}: {detail}"
        ) from error


def restart_cpu_timer() -> None:
    """The worker's timer has the limit as its interval. In another process, this has no effect."""
    _, limit_s = signal.getitimer(signal.ITIMER_PROF)
    signal.setitimer(signal.ITIMER_PROF, limit_s, limit_s)


def join_parts(parts: Iterable[str], separator: str) -> str:
    """Stop reading as soon as the text cannot fit in a record."""
    texts, size = [], 0
    for part in filter(None, map(str.strip, parts)):
        texts.append(part)
        if (size := size + len(part)) > MAX_RECORD_BYTES:
            raise UnreadableFileError(
                f"the file's text exceeds the limit of {MAX_RECORD_BYTES} bytes per record; split the file"
            )
    return separator.join(texts)
