"""What the readers of all formats refuse."""

import io
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from tenbridge.limits import MAX_RECORD_BYTES
from tenbridge.loading.extraction.messages import MAX_EXPANDED_BYTES, UnreadableFileError
from tenbridge.loading.options import InputFormat

# An encrypted DOCX or XLSX file has the container of the older Office formats.
_COMPOUND_FILE_SIGNATURE = b"\xd0\xcf\x11\xe0"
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


def open_office_archive(content: bytes, input_format: InputFormat) -> zipfile.ZipFile:
    if content.startswith(_COMPOUND_FILE_SIGNATURE):
        raise UnreadableFileError(
            f"the file is encrypted, or has an older Office format; save it as {input_format.upper()} "
            "without a password"
        )
    archive = zipfile.ZipFile(io.BytesIO(content))
    if (size := sum(member.file_size for member in archive.infolist())) > MAX_EXPANDED_BYTES:
        raise UnreadableFileError(
            f"the file expands to {size} bytes, above the limit of {MAX_EXPANDED_BYTES}"
        )
    return archive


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
