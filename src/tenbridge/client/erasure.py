"""The SDK's forced erasure."""

import time
from urllib.parse import quote

import msgspec

from tenbridge.client.batching import encode_json
from tenbridge.client.session import Operation, Session, Sleep, create_write
from tenbridge.protocol.erasure import (
    ErasureIncompleteError,
    ErasureReceipt,
    ErasureRequest,
    ErasureResponse,
    UnwipedNodes,
)

_POLL_INTERVAL_S = 0.5
# A node that has just restarted may be unreachable for a moment.
_MAX_UNREACHABLE_POLLS = 4


def confirm_wiped_node(session: Session, /, name: str) -> Operation[None]:
    """State that the disk of a removed node is wiped or destroyed, so that erasures stop waiting for it."""
    yield from session.fetch_json(
        create_write("DELETE", f"/v1/unwiped-nodes/{quote(name, safe='')}"), UnwipedNodes
    )


def erase_deleted_documents(session: Session, /, *, timeout_s: float = 3_600) -> Operation[ErasureReceipt]:
    """Return once no file of the site holds a text or vector that was deleted or overwritten before the call.

    Raises ErasureIncompleteError, which names the unfinished nodes, after `timeout_s` or when only nodes that
    are down remain. The others carry on regardless.
    """
    deadline = time.monotonic() + timeout_s
    request = ErasureRequest()
    unreachable_poll_count = 0
    while True:
        call = create_write("POST", "/v1/erasures", encode_json(request))
        response = yield from session.fetch_json(call, ErasureResponse)
        if response.receipt is not None:
            return response.receipt
        pending = response.pending_nodes
        unreachable_poll_count = 0 if any(node.reachable for node in pending) else unreachable_poll_count + 1
        if unreachable_poll_count >= _MAX_UNREACHABLE_POLLS or time.monotonic() >= deadline:
            raise ErasureIncompleteError(
                f"the erasure is incomplete: {'; '.join(f'{node.name}: {node.detail}' for node in pending)}",
                erasure_id=response.erasure_id,
                pending_nodes=msgspec.to_builtins(pending),
            )
        request = ErasureRequest(response.erasure_id)
        yield Sleep(_POLL_INTERVAL_S)
