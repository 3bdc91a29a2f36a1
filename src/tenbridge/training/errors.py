"""Errors of federated rounds."""

from tenbridge.errors import ConflictError, TenbridgeError, UnavailableError


class RoundFailedError(TenbridgeError):
    """The round ended without a candidate model. `detail` states the reason."""

    code = "round_failed"


class RoundProtocolError(ConflictError):
    """A message violates the round protocol. Repeating it cannot succeed."""

    code = "round_protocol_violation"


class StepFailedError(UnavailableError):
    """A site could not finish a step for a local reason. A resend starts the step again."""

    code = "round_step_failed"


class StepUnavailableError(UnavailableError):
    """A step needs another process, which did not answer the node. A resend starts the step again."""

    code = "round_step_unavailable"
