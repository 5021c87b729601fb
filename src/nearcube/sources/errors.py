"""Errors of archive searches and credentials."""

from nearcube.errors import UnavailableError


class ArchiveUnavailableError(UnavailableError):
    """The archive gave no complete answer."""


class ArchiveResponseError(ArchiveUnavailableError):
    """The archive answered with a final HTTP error `status`, or with an unusable document (status 200)."""

    def __init__(self, message: str, status: int = 200) -> None:
        super().__init__(message)
        self.status = status


class CredentialError(ArchiveUnavailableError):
    """A secret is absent or was rejected; retrying does not help."""


class TransientArchiveError(ArchiveUnavailableError):
    """One attempt failed. The next should wait at least `retry_after` seconds."""

    def __init__(self, message: str, retry_after: float = 0.0) -> None:
        super().__init__(message)
        self.retry_after = retry_after
