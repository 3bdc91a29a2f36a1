"""The SDK's operation on feedback."""

from tenbridge.client.batching import encode_json
from tenbridge.client.session import Operation, Session, create_write
from tenbridge.protocol.feedback_api import Feedback, FeedbackResponse


def send_feedback(session: Session, /, query: str, document_id: str, relevant: bool) -> Operation[None]:
    """Mark a hit of your own site as relevant to `query` or not. Later rounds train on it."""
    body = encode_json(Feedback(query, document_id, relevant))
    yield from session.fetch_json(create_write("POST", "/v1/feedback", body), FeedbackResponse)
