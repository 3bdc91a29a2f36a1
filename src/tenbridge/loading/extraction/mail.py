"""Reads the text of an e-mail: its main headers, its body and its attachments."""

import email.policy
import re
from collections.abc import Callable, Iterator
from email import errors
from email.message import EmailMessage
from html.parser import HTMLParser
from pathlib import PurePath
from typing import cast

from tenbridge.loading.directories import find_format
from tenbridge.loading.extraction.checks import join_parts
from tenbridge.loading.extraction.messages import Completion, UnreadableFileError
from tenbridge.loading.options import EXTRACTED_FORMATS, InputFormat

_HEADERS = ("From", "To", "Cc", "Bcc", "Date", "Subject")
_ENCRYPTED_TYPES = ("multipart/encrypted", "application/pkcs7-mime", "application/x-pkcs7-mime")
_SIGNATURE_TYPES = (
    "application/pkcs7-signature",
    "application/x-pkcs7-signature",
    "application/pgp-signature",
)
# The other defects lose no text.
_LOSSY_DEFECTS = (
    errors.StartBoundaryNotFoundDefect,
    errors.CloseBoundaryNotFoundDefect,
    errors.NoBoundaryInMultipartDefect,
    errors.InvalidBase64LengthDefect,
)
_LINE_TAGS = {
    "p",
    "div",
    "br",
    "hr",
    "tr",
    "li",
    "table",
    "blockquote",
    "pre",
    "title",
    "h1",
    "h2",
    "h3",
    "h4",
}
_WORD = re.compile(r"\w+")

_AttachmentReader = Callable[[InputFormat, bytes], Completion]


def read_email(content: bytes, read_attachment: _AttachmentReader) -> Completion:
    """An attachment that cannot be read gives a warning, and only its name is in the text."""
    message = email.message_from_bytes(content.removeprefix(b"\xef\xbb\xbf"), policy=email.policy.default)
    if not any(name in message for name in _HEADERS):
        raise UnreadableFileError(
            f"the file is damaged, or is no e-mail: it has none of the headers {_HEADERS}"
        )
    warnings: list[str] = []
    text = join_parts(_list_message_texts(message, read_attachment, warnings), "\n\n")
    return Completion(text.replace("\r\n", "\n"), warnings)


def _list_message_texts(
    message: EmailMessage, read_attachment: _AttachmentReader, warnings: list[str]
) -> Iterator[str]:
    yield "\n".join(f"{name}: {value}" for name in _HEADERS for value in message.get_all(name, ()))
    yield from _list_part_texts(message, read_attachment, warnings)


def _list_part_texts(
    part: EmailMessage, read_attachment: _AttachmentReader, warnings: list[str]
) -> Iterator[str]:
    content_type = part.get_content_type()
    children = cast(list[EmailMessage], part.get_payload() if part.is_multipart() else [])
    if content_type in _ENCRYPTED_TYPES:
        raise UnreadableFileError("the e-mail is encrypted, or signed opaquely; save it as plain MIME")
    _check_defects(part)
    if content_type == "multipart/alternative":
        # Any alternative may be only a placeholder, so each that adds a word is kept.
        words: set[str] = set()
        for child in children:
            for text in _list_part_texts(child, read_attachment, warnings):
                if not words.issuperset(new_words := _WORD.findall(text)):
                    words.update(new_words)
                    yield text
    elif part.is_multipart():
        list_texts = _list_message_texts if content_type.startswith("message/") else _list_part_texts
        for child in children:
            yield from list_texts(child, read_attachment, warnings)
    elif content_type.startswith("text/") and not part.get_filename():
        yield _decode_text(part)
    elif content_type not in _SIGNATURE_TYPES and not _is_inline_image(part):
        name = part.get_filename() or content_type
        yield f"Attachment: {name}"
        try:
            result = _read_attached_file(part, name, read_attachment)
        except UnreadableFileError as error:
            warnings.append(f"attachment={name!r} is not loaded: {error}")
        else:
            warnings += [f"attachment={name!r}: {warning}" for warning in result.warnings]
            yield result.text


def _read_attached_file(part: EmailMessage, name: str, read_attachment: _AttachmentReader) -> Completion:
    input_format = InputFormat.PDF if name == "application/pdf" else find_format(PurePath(name))
    if input_format in EXTRACTED_FORMATS:
        return read_attachment(input_format, _decode_bytes(part))
    if input_format == InputFormat.TEXT or part.get_content_maintype() == "text":
        return Completion(_decode_text(part))
    raise UnreadableFileError(f"content_type={part.get_content_type()!r} is not supported")


def _is_inline_image(part: EmailMessage) -> bool:
    """Those are mostly logos."""
    return part.get_content_maintype() == "image" and "Content-ID" in part and not part.is_attachment()


def _check_defects(part: EmailMessage) -> None:
    for defect in part.defects:
        if isinstance(defect, _LOSSY_DEFECTS):
            raise UnreadableFileError(f"the e-mail is damaged or truncated: {type(defect).__name__}")


def _decode_bytes(part: EmailMessage) -> bytes:
    content = part.get_payload(decode=True)
    _check_defects(part)
    assert isinstance(content, bytes)
    return content


def _decode_text(part: EmailMessage) -> str:
    charset = part.get_content_charset() or "utf-8"
    try:
        text = _decode_bytes(part).decode(charset)
    except (LookupError, UnicodeError) as error:
        raise UnreadableFileError(f"a part of the e-mail is not text in charset={charset!r}") from error
    if "-----BEGIN PGP MESSAGE-----" in text:
        raise UnreadableFileError("the e-mail is encrypted; save it after decrypting it")
    if part.get_content_subtype() != "html":
        return text
    parser = _HtmlReader()
    parser.feed(text)
    parser.close()
    return "\n".join(filter(None, (" ".join(line.split()) for line in "".join(parser.texts).split("\0"))))


class _HtmlReader(HTMLParser):
    """In `texts`, NUL ends a line, because a line break of the source is a space."""

    def __init__(self) -> None:
        super().__init__()
        self.texts: list[str] = []

    def handle_starttag(self, tag: str, attributes: list[tuple[str, str | None]]) -> None:
        self.texts.append("\0" if tag in _LINE_TAGS else "")

    def handle_endtag(self, tag: str) -> None:
        self.texts.append("\0" if tag in _LINE_TAGS else " | " if tag in ("td", "th") else "")

    def handle_data(self, data: str) -> None:
        if self.cdata_elem not in ("script", "style"):
            self.texts.append(data)
