"""Collects what the text of one file lacks."""

from tenbridge.loading.options import HiddenContent

# A smaller picture is a logo or a signature. An identity card covers 7% of an A4 page.
MIN_PICTURE_AREA_SHARE = 0.05
_MAX_NAMED_PARTS = 10


class Omissions:
    def __init__(self, hidden_content: HiddenContent | None) -> None:
        self.hidden_text_count = 0
        self.covered_part: str | None = None
        self._loads_hidden_content = hidden_content == HiddenContent.LOAD
        self._warnings: dict[str, None] = {}
        self._hidden_parts: dict[str, None] = {}

    def add_warning(self, warning: str) -> None:
        self._warnings[warning] = None

    def add_cover(self, part: str) -> None:
        """`part` has an opaque shape in front of its text, and does not say which words lie under it."""
        if not self._loads_hidden_content:
            self.covered_part = self.covered_part or part

    def filter_hidden_text(self, text: str, part: str) -> str:
        """Return what is loaded of `text`, which the file's viewer hides. `part` describes it."""
        if self._loads_hidden_content:
            return text
        if any(map(str.isalnum, text)):
            self._hidden_parts[part] = None
            self.hidden_text_count += 1
        return ""

    def list_warnings(self) -> list[str]:
        if not (parts := list(self._hidden_parts)):
            return list(self._warnings)
        names = ", ".join(parts[:_MAX_NAMED_PARTS]) + ", ..." * (len(parts) > _MAX_NAMED_PARTS)
        return [*self._warnings, f"hidden content is not loaded: {names}; --hidden-content load includes it"]
