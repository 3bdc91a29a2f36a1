"""A stopping node does not wait for the verification of a snapshot."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenbridge.storage import verification


def test_cancellation_ends_a_running_verification(tmp_path, monkeypatch):
    monkeypatch.setattr(verification, "_cancellation", threading.Event())
    # The verifying process blocks when it reads this file.
    os.mkfifo(tmp_path / "CURRENT")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(verification.verify_database, tmp_path)
        with (tmp_path / "CURRENT").open("wb"):
            verification.cancel_verifications()
            with pytest.raises(OSError, match="exit_code=-9"):
                future.result(60)
