"""JSON bodies of `POST /v1/feedback`, described in docs/how-to/train.md."""

from msgspec import Struct

from tenbridge.protocol.api import RequestBody


class Feedback(RequestBody, frozen=True):
    """`id` is that of a hit of the own site. It replaces earlier feedback on the same `query` and `id`."""

    query: str
    id: str
    relevant: bool


class FeedbackResponse(Struct, frozen=True):
    id: str
    relevant: bool
