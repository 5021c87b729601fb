"""Conversion of HTTP error responses into exceptions, shared by both clients."""

import json

from nearcube import errors

_ERROR_TYPES: dict[int, type[errors.NearcubeError]] = {
    error_type.http_status: error_type
    for error_type in (
        errors.InvalidRequestError,
        errors.AuthenticationError,
        errors.PermissionDeniedError,
        errors.NotFoundError,
        errors.ConflictError,
        errors.UnavailableError,
        errors.OutOfSpaceError,
    )
} | {413: errors.InvalidRequestError, 502: errors.UnavailableError, 504: errors.UnavailableError}


def create_response_error(status: int, body: bytes) -> errors.NearcubeError:
    """Return the exception for a response with an error `status`, using the message in `body`."""
    try:
        message = json.loads(body)["error"]
    except (ValueError, KeyError, TypeError):
        message = f"HTTP {status}: {body[:200].decode(errors='replace')}"
    return _ERROR_TYPES.get(status, errors.NearcubeError)(message)
