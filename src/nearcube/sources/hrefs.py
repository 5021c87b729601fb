"""Asset locations: which are accepted from an archive, and how credentials are removed from them."""

import re
from urllib.parse import quote, unquote, urljoin, urlsplit, urlunsplit

from nearcube.sources.stac import Asset
from nearcube.spec.source import S3Settings

# Marks an href that the archive had signed. See `create_signing_href`.
SIGNING_ITEM_MARKER = "#signed-by="

_REMOTE_PREFIXES = ("https://", "http://", "s3://")
_SECRET_PARAMETER = re.compile(
    r"sig|auth|key|jwt|hmac|.*(signature|token|secret|password|credential|api[-_]?key|subscription-key)"
)
# Parameters that accompany a signature of AWS, CloudFront, Google Cloud or Azure.
_SIGNATURE_PARAMETER = re.compile(
    r"x-(amz|goog)-.*|awsaccesskeyid|googleaccessid|exp|expires|expiry|policy|key-pair-id"
    r"|s[teprvis]|s(pr|ip|rt|dd|es|cid|aoid|uoid)|sk(oid|tid|[tesv])"
)


def get_origin(url: str) -> tuple[str, str | None, int]:
    """Return the scheme, host and port of `url`."""
    parts = urlsplit(url)
    return parts.scheme, parts.hostname, parts.port or (443 if parts.scheme == "https" else 80)


def is_http_url(url: str) -> bool:
    """Return whether `url` is a well-formed HTTP or HTTPS URL."""
    try:
        scheme, host, _ = get_origin(url)
    except ValueError:
        return False
    return scheme in ("http", "https") and bool(host)


def append_query(url: str, query: str) -> str:
    """Return `url` with the encoded parameters `query` added."""
    return f"{url}{'&' if '?' in url else '?'}{query}"


def remove_credentials(url: str) -> str:
    """Return `url` without user information and without the query parameters of a signature or token."""
    if "?" not in url and "@" not in url:
        return url
    parts = urlsplit(url)
    parameters = [(unquote(text.partition("=")[0]).lower(), text) for text in parts.query.split("&")]
    public = [(name, text) for name, text in parameters if not _SECRET_PARAMETER.fullmatch(name)]
    if len(public) < len(parameters):
        public = [(name, text) for name, text in public if not _SIGNATURE_PARAMETER.fullmatch(name)]
    elif "@" not in parts.netloc:
        return url
    query = "&".join(text for _, text in public)
    return urlunsplit((parts.scheme, parts.netloc.rpartition("@")[2], parts.path, query, ""))


def select_href(asset: Asset, s3: S3Settings) -> str:
    """Return the location of `asset` for which a source with the settings `s3` has credentials."""
    if not asset.alternate:
        return asset.href
    alternates = [str(entry.get("href")) for entry in asset.alternate.values() if isinstance(entry, dict)]
    hrefs = [asset.href, *alternates]
    prefixes = [f"s3://{bucket}/" for bucket in s3.signed_buckets] + ([] if s3.endpoint else ["http"])
    return next((href for prefix in prefixes for href in hrefs if href.startswith(prefix)), asset.href)


def resolve_remote_href(href: str, base_url: str) -> str:
    """Return `href` as an absolute HTTP, HTTPS or S3 URL, or "" if it has any other scheme."""
    if href and not href.startswith(_REMOTE_PREFIXES):
        href = urljoin(base_url, href)
    return href if href.startswith(_REMOTE_PREFIXES) else ""


def create_signing_href(url: str, document_url: str, item_id: str, asset: str) -> str:
    """Return the storable form of the signed `url`, which names the document that signs it afresh."""
    parts = (remove_credentials(document_url), item_id, asset)
    return remove_credentials(url) + SIGNING_ITEM_MARKER + ",".join(quote(part, safe=":/") for part in parts)
