"""The dependencies whose undocumented behaviour the product relies on."""

import subprocess
import sys
from importlib.metadata import requires, version

import pytest


@pytest.mark.parametrize("name", ["aiohttp", "rocksdict"])
def test_dependency_is_pinned_to_the_tested_version(name):
    assert f"{name}=={version(name)}" in requires("tenbridge")


def test_renamed_attribute_of_aiohttp_stops_the_import():
    program = "import aiohttp.web; del aiohttp.web.RequestHandler._messages; import tenbridge.web.protocol"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 1 and "RequestHandler lacks ['_messages']" in result.stderr
