"""The checker of backups accepts either side of a concurrent write, and reports each violation."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.example_history import ExampleHistory

WRONG_VALUE = "is lost, revived or outdated in a restored backup"


def list_messages(history, documents, time=50, restore_status=200, file_exists=True):
    request, response = {"path": "0"}, {"earliest_time": time + 1000, "clock_offset_s": 1000}
    history.add("backup_create", time, request, response | {"file_exists": file_exists}, site="c")
    history.add("backup_restore", 2000, request, {"error": "damaged"}, restore_status, site="c")
    history.add("restored_documents", 2001, request, {"documents": documents}, site="c")
    return history.list_messages(CHECKERS["backups"])


LIVE, DELETED = {"id": "c/1", "text": "fourth"}, {"id": "c/deleted", "text": "deleted"}


@pytest.mark.parametrize(
    ("documents", "options", "expected_messages"),
    [
        ([LIVE], {}, []),
        ([LIVE], {"time": 45}, []),
        ([LIVE, DELETED], {"time": 45}, []),
        ([LIVE, DELETED], {}, [f"id=c/deleted {WRONG_VALUE}"]),
        ([DELETED], {"time": 40}, [f"id=c/1 {WRONG_VALUE}"]),
        ([LIVE | {"text": "other"}], {}, [f"id=c/1 {WRONG_VALUE}"]),
        ([LIVE | {"private": True}], {}, [f"id=c/1 {WRONG_VALUE}"]),
        ([LIVE], {"file_exists": False}, ["file_exists=False contradicts a backup's exit code"]),
        ([], {"restore_status": 0}, ["a restore has failed: damaged", "no backup was restored"]),
    ],
)
def test_history_is_checked(tmp_path, documents, options, expected_messages):
    assert list_messages(ExampleHistory(tmp_path), documents, **options) == expected_messages
