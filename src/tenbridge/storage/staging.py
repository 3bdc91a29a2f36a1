"""The directory in which a restore unpacks a backup, while it holds the data directory's lock."""

import shutil
from contextlib import suppress
from pathlib import Path

from tenbridge.files import sync_path

STAGING_DIRECTORY = "restore"


def remove_staging_directory(data_directory: Path) -> None:
    """Remove the documents of a failed or killed restore. The caller holds the lock of `data_directory`."""
    with suppress(FileNotFoundError):
        shutil.rmtree(data_directory / STAGING_DIRECTORY)
        sync_path(data_directory)
