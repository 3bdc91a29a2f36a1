"""Reads documents through the SDK."""

from tenbridge.errors import NotFoundError


def read_texts(client, *document_ids):
    """Return each document's text, or None if it does not exist."""
    texts = []
    for document_id in document_ids:
        try:
            texts.append(client.get_document(document_id).text)
        except NotFoundError:
            texts.append(None)
    return texts
