"""Reads the text of an e-mail: its main headers, its body and its attachments."""

import email.policy
import re
from collections.abc import Iterator
from email import errors
from email.header import decode_header
from email.message import EmailMessage
from typing import cast

from tenbridge.loading.extraction.attachments import AttachmentReader
from tenbridge.loading.extraction.charsets import decode_text, find_codec, find_marked_encoding
from tenbridge.loading.extraction.checks import join_parts
from tenbridge.loading.extraction.messages import UnreadableFileError

_HEADERS = (
    *("From", "Sender", "Reply-To", "To", "Cc", "Bcc"),
    *("Resent-From", "Resent-To", "Resent-Cc", "Date", "Subject"),
)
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
_ENCODED_MESSAGE_TYPE = "application/x-encoded-message"
_WORD = re.compile(r"\w+")
_ENCODED_WORD = r"=\?[!->@-~]*+\?[bBqQ]\?[ ->@-~]*+\?="
_QUOTE_MARKS = re.compile(r"^>[> ]*", re.MULTILINE)
_SOFT_LINE_BREAK = re.compile(r" \n(?=[^\n])")
_PGP_MESSAGE = re.compile(r"-----BEGIN PGP MESSAGE-----.*?(?:-----END PGP MESSAGE-----|\Z)", re.DOTALL)


class _Part(EmailMessage):
    def get_content_type(self) -> str:
        """The parser would read any `message/*` part as an e-mail, without decoding it."""
        content_type = super().get_content_type()
        if not content_type.startswith("message/"):
            return content_type
        if content_type not in ("message/rfc822", "message/global"):
            return "text/plain"
        return _ENCODED_MESSAGE_TYPE if self.has_transfer_encoding() else content_type

    def has_transfer_encoding(self) -> bool:
        return str(self.get("Content-Transfer-Encoding")).strip().lower() in ("base64", "quoted-printable")


def read_email(attachments: AttachmentReader) -> str:
    """Read `attachments.request`. Of an attachment that cannot be read, only the name is in the text."""
    content = attachments.request.content
    if encoding := find_marked_encoding(content):
        content = decode_text(content, encoding, encoding, attachments.omissions).encode()
    message = cast(_Part, email.message_from_bytes(content, _Part, policy=email.policy.default))
    if not any(name in message for name in (*_HEADERS, "MIME-Version")):
        raise UnreadableFileError("the file is damaged, or is no e-mail: it has no header such as From or To")
    texts = _MessageReader(attachments, is_unicode=encoding is not None).list_message_texts(message)
    return join_parts(texts, "\n\n").replace("\r\n", "\n")


class _MessageReader:
    """`is_unicode` says that the file had a byte order mark, and is now UTF-8 whatever its labels say."""

    def __init__(self, attachments: AttachmentReader, *, is_unicode: bool) -> None:
        self._attachments = attachments
        self._omissions = attachments.omissions
        self._is_unicode = is_unicode

    def list_message_texts(self, message: _Part) -> Iterator[str]:
        """The parsed address headers would lack their comments, and all that follows a syntax error."""
        yield "\n".join(
            f"{name}: {self._decode_header(message, value)}"
            for name in _HEADERS
            for raw_name, value in message.raw_items()
            if raw_name.lower() == name.lower()
        )
        yield from self._list_part_texts(message)

    def _decode_header(self, message: _Part, value: str) -> str:
        # With one character per byte, `decode_header` returns the bytes between encoded words unchanged.
        value = re.sub(r"\r?\n", "", value).encode(errors="surrogateescape").decode("latin-1")
        try:
            words = decode_header(value) if value.isascii() else _split_header(value)
        except errors.HeaderParseError:
            self._omissions.add_warning("a header has a damaged encoded word, which is loaded undecoded")
            words = [(value, None)]
        return "".join(
            self._decode_word(message, word.encode("latin-1") if isinstance(word, str) else word, label)
            for word, label in words
        ).strip()

    def _decode_word(self, message: _Part, word: bytes, label: str | None) -> str:
        """Unencoded bytes are UTF-8 by RFC 6532. Older senders use the charset of the body."""
        try:
            return decode_text(word, label, "utf-8", self._omissions)
        except UnreadableFileError:
            encoding = self._attachments.request.encoding
            label = next(filter(find_codec, message.get_charsets()), encoding)
            return decode_text(word, label, encoding, self._omissions)

    def _list_part_texts(self, part: _Part) -> Iterator[str]:
        content_type = part.get_content_type()
        children = cast(list[_Part], part.get_payload() if part.is_multipart() else [])
        if content_type in _ENCRYPTED_TYPES:
            raise UnreadableFileError("the e-mail is encrypted, or signed opaquely; save it as plain MIME")
        _check_defects(part)
        if content_type == "multipart/alternative":
            yield from self._list_alternative_texts(children)
        elif part.is_multipart():
            is_message = content_type.startswith("message/")
            for child in children:
                yield from self.list_message_texts(child) if is_message else self._list_part_texts(child)
        elif content_type not in _SIGNATURE_TYPES:
            yield from self._list_content_texts(part, content_type)

    def _list_alternative_texts(self, parts: list[_Part]) -> Iterator[str]:
        """Any alternative may be only a placeholder, so each that adds a word is kept.

        If one hides text, the plain ones are dropped, because they repeat that text without its style.
        """
        hidden_text_count = self._omissions.hidden_text_count
        texts_by_part = [(part, list(self._list_part_texts(part))) for part in parts]
        has_hidden_text = self._omissions.hidden_text_count > hidden_text_count
        words: set[str] = set()
        for part, texts in texts_by_part:
            for text in () if has_hidden_text and part.get_content_type() == "text/plain" else texts:
                if not words.issuperset(new_words := _WORD.findall(text)):
                    words.update(new_words)
                    yield text

    def _list_content_texts(self, part: _Part, content_type: str) -> Iterator[str]:
        content = part.get_payload(decode=True)
        assert isinstance(content, bytes)
        is_transcoded = self._is_unicode and not part.has_transfer_encoding()
        charset = "utf-8" if is_transcoded else part.get_content_charset()
        if content_type in ("text/plain", "text/html") and not part.get_filename():
            _check_defects(part)
            text = self._attachments.read_content("", content, content_type, charset)
            yield self._remove_encrypted_text(_unwrap_text(text, part) if "plain" in content_type else text)
            return
        content_type = "message/rfc822" if content_type == _ENCODED_MESSAGE_TYPE else content_type
        name = part.get_filename() or content_type
        yield f"Attachment: {name}"
        try:
            _check_defects(part)
        except UnreadableFileError as error:
            self._omissions.add_warning(f"attachment={name!r} is not loaded: {error}")
        else:
            yield self._attachments.read_attachment(name, content, content_type, charset)

    def _remove_encrypted_text(self, text: str) -> str:
        text, block_count = _PGP_MESSAGE.subn("", text)
        if block_count and not text.strip():
            raise UnreadableFileError("the e-mail is encrypted; save it after decrypting it")
        if block_count:
            self._omissions.add_warning("an encrypted PGP block is not loaded")
        return text


def _split_header(value: str) -> list[tuple[bytes | str, str | None]]:
    """`decode_header` would take the byte 0x85 for a line break."""
    parts = re.split(rf"({_ENCODED_WORD}(?:[ \t]*+{_ENCODED_WORD})*)", value)
    return [word for each in parts for word in (decode_header(each) if each.isascii() else [(each, None)])]


def _unwrap_text(text: str, part: _Part) -> str:
    """Quote marks, and the soft line breaks of RFC 3676, would divide a name or a number."""
    text = _QUOTE_MARKS.sub("", text.replace("\r\n", "\n"))
    if str(part.get_param("format")).lower() == "flowed" and str(part.get_param("delsp")).lower() == "yes":
        return _SOFT_LINE_BREAK.sub("", text)
    return text


def _check_defects(part: EmailMessage) -> None:
    for defect in part.defects:
        if isinstance(defect, _LOSSY_DEFECTS):
            raise UnreadableFileError(f"the e-mail is damaged or truncated: {type(defect).__name__}")
