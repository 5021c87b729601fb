"""Credentials are added at request time, only for the source's own origins, and are never stored."""

import datetime
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from nearcube.sources.access import ArchiveAccess
from nearcube.sources.errors import ArchiveResponseError, CredentialError, TransientArchiveError
from nearcube.sources.hrefs import remove_credentials
from nearcube.spec.source import BearerAuth, OAuth, S3Settings, SasAuth
from tests.support.stac_server import create_item, list_item_ids, list_scenes


@pytest.fixture(autouse=True)
def set_secret(monkeypatch):
    monkeypatch.setenv("TEST_SECRET", "hunter2")


def test_bearer_token_is_not_sent_to_other_origins(server, other_server):
    other_server.items = [create_item("a")]
    server.intercept = lambda request: (
        (307, b"", {"Location": f"{other_server.url}/search"}) if request.path == "/search" else None
    )
    assert list_item_ids(server.create_source(auth=BearerAuth("env:TEST_SECRET"))) == ["a"]
    assert {request.headers["Authorization"] for request in server.requests} == {"Bearer hunter2"}
    assert {request.headers["Authorization"] for request in other_server.requests} == {None}


def test_secret_file_is_read_for_each_request(server, other_server, tmp_path):
    path = tmp_path / "token"
    source = server.create_source(auth=BearerAuth(f"file:{path}"), credential_origins=(other_server.url,))
    access = ArchiveAccess(source)
    with pytest.raises(CredentialError, match="not readable"):
        access.authorize(f"{other_server.url}/a.tif")
    for token in ("first", "second"):
        path.write_text(f"{token}\r\n")
        _, headers = access.authorize(f"{other_server.url}/a.tif", "GET", {"Range": "bytes=0-1"})
        assert headers == {"Range": "bytes=0-1", "Authorization": f"Bearer {token}"}


def create_oauth_access(server, lifetime):
    numbers = itertools.count(1)
    server.intercept = lambda _: (
        200,
        {"access_token": f"t{next(numbers)}", "expires_in": lifetime, "refresh_token": "r"},
        {},
    )
    auth = OAuth(f"{server.url}/token", "cdse-public", username="ada", password="env:TEST_SECRET")
    return ArchiveAccess(server.create_source(auth=auth))


def test_threads_share_one_login(server):
    access = create_oauth_access(server, 600)
    with ThreadPoolExecutor(8) as executor:
        replies = list(executor.map(access.authorize, [f"{server.url}/a.tif"] * 50))
    assert {headers["Authorization"] for _, headers in replies} == {"Bearer t1"}
    (login,) = server.requests
    assert login.parameters == {
        "grant_type": "password",
        "client_id": "cdse-public",
        "username": "ada",
        "password": "hunter2",
    }


def test_expired_token_is_refreshed_and_a_refused_refresh_logs_in(server):
    access, href = create_oauth_access(server, 0.05), f"{server.url}/a.tif"
    access.authorize(href)
    time.sleep(0.05)
    assert access.authorize(href)[1]["Authorization"] == "Bearer t2"
    issue_token = server.intercept
    server.intercept = lambda request: (
        (400, {}, {}) if request.parameters["grant_type"] == "refresh_token" else issue_token(request)
    )
    access.invalidate()
    assert access.authorize(href)[1]["Authorization"] == "Bearer t3"
    grants = [request.parameters["grant_type"] for request in server.requests]
    assert grants == ["password", "refresh_token", "refresh_token", "password"]


@pytest.mark.parametrize(("status", "error_type"), [(401, CredentialError), (429, TransientArchiveError)])
def test_token_service_faults(server, status, error_type):
    access = create_oauth_access(server, 600)
    server.intercept = lambda _: (status, {}, {})
    with pytest.raises(error_type, match=f"HTTP {status}") as error:
        access.authorize(f"{server.url}/a.tif")
    assert "hunter2" not in str(error.value)


def test_sas_token_is_requested_for_each_container(server, other_server):
    numbers = itertools.count(1)
    expiry = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(minutes=45)).isoformat()
    server.intercept = lambda _: (200, {"token": f"se=1&sig={next(numbers)}", "msft:expiry": expiry}, {})
    auth = SasAuth(f"{server.url}/token", "env:TEST_SECRET")
    access = ArchiveAccess(server.create_source(auth=auth, credential_origins=(other_server.url,)))
    href = f"{other_server.url}/account/l2a/a.tif"
    assert access.authorize(href) == access.authorize(f"{href}?se=0&sig=old") == (f"{href}?se=1&sig=1", {})
    access.invalidate()
    assert access.authorize(href)[0].endswith("sig=2")
    assert [request.path for request in server.requests] == ["/token/account/l2a"] * 2
    assert server.requests[0].headers["Ocp-Apim-Subscription-Key"] == "hunter2"


def test_presigned_href_is_stored_unsigned_and_signed_again_from_its_item(server):
    def create_signed_item(signature):
        href = f"{server.url}/a.tif?versionId=3&X-Amz-Expires=60&X-Amz-Signature={signature}"
        return create_item("a", href=href) | {"links": [{"rel": "self", "href": "/items/a"}]}

    server.items, server.files["/items/a"] = [create_signed_item("stale")], create_signed_item("fresh")
    href = list_scenes(server.create_source())[0].bands[0].href
    assert href.startswith(f"{server.url}/a.tif?versionId=3#") and "stale" not in href
    assert ArchiveAccess(server.create_source()).authorize(href)[0].endswith("X-Amz-Signature=fresh")


@pytest.mark.parametrize("method", ["GET", "POST"])
def test_presigned_href_is_signed_again_by_an_api_that_has_only_a_search(server, method):
    server.methods, server.page_size = (method,), 2
    server.items = [create_item(name, href=f"/{name}.tif?sig=secret") for name in "abc"]
    href = list_scenes(server.create_source())[-1].bands[0].href
    assert ArchiveAccess(server.create_source()).authorize(href)[0] == f"{server.url}/c.tif?sig=secret"


def test_presigned_alternate_is_signed_again_only_while_it_names_the_planned_file(server):
    def create_signed_item(name):
        alternate = {"https": {"href": f"{server.url}/{name}?sig=secret"}}
        return create_item("a", href="s3://bucket/a.tif", alternate=alternate)

    server.items, access = [create_signed_item("a_v1.tif")], ArchiveAccess(server.create_source())
    href = list_scenes(server.create_source())[0].bands[0].href
    assert access.authorize(href)[0] == f"{server.url}/a_v1.tif?sig=secret"
    server.items = [create_signed_item("a_v2.tif")]
    access.invalidate()
    with pytest.raises(ArchiveResponseError, match="now names another file"):
        access.authorize(href)


def test_error_omits_the_signature_of_a_redirect(server):
    server.files["/signed.json"] = {"type": "FeatureCollection", "features": [], "numberMatched": 1}
    server.intercept = lambda request: (
        (302, b"", {"Location": "/signed.json?sig=secret"}) if request.path == "/items.json" else None
    )
    with pytest.raises(ArchiveResponseError, match=r"signed\.json is incomplete"):
        list_scenes(server.create_source(url=f"{server.url}/items.json"))


def test_hrefs_that_differ_only_in_their_token_stay_distinct(server):
    item = create_item("a")
    item["assets"] = {key: {"href": f"/download?token={key}-secret"} for key in ("red", "nir")}
    server.items = [item]
    (scene,) = list_scenes(server.create_source(), bands=["red", "nir"])
    access = ArchiveAccess(server.create_source())
    assert "secret" not in repr(scene)
    for granule in scene.bands:
        assert access.authorize(granule.href)[0] == f"{server.url}/download?token={granule.asset}-secret"


@pytest.mark.parametrize(
    ("url", "expected_url"),
    [
        ("http://a:b@localhost/a.tif", "http://localhost/a.tif"),
        ("http://localhost/a.tif?st=1&se=2&sp=r&sv=3&sr=c&skoid=4&sig=5%3D", "http://localhost/a.tif"),
        ("http://localhost/get?file=a&access_token=1", "http://localhost/get?file=a"),
        ("http://localhost/get?file=a@2&se=1", "http://localhost/get?file=a@2&se=1"),
    ],
)
def test_remove_credentials(url, expected_url):
    assert remove_credentials(url) == expected_url


def test_only_listed_buckets_are_signed(server):
    keys = {"access_key": "env:TEST_SECRET", "secret_key": "env:TEST_SECRET"}
    s3 = S3Settings(server.url, signed_buckets=("paid",), requester_pays=True, **keys)
    access = ArchiveAccess(server.create_source(s3=s3))
    url, headers = access.authorize("s3://paid/a b+c.tif")
    assert (url, headers["x-amz-request-payer"]) == (f"{server.url}/paid/a%20b%2Bc.tif", "requester")
    assert "x-amz-request-payer" in headers["Authorization"]
    assert access.authorize("s3://other/a.tif") == (f"{server.url}/other/a.tif", {})
    assert access.authorize("s3://paid/../other/a.tif")[1] == {}
