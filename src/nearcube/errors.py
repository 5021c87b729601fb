"""The exception hierarchy. Packages derive their own errors from these classes."""


class NearcubeError(Exception):
    """Root of every error that nearcube raises."""

    http_status = 500


class InvalidRequestError(NearcubeError, ValueError):
    """The input is invalid or exceeds a limit; repeating the call cannot succeed."""

    http_status = 400


class AuthenticationError(NearcubeError):
    """The token is absent, unknown or revoked."""

    http_status = 401


class PermissionDeniedError(NearcubeError):
    """The token's role does not allow the operation."""

    http_status = 403


class NotFoundError(NearcubeError, LookupError):
    """The named job, cell, source or object does not exist."""

    http_status = 404


class ConflictError(NearcubeError):
    """The operation is not allowed in the current state."""

    http_status = 409


class UnavailableError(NearcubeError):
    """A service did not answer. The call may be retried; a write may or may not have been applied."""

    http_status = 503


class OutOfSpaceError(NearcubeError):
    """The node cannot reserve the required disk space."""

    http_status = 507
