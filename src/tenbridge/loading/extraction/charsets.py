"""Decodes text by its charset label, as mail programs and browsers do."""

import codecs
import re

from tenbridge.loading.extraction.messages import UnreadableFileError
from tenbridge.loading.extraction.omissions import Omissions

# The little-endian mark of UTF-32 starts with that of UTF-16, so it comes first.
_ENCODINGS_BY_MARK = {
    codecs.BOM_UTF8: "utf-8-sig",
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
}
# Labels that Python does not know, without the prefix `x-`.
_CODECS_BY_LABEL = {
    "windows-874": "cp874",
    "windows-949": "cp949",
    "windows-31j": "cp932",
    "iso-8859-6-i": "iso8859-6",
    "iso-8859-8-i": "iso8859-8",
    "unicode-1-1-utf-7": "utf-7",
}
# Senders use a standard's label for its Windows extension.
_SUPERSETS = {
    "iso8859-1": "cp1252",
    "iso8859-9": "cp1254",
    "iso8859-11": "cp874",
    "tis-620": "cp874",
    "gb2312": "gb18030",
    "gbk": "gb18030",
    "shift_jis": "cp932",
    "iso2022_jp": "iso2022_jp_ext",
    "euc_kr": "cp949",
    "big5": "cp950",
}
_META_CHARSET = re.compile(rb"""<meta\b[^<>]*?charset\s*=\s*["']?([\w-]+)""", re.IGNORECASE)
_MAX_META_OFFSET = 4_096


def find_marked_encoding(prefix: bytes) -> str | None:
    """Return the encoding that a byte order mark at the start of `prefix` selects."""
    return next((name for mark, name in _ENCODINGS_BY_MARK.items() if prefix.startswith(mark)), None)


def find_html_charset(content: bytes) -> str | None:
    match = _META_CHARSET.search(content, 0, _MAX_META_OFFSET)
    return match[1].decode() if match else None


def find_codec(label: str | None) -> str | None:
    """Return None for a label that says nothing about bytes above 127, such as `us-ascii`."""
    label = (label or "").lower().removeprefix("x-").partition("*")[0]
    try:
        name = codecs.lookup(_CODECS_BY_LABEL.get(label, label)).name
        b"a".decode(name, "replace")
    except (LookupError, ValueError):
        return None
    return None if name == "ascii" else _SUPERSETS.get(name, name)


def decode_text(content: bytes, label: str | None, default_encoding: str, omissions: Omissions) -> str:
    """Invalid bytes give a warning under a known `label`, and otherwise raise UnreadableFileError."""
    codec = find_marked_encoding(content) or find_codec(label)
    try:
        return content.decode(codec or default_encoding)
    except UnicodeError as error:
        if codec is None:
            raise UnreadableFileError(
                f"a part names no known charset, and is not text in "
                f"charset={default_encoding.removesuffix('-sig')!r}; pass --encoding, such as cp1252"
            ) from error
        omissions.add_warning(f"some characters are not valid in charset={codec!r}, and are lost")
        return content.decode(codec, "replace")
