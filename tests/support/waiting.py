"""Polling with a timeout, instead of fixed sleeps."""

import time

from tenbridge.errors import UnavailableError


def wait_until(condition, timeout_s=120, description=None):
    """Return the first truthy result of `condition()`. An UnavailableError counts as a falsy result."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := condition():
                return result
        except UnavailableError as error:
            result = error
        if time.monotonic() > deadline:
            name = description or condition.__qualname__
            raise AssertionError(f"{name} is not satisfied after timeout_s={timeout_s}; last={result!r}")
        time.sleep(0.1)
