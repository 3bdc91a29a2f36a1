import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = {"sites": 3, "shards": 2, "replicas": 1, "nodes_per_site": 1}
    settings = {"min_coverage": 0.6, "encoder_buckets": 4096}
    with LocalCluster(tmp_path_factory.mktemp("console"), settings, **topology) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser():
    if (executable := shutil.which("chromium")) is None:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)("chromium is not on PATH")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=executable, ignore_default_args=["--disable-back-forward-cache"]
        )


@pytest.fixture
def open_console(browser, cluster):
    """Return a function that signs in. A script error, a policy violation or an outside request fails."""
    context = browser.new_context(ignore_https_errors=True)
    problems = []

    def open_page(site, role=None, token=None):
        access = cluster.state.get_site(site)
        url = access.gateway_urls[0]
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Policy" in message.text and problems.append(message.text))
        page.on("request", lambda request: request.url.startswith(url) or problems.append(request.url))
        page.goto(url)
        page.get_by_label("Token").fill(token or access.tokens[role])
        page.get_by_role("button", name="Sign in").click()
        return page

    yield open_page
    context.close()
    assert problems == []
