"""Translation of s3:// hrefs into anonymous or SigV4-signed HTTP requests."""

import re
import threading
from typing import Any
from urllib.parse import quote

from nearcube.sources.credentials import read_secret
from nearcube.sources.errors import CredentialError
from nearcube.spec.source import S3Settings


def split_s3_href(href: str) -> tuple[str, str]:
    """Return the bucket and the key of `href`. The key is literal, not percent-encoded."""
    bucket, _, key = href.removeprefix("s3://").partition("/")
    return bucket, key


class S3Signer:
    """Thread-safe. botocore, which is slow to import, is loaded by the first signed request."""

    def __init__(self, settings: S3Settings) -> None:
        self._settings = settings
        self._lock = threading.Lock()
        self._chain_credentials: Any = None

    def sign_request(self, href: str, method: str, headers: dict[str, str]) -> tuple[str, dict[str, str]]:
        """Return the URL and the headers of a request for the object `href`."""
        bucket, key = split_s3_href(href)
        url = f"{self._get_bucket_url(bucket)}/{quote(key)}"
        # HTTP clients resolve ".." segments, which would lead a path-style URL into another bucket.
        if bucket not in self._settings.signed_buckets or ".." in key.split("/"):
            return url, headers

        from botocore.auth import S3SigV4Auth
        from botocore.awsrequest import AWSRequest
        from botocore.exceptions import BotoCoreError

        payer = {"x-amz-request-payer": "requester"} if self._settings.requester_pays else {}
        request = AWSRequest(method, url, payer)
        try:
            S3SigV4Auth(self._get_credentials(), "s3", self._settings.region).add_auth(request)
        except BotoCoreError as error:
            raise CredentialError(f"cannot sign a request to the bucket {bucket!r}: {error}") from None
        return url, {**headers, **request.headers}

    def _get_bucket_url(self, bucket: str) -> str:
        host = f"s3.{self._settings.region}.amazonaws.com"
        if not self._settings.endpoint and re.fullmatch(r"[a-z0-9-]+", bucket):
            # The global endpoint routes an anonymous request to the bucket's region.
            return (
                f"https://{bucket}.{host if bucket in self._settings.signed_buckets else 's3.amazonaws.com'}"
            )
        endpoint = self._settings.endpoint or f"https://{host}"
        return f"{endpoint.rstrip('/')}/{quote(bucket, safe='')}"

    def _get_credentials(self) -> Any:
        from botocore.credentials import Credentials
        from botocore.session import Session

        if self._settings.access_key and self._settings.secret_key:
            return Credentials(read_secret(self._settings.access_key), read_secret(self._settings.secret_key))
        with self._lock:
            self._chain_credentials = self._chain_credentials or Session().get_credentials()
        return self._chain_credentials and self._chain_credentials.get_frozen_credentials()
