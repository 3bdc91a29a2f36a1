"""Reads a file within an e-mail, a PDF portfolio or a DOCX file."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import PurePath

from msgspec.structs import replace

from tenbridge.loading.directories import find_format
from tenbridge.loading.extraction.charsets import decode_text, find_html_charset
from tenbridge.loading.extraction.messages import Completion, Request, UnreadableFileError
from tenbridge.loading.extraction.omissions import Omissions
from tenbridge.loading.options import EXTRACTED_FORMATS, InputFormat

_OFFICE_TYPE = "application/vnd.openxmlformats-officedocument"
_FORMATS_BY_TYPE = {
    "application/pdf": InputFormat.PDF,
    f"{_OFFICE_TYPE}.wordprocessingml.document": InputFormat.DOCX,
    f"{_OFFICE_TYPE}.spreadsheetml.sheet": InputFormat.XLSX,
    "message/rfc822": InputFormat.EML,
}
_TYPES_BY_SUFFIX = {
    ".htm": "text/html",
    ".html": "text/html",
    ".xhtml": "text/html",
    ".mht": "message/rfc822",
    ".ics": "text/calendar",
    ".vcf": "text/vcard",
    ".rtf": "application/rtf",
}
_MARKUP_TYPES = ("text/rtf", "text/richtext", "text/enriched")
# RFC 5545 and RFC 6350 fold long lines within words, and escape line breaks and separators.
_FOLDED_TYPES = ("text/calendar", "text/vcard", "text/x-vcard")
_FOLD = re.compile(rb"\r?\n[ \t]")
_ESCAPE = re.compile(r"\\([nN,;\\])")


@dataclass
class AttachmentReader:
    """`extract_text` reads a file one level below that of `request`."""

    request: Request
    extract_text: Callable[[Request], Completion]
    omissions: Omissions

    def read_attachment(
        self, name: str, content: bytes, content_type: str = "", charset: str | None = None
    ) -> str:
        """An attachment that cannot be read gives a warning, and an empty text."""
        try:
            return self.read_content(name, content, content_type, charset)
        except UnreadableFileError as error:
            self.omissions.add_warning(f"attachment={name!r} is not loaded: {error}")
            return ""

    def read_content(
        self, name: str, content: bytes, content_type: str = "", charset: str | None = None
    ) -> str:
        """A known suffix overrides `content_type`, which senders derive from it, often wrongly."""
        suffix = PurePath(name).suffix.lower()
        content_type = _TYPES_BY_SUFFIX.get(suffix, content_type)
        input_format = (suffix != ".gz" and find_format(PurePath(name))) or _FORMATS_BY_TYPE.get(content_type)
        if input_format in EXTRACTED_FORMATS:
            result = self.extract_text(
                replace(self.request, input_format=input_format, content=content, sheets=())
            )
            for warning in result.warnings:
                self.omissions.add_warning(f"attachment={name!r}: {warning}")
            if result.covered_part:
                self.omissions.add_cover(f"attachment={name!r}")
            return result.text
        is_text = content_type.startswith("text/") and content_type not in _MARKUP_TYPES
        if not is_text and input_format in (None, InputFormat.PARQUET):
            raise UnreadableFileError(f"content_type={content_type or suffix!r} is not supported")
        if content_type in _FOLDED_TYPES:
            text = decode_text(_FOLD.sub(b"", content), charset, self.request.encoding, self.omissions)
            return _ESCAPE.sub(lambda match: "\n" if match[1] in "nN" else match[1], text)
        if content_type != "text/html":
            return decode_text(content, charset, self.request.encoding, self.omissions)
        from tenbridge.loading.extraction.html import read_html

        charset = charset or find_html_charset(content)
        return read_html(decode_text(content, charset, self.request.encoding, self.omissions), self.omissions)
