"""The source `row` takes a record out of its case only if that names its legacy row."""

import msgspec
import pytest

from tenbridge.protocol.documents import Document
from tenbridge.storage.cases import get_group, get_written_case_id
from tenbridge.terms.conditions import encode_case_ranges
from tenbridge.terms.release import release_document
from tests.terms.support import TermShard


@pytest.mark.parametrize(
    ("document_id", "case_id", "is_own_case"),
    [
        *[(each, "7", True) for each in ("7", "7#2", "7#chunk=2")],
        ("7#2", "row:7", True),
        ("row:7", "row:7", True),
        ('a\\"é#3', 'a\\"é', True),
        ("2024-01-31", "2024-01-31", True),
        ("note-1", "case-81", False),
        ("71", "7", False),
        ("7", "71", False),
        ("7", 7, False),
        ("#2", "row:", False),
    ],
)
def test_term_index_deletion_and_grouping_agree(tmp_path, document_id, case_id, is_own_case):
    document = Document(document_id, "text", msgspec.json.encode({"case_id": case_id}), source="row")
    shard = TermShard(tmp_path)
    shard.put_documents([document])
    assert shard.find_ids(encode_case_ranges([str(case_id)])) == (set() if is_own_case else {document_id})
    assert get_written_case_id(document) == (None if is_own_case else str(case_id))
    for each in (document, release_document(document, frozenset(["case_id"]))):
        assert get_group(each) == (str(case_id), is_own_case)
