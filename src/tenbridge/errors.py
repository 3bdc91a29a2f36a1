"""The exception hierarchy. An error keeps its class and fields across remote calls and HTTP."""

from typing import Any, ClassVar

_ERROR_CLASSES: dict[str, type["TenbridgeError"]] = {}


class TenbridgeError(Exception):
    """Base class. `code` is stable; `fields` holds JSON-compatible details."""

    code: ClassVar[str] = "internal_error"
    http_status: ClassVar[int] = 500
    retryable: ClassVar[bool] = False

    def __init__(self, detail: str, /, **fields: Any) -> None:
        super().__init__(detail)
        self.detail = detail
        self.fields = fields

    def __init_subclass__(cls) -> None:
        _ERROR_CLASSES.setdefault(cls.code, cls)


def restore_error(code: str, detail: str, fields: dict[str, Any]) -> TenbridgeError:
    """Rebuild the error that another process reported under `code`."""
    return _ERROR_CLASSES.get(code, TenbridgeError)(detail, **fields)


class InvalidRequestError(TenbridgeError):
    code = "invalid_request"
    http_status = 400


class LimitExceededError(InvalidRequestError):
    code = "limit_exceeded"


class RequestTooLargeError(LimitExceededError):
    code = "request_too_large"
    http_status = 413


class ConfigurationError(TenbridgeError):
    code = "invalid_configuration"


class NewerDataError(ConfigurationError):
    """Data has a feature level that this release does not support."""

    code = "newer_data"


class FeatureLevelError(TenbridgeError):
    """A request needs a feature level that a process does not support, or that the site has not finalised."""

    code = "feature_level"
    http_status = 409


class AuthenticationError(TenbridgeError):
    code = "unauthenticated"
    http_status = 401


class PermissionDeniedError(TenbridgeError):
    code = "permission_denied"
    http_status = 403


class UnsupportedMethodError(PermissionDeniedError):
    """The called process does not serve the method, in its role or in its release."""

    code = "unsupported_method"


class NotFoundError(TenbridgeError):
    code = "not_found"
    http_status = 404


class ConflictError(TenbridgeError):
    code = "conflict"
    http_status = 409


class CursorExpiredError(ConflictError):
    """The model version of a search's earlier pages is no longer active. Start again without the cursor."""

    code = "cursor_expired"


class CorruptionError(TenbridgeError):
    """Stored or transferred data failed an integrity check."""

    code = "corruption"


class DatabaseCorruptionError(CorruptionError):
    """One replica's database is damaged. Another replica can serve the request."""

    code = "database_corruption"
    retryable = True


class UnexpectedResponseError(CorruptionError):
    """A proxy or another service answered a client. A write may or may not have happened."""

    code = "unexpected_response"


class UnavailableError(TenbridgeError):
    """A temporary failure. A write may or may not have happened; retry it with the same key."""

    code = "unavailable"
    http_status = 503
    retryable = True


class OutcomeUnknownError(UnavailableError):
    """A coordinator could neither finish nor revoke the request. Repeat it with the same key."""

    code = "outcome_unknown"


class OverloadedError(UnavailableError):
    code = "overloaded"
    http_status = 429


class SendQueueFullError(OverloadedError):
    """The request has not left this process, so the peer may as well be silent."""


class UnreachableError(UnavailableError):
    code = "unreachable"


class IncompatiblePeerError(UnreachableError):
    """Two processes have no wire version in common."""

    code = "incompatible"


class DeadlineExceededError(UnavailableError):
    code = "timeout"


class NotLeaderError(UnavailableError):
    """`fields["leader"]` names the known leader, or is None."""

    code = "not_leader"


class RecoveryPendingError(UnavailableError):
    """A shard refuses writes until an administrator restores it or accepts its loss of data."""

    code = "recovery_pending"


class VersionNotReadyError(UnavailableError):
    code = "version_not_ready"


class InsufficientCoverageError(UnavailableError):
    """`fields` holds `coverage` and `missing_sites`."""

    code = "insufficient_coverage"


class VersionUnconfirmedError(UnavailableError):
    """Too few sites confirmed that the version is not retired. `fields` holds `unconfirmed_sites`."""

    code = "version_unconfirmed"
