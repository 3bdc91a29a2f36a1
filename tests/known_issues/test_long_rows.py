"""CSV rows with more fields than their header."""

import pytest

from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.loading.memory_site import MemorySite
from tests.loading.support import write_file


@pytest.mark.xfail(reason="only listed flag words count in a long row", raises=KnownIssueError, strict=True)
def test_long_row_with_an_unknown_flag_hides_its_earlier_version(tmp_path):
    site = MemorySite()
    path = write_file(tmp_path / "a.csv", "id,private,text\na,,secret\na,X,secret, closed\nb,,public\n")
    assert site.load_paths(path)
    assert "public" in site.shared_texts
    with detect_known_issue():
        assert "secret" not in site.shared_texts
