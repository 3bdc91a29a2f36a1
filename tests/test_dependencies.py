"""The dependencies whose undocumented behaviour the product relies on."""

import os
import subprocess
import sys
from importlib.metadata import requires, version

import pytest

TELEMETRY_VARIABLES = {"onnxruntime": "ORT_DISABLE_TELEMETRY", "huggingface_hub": "HF_HUB_DISABLE_TELEMETRY"}


@pytest.mark.parametrize("name", ["aiohttp", "rocksdict"])
def test_dependency_is_pinned_to_the_tested_version(name):
    assert f"{name}=={version(name)}" in requires("tenbridge")


def test_renamed_attribute_of_aiohttp_stops_the_import():
    program = "import aiohttp.web; del aiohttp.web.RequestHandler._messages; import tenbridge.web.protocol"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 1 and "RequestHandler lacks ['_messages']" in result.stderr


@pytest.mark.parametrize("name", ["onnxruntime", "huggingface_hub"])
def test_library_is_imported_with_its_telemetry_disabled(name):
    """The hook exits before the library is loaded, so that a failing test sends nothing."""
    program = f"""
import os, sys

class ImportHook:
    def find_spec(self, name, *_):
        if name in ("onnxruntime", "tokenizers", "huggingface_hub"):
            sys.exit(os.environ[{TELEMETRY_VARIABLES[name]!r}])

sys.meta_path.insert(0, ImportHook())
import tenbridge.encoder.onnx_network
"""
    environment = os.environ | dict.fromkeys(TELEMETRY_VARIABLES.values(), "0")
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, env=environment)
    assert result.stderr == "1\n"
