"""Times the console's actions in Chromium, from the click to the frame that shows the result."""

import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from playwright.sync_api import Locator, Page, sync_playwright

from tenbridge.cluster.state import SiteAccess

_CLICK_AND_WAIT = """async (control) => {
  const isBusy = () =>
    document.querySelector("fieldset:disabled") ||
    [...document.querySelectorAll("p.muted")].some((each) => /^(Searching|Loading)…/.test(each.textContent));
  const startTime = performance.now();
  control.click();
  do await new Promise((resolve) => setTimeout(resolve));
  while (isBusy());
  await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
  const failure = document.querySelector("[role=alert], .notice.bad");
  if (failure) throw new Error(failure.textContent);
  return (performance.now() - startTime) / 1000;
}"""


@contextmanager
def open_console(site: SiteAccess) -> Iterator[Callable[[Mapping[str, Any], Sequence[str]], float]]:
    """Yield a function that signs in as an analyst, and times a request's last button."""

    def time_action(body: Mapping[str, Any], buttons: Sequence[str]) -> float:
        with context.new_page() as page:
            page.goto(site.gateway_urls[0])
            page.get_by_label("Token").fill(site.tokens["analyst"])
            _find_button(page, "Sign in").click()
            page.get_by_label("Query").wait_for()
            return _click_control(_prepare_action(page, site, body, buttons))

    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        context = browser.new_context(ignore_https_errors=True)
        yield time_action


def _prepare_action(page: Page, site: SiteAccess, body: Mapping[str, Any], buttons: Sequence[str]) -> Locator:
    """Return the control to time. A request without a body belongs to the page of watches."""
    if not body:
        link = page.get_by_role("link", name="Watches", exact=True)
        if buttons[-1] == "Watches":
            return link
        link.click()
        _find_button(page, "Delete").click()
        return _find_button(page, buttons[-1])
    # Only the own site's hits take feedback.
    search = {**body, "filter": {"site": site.name}} if "relevant" in body else body.get("search", body)
    control = _fill_search(page, search)
    for name in buttons:
        _click_control(control)
        control = page.locator(f'xpath=(//button[.="{name}"])[1]')
    return control


def _find_button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name, exact=True).first


def _click_control(control: Locator) -> float:
    return float(control.evaluate(_CLICK_AND_WAIT))


def _fill_search(page: Page, body: Mapping[str, Any]) -> Locator:
    phrases = [f'"{term}"' for term in body.get("terms", ())]
    page.get_by_label("Query").fill(" ".join([body.get("query", ""), *phrases]))
    page.get_by_label("Names").fill("; ".join(body.get("names", ())))
    page.get_by_label("Exclude").fill("; ".join(body.get("exclude_terms", ())))
    page.get_by_label("Results").select_option(str(min(body.get("k", 10), 100)))
    page.get_by_label("Best hit of each case").set_checked("group_by" in body)
    for field, value in body.get("filter", {}).items():
        if field == "site":
            page.get_by_label("Banks").fill(value)
        else:
            _find_button(page, "Add filter").click()
            page.get_by_label("Field").last.fill(field)
            page.get_by_label("Value").last.fill(str(value))
    return _find_button(page, "Search")
