"""The feature level that a process has learned, which marks its whole data directory."""

from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path

from tenbridge.protocol.feature_levels import FIRST_LEVEL, SUPPORTED_LEVEL, require_supported_level
from tenbridge.protocol.upgrades import SoftwareReport
from tenbridge.storage.state_file import StateFile


class FeatureLevelFile:
    """The constructor refuses a directory of an unsupported level, so it must precede every other access.

    `on_unsupported_level` must stop the process, which then calls `check_learned_level`.
    """

    def __init__(self, data_directory: Path) -> None:
        self.on_unsupported_level: Callable[[], None] = lambda: None
        self._file = StateFile(data_directory / "feature-level", int)
        self._subject = f"data_directory={data_directory}"
        self._learned_level = FIRST_LEVEL
        # Only a finalisation creates the file, so even a damaged one rules out the first level.
        self._min_level = (
            max(FIRST_LEVEL + 1, SUPPORTED_LEVEL - 1) if self._file.path.exists() else FIRST_LEVEL
        )
        # An upgrade can replace the installed package while this process runs.
        self._software_version = version("tenbridge")
        require_supported_level(self.level, self._subject)

    @property
    def level(self) -> int:
        """It is on disk, so other files of the directory may have formats of this level."""
        return self._file.value or self._min_level

    def create_report(self) -> SoftwareReport:
        return SoftwareReport(self._software_version, SUPPORTED_LEVEL, self.level)

    async def learn_level(self, level: int) -> None:
        """`level` has been finalised for this process's site, or for the consortium."""
        self._learned_level = max(self._learned_level, level)
        if self._learned_level > SUPPORTED_LEVEL:
            self.on_unsupported_level()
            require_supported_level(self._learned_level, self._subject)
        if self._learned_level > (self._file.value or FIRST_LEVEL):
            await self._file.save_value(self._learned_level)

    def check_learned_level(self) -> None:
        """Raise NewerDataError after an unsupported level, and make the next start raise it too."""
        if self._learned_level > SUPPORTED_LEVEL:
            self._file.write_value(self._learned_level)
            require_supported_level(self._learned_level, self._subject)
