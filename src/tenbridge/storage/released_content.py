"""What an approval takes from a document, and whether a later revision still holds it."""

import re
import reprlib
from typing import Any

import msgspec

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.access_api import REDACTION_MARKER, Approval, ReleasedContent
from tenbridge.protocol.documents import Document

_decode_metadata = msgspec.json.Decoder(dict[str, Any]).decode
# Values are compared in this form, because Python's `==` does not tell `true` from 1.
_encode_sorted = msgspec.json.Encoder(order="sorted").encode

# It matches at an offset inside a number: beside its sign or punctuation, or between two of its digits.
_SEPARATOR = r"[-.,:/'\u2019\u066b\u066c]"
_INSIDE_NUMBER = re.compile(rf"(?<=\d){_SEPARATOR}?\d|(?<=\d{_SEPARATOR})\d|(?<=[-.\u2212])(?<!\w.)\d")
# The groups of an amount have three digits, and those of an account number four.
_BETWEEN_GROUPS = re.compile(
    r"(?<=\d)(?<!\d{4}) \d{3}(?!\d)|(?<=\d )(?<!\d{4} )\d{3}(?!\d)|(?<=\d{4}) \d{4}|(?<=\d{4} )\d{4}"
)
# Bounds the time of one check, which runs on the event loop. Each match inside a number costs its length.
_MAX_SKIPPED_CHARACTERS = 2_000_000
_MIN_SKIP_COST = 1_000


def select_content(document: Document, approval: Approval) -> ReleasedContent:
    metadata = _decode_metadata(document.metadata)
    if unknown_fields := [name for name in approval.metadata_fields if name not in metadata]:
        raise InvalidRequestError(f"metadata_fields={reprlib.repr(unknown_fields)} are not in the document")
    return ReleasedContent(
        document.text if approval.full_text else approval.excerpt,
        approval.excerpt is not None,
        {name: metadata[name] for name in approval.metadata_fields},
    )


def contains_excerpt(text: str, excerpt: str, *, keeps_numbers: bool) -> bool:
    """Return whether `text` holds the passages between the excerpt's redaction markers, in their order.

    All runs of whitespace are equal, because browsers and terminals change line breaks in copied text.
    With `keeps_numbers`, only a marker in place of the omitted digits may divide a number.
    """
    text, offset, skipped_characters = " ".join(text.split()), 0, 0
    parts = excerpt.split(REDACTION_MARKER)
    for index, part in enumerate(parts):
        if not (passage := " ".join(part.split())):
            continue
        start_patterns = _select_patterns(part[0], has_marker=index > 0)
        end_patterns = _select_patterns(part[-1], has_marker=index < len(parts) - 1)
        while True:
            if (start := text.find(passage, offset)) < 0 or skipped_characters > _MAX_SKIPPED_CHARACTERS:
                return False
            offset = start + len(passage)
            if not keeps_numbers or not (
                any(pattern.match(text, start) for pattern in start_patterns)
                or any(pattern.match(text, offset) for pattern in end_patterns)
            ):
                break
            offset, skipped_characters = start + 1, skipped_characters + max(len(passage), _MIN_SKIP_COST)
    return True


def _select_patterns(outer_character: str, *, has_marker: bool) -> tuple[re.Pattern[str], ...]:
    """Return the patterns that must not match at one end of a passage."""
    if not has_marker:
        return _INSIDE_NUMBER, _BETWEEN_GROUPS
    return (_INSIDE_NUMBER,) if outer_character.isspace() else ()


def is_content_unchanged(
    content: ReleasedContent, old: Document, new: Document, *, keeps_numbers: bool
) -> bool:
    """Return whether `content`, which is valid for the revision `old`, is also valid for `new`."""
    metadata = _decode_metadata(new.metadata)
    released_metadata = {name: value for name, value in metadata.items() if name in content.metadata}
    if _encode_sorted(released_metadata) != _encode_sorted(content.metadata):
        return False
    if content.text is None or new.text == old.text:
        return True
    return content.is_excerpt and contains_excerpt(new.text, content.text, keeps_numbers=keeps_numbers)
