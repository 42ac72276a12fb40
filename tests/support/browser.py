"""A headless Chromium that can reach only loopback."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

BROWSER_NAMES = ("chromium", "chromium-browser", "google-chrome")
BROWSER_ARGUMENTS = (
    "--disable-quic",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
)
TIMEOUT_MS = 120_000


@contextlib.contextmanager
def launch_browser():
    executable_path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
    if executable_path is None:
        pytest.skip(f"needs a browser on PATH, one of: {', '.join(BROWSER_NAMES)}")
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=BROWSER_ARGUMENTS)


@contextlib.contextmanager
def open_page(browser, url, **context_options):
    """Open `url`, and fail on an uncaught exception or a request to another origin."""
    origin = "/".join(url.split("/")[:3]) + "/"
    errors, request_urls = [], []
    options = {"viewport": {"width": 1500, "height": 900}} | context_options
    with browser.new_context(**options) as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: request_urls.append(request.url))
        page.goto(url)
        yield page
    assert errors == []
    assert [url for url in request_urls if not url.startswith(origin)] == []
