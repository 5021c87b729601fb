"""The status page in Chromium."""

import shutil

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.cluster import wait_until

DONE_COLOR, FAILED_COLOR = [30, 155, 120], [205, 60, 50]
COUNT_PIXELS = """(canvas, color) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const [expected] = new Uint32Array(Uint8Array.from([...color, 255]).buffer);
    return new Uint32Array(data.buffer).filter((pixel) => pixel === expected).length;
}"""


@pytest.fixture
def page(deployment):
    """The page before sign-in. The test fails on a script error or a request to another origin."""
    executable = next(
        filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None
    )
    if executable is None:
        pytest.skip("Chromium is not on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=executable) as browser:
        page, errors, urls = browser.new_page(), [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(deployment.cluster.url)
        yield page
    assert not errors
    assert all(url.startswith(deployment.cluster.url) for url in urls)


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def count_pixels(page, color):
    return page.locator("#map").evaluate(COUNT_PIXELS, color)


def test_page_needs_a_token_and_shows_failures_as_text(deployment, job, failed_job, page):
    sign_in(page, "wrong")
    expect(page.locator("#error")).to_contain_text("token")
    assert job.id not in page.content()

    sign_in(page, deployment.cluster.token)
    page.get_by_role("link", name=failed_job.id).click()
    expect(page.locator("#failures")).to_contain_text("<img src=x onerror=")
    expect(page.locator("#legend")).to_contain_text(f"{failed_job.get_status().cells.failed} failed")
    expect(page.locator("#nodes")).to_contain_text("node1")
    wait_until(lambda: count_pixels(page, DONE_COLOR) and count_pixels(page, FAILED_COLOR))
    assert page.locator("img").count() == 0

    page.get_by_role("link", name=job.id).click()
    wait_until(lambda: not count_pixels(page, FAILED_COLOR))
    page.locator("#map").click()
    expect(page.locator("#cell")).to_contain_text(": done")


def test_map_follows_100000_cells_across_the_antimeridian(deployment, job, page):
    origins = np.stack(np.meshgrid(np.arange(400), np.arange(250)), axis=-1).reshape(-1, 1, 2)
    corners = (origins + np.array([(0, 1), (1, 1), (1, 0), (0, 0)])) * 0.05
    corners[..., 0] = (corners[..., 0] + 350) % 360 - 180
    states = np.zeros(len(corners), np.uint8)
    status = deployment.client.connection.call("GET", f"/v1/jobs/{job.id}") | {
        "state": "running",
        "finished_at": None,
    }
    binary_type = "application/octet-stream"
    page.route("**/v1/jobs", lambda route: route.fulfill(json=[status]))
    page.route(
        "**/cell-outlines",
        lambda route: route.fulfill(body=corners.astype("<f4").tobytes(), content_type=binary_type),
    )
    page.route("**/cell-states", lambda route: route.fulfill(body=states.tobytes(), content_type=binary_type))

    sign_in(page, deployment.cluster.token)
    expect(page.locator("#legend")).to_contain_text("100,000 waiting")
    states[:75_000], states[75_000:] = 3, 4
    failed_pixel_count = wait_until(lambda: count_pixels(page, FAILED_COLOR))
    assert failed_pixel_count > 40_000
    assert count_pixels(page, DONE_COLOR) == pytest.approx(3 * failed_pixel_count, rel=0.05)
