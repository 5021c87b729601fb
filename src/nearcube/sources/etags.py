"""Versions of granules that have neither a checksum nor a processing identifier."""

from contextlib import suppress
from typing import NamedTuple

import blake3
import urllib3
from msgspec.structs import replace

from nearcube.sources.errors import ArchiveResponseError, ArchiveUnavailableError
from nearcube.sources.granules import PENDING_ETAG, create_id
from nearcube.sources.multihash import BLAKE3_PREFIX
from nearcube.sources.session import ArchiveRequest, ArchiveSession
from nearcube.spec.scenes import Granule, Scene

_IDENTITY = {"Accept-Encoding": "identity"}


class _Version(NamedTuple):
    etag: str | None = None
    checksum: str | None = None


def resolve_etags(session: ArchiveSession, scene: Scene) -> Scene:
    """Return `scene` with the current version of each granule that has PENDING_ETAG."""
    hrefs = {g.href for g in (*scene.granules, *scene.offset_evidence) if g.etag == PENDING_ETAG}
    versions = {href: _request_version(session, href) for href in hrefs}

    def resolve_granule(granule: Granule) -> Granule:
        if granule.etag != PENDING_ETAG:
            return granule
        version = versions[granule.href]
        return replace(
            granule, id=create_id(granule.id, version), etag=version.etag, checksum=version.checksum
        )

    return replace(
        scene,
        bands=tuple(map(resolve_granule, scene.bands)),
        mask=resolve_granule(scene.mask) if scene.mask else None,
        offset_evidence=tuple(map(resolve_granule, scene.offset_evidence)),
    )


def _request_version(session: ArchiveSession, href: str) -> _Version:
    """Return the strong ETag of `href`, or else its digest, or neither if the file is absent.

    HEAD comes first, because a server that ignores Range answers a GET with the whole file. It gets one
    attempt, because some servers and signed URLs refuse it.
    """
    request = ArchiveRequest(href, headers=_IDENTITY)
    with suppress(ArchiveUnavailableError):
        if etag := session.send_once(request._replace(method="HEAD"), _get_strong_etag):
            return _Version(etag)
    try:
        first_byte_request = request._replace(headers={**_IDENTITY, "Range": "bytes=0-0"})
        version = session.send_request(first_byte_request, _read_version)
        return version if any(version) else session.send_request(request, _read_version)
    except ArchiveResponseError as error:
        if error.status in (403, 404, 410, 416):  # The fill reports the cause, if a cell needs the file.
            return _Version()
        raise


def _get_strong_etag(response: urllib3.BaseHTTPResponse, url: str) -> str | None:
    etag = response.headers.get("ETag")
    return etag if etag and not etag.startswith("W/") else None


def _read_version(response: urllib3.BaseHTTPResponse, url: str) -> _Version:
    strong_etag = _get_strong_etag(response, url)
    if response.status == 206:
        response.drain_conn()
    if strong_etag or response.status == 206:
        return _Version(strong_etag)
    hasher = blake3.blake3()
    for chunk in response.stream(1 << 20):
        hasher.update(chunk)
    return _Version(checksum=BLAKE3_PREFIX + hasher.hexdigest())
