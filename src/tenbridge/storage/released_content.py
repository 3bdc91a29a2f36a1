"""What an approval takes from a document, and whether a later revision still holds it."""

import reprlib
from typing import Any

import msgspec

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.access_api import REDACTION_MARKER, Approval, ReleasedContent
from tenbridge.protocol.documents import Document

_decode_metadata = msgspec.json.Decoder(dict[str, Any]).decode
# Values are compared in this form, because Python's `==` does not tell `true` from 1.
_encode_sorted = msgspec.json.Encoder(order="sorted").encode


def select_content(document: Document, approval: Approval) -> ReleasedContent:
    metadata = _decode_metadata(document.metadata)
    if unknown_fields := [name for name in approval.metadata_fields if name not in metadata]:
        raise InvalidRequestError(f"metadata_fields={reprlib.repr(unknown_fields)} are not in the document")
    return ReleasedContent(
        document.text if approval.full_text else approval.excerpt,
        approval.excerpt is not None,
        {name: metadata[name] for name in approval.metadata_fields},
    )


def contains_excerpt(text: str, excerpt: str) -> bool:
    """Return whether `text` holds the passages between the excerpt's redaction markers, in their order.

    All runs of whitespace are equal, because browsers and terminals change line breaks in copied text.
    """
    text, offset = " ".join(text.split()), 0
    for part in excerpt.split(REDACTION_MARKER):
        passage = " ".join(part.split())
        if (start := text.find(passage, offset)) < 0:
            return False
        offset = start + len(passage)
    return True


def is_content_unchanged(content: ReleasedContent, old: Document, new: Document) -> bool:
    """Return whether `content`, which is valid for the revision `old`, is also valid for `new`."""
    metadata = _decode_metadata(new.metadata)
    released_metadata = {name: value for name, value in metadata.items() if name in content.metadata}
    if _encode_sorted(released_metadata) != _encode_sorted(content.metadata):
        return False
    if content.text is None or new.text == old.text:
        return True
    return content.is_excerpt and contains_excerpt(new.text, content.text)
