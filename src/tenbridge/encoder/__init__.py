"""Text encoders."""

import os

# These libraries report to their vendors by default, and read the variables when they are imported.
os.environ.update(ORT_DISABLE_TELEMETRY="1", HF_HUB_DISABLE_TELEMETRY="1")
