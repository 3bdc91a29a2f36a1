"""The request target that a webhook's receiver sees."""

import asyncio

import pytest

from tenbridge.config import WebhookConfig
from tenbridge.gateway.watches.webhook import post_body
from tests.watches.support import run_receiver


@pytest.mark.parametrize(
    ("suffix", "expected_suffix"),
    [
        ("/a%2Fb?sig=a%2Fb%3D&sp=%2Frun", "/a%2Fb?sig=a%2Fb%3D&sp=%2Frun"),
        ("/ä b?c=ö#d", "/%C3%A4%20b?c=%C3%B6"),
    ],
)
def test_escapes_of_a_signed_url_are_kept(suffix, expected_suffix):
    with run_receiver() as receiver:
        asyncio.run(post_body(WebhookConfig(url=receiver.url + suffix, secret="s" * 32), b"{}"))
    assert receiver.paths == {f"/hook{expected_suffix}"}
