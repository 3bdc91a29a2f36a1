"""A JSON decoder keeps the last value of a repeated field, which must not share a private document."""

import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.gateway.parsing import MAX_ESCAPED_METADATA_BYTES, parse_document_body, parse_document_line
from tests.loading.support import get_structural_error, map_input, write_file

REPEATED_FLAGS = [
    '"private": true, "private": false',
    r'"private": true, "priv\u0061te": false',
    r'"\u0070riv\u0061te" : true, "private": null',
]
SINGLE_FLAG = r'"text": "\"private\": 1, \"private", "metadata": {"a": {"private": 1}}, "priv\u0061te": true'


@pytest.mark.parametrize(
    ("fields", "private_column"),
    [
        *((fields, None) for fields in REPEATED_FLAGS),
        (r'"privé": true, "priv\u00E9": false', "privé"),
        (r'"y/n": true, "y\/n": false', "y/n"),
    ],
)
def test_loader_refuses_a_repeated_flag(tmp_path, fields, private_column):
    path = write_file(tmp_path / "a.jsonl", f'{{"id": "a", "text": "x", {fields}}}')
    assert "appears twice" in get_structural_error(path, private_column=private_column).cause


def test_loader_accepts_the_name_in_other_values(tmp_path):
    documents, _ = map_input(write_file(tmp_path / "a.jsonl", f'{{"id": "private", {SINGLE_FLAG}}}'))
    assert [document["private"] for document in documents] == [True]


@pytest.mark.parametrize("text_length", [1, MAX_ESCAPED_METADATA_BYTES])
@pytest.mark.parametrize("fields", REPEATED_FLAGS)
def test_gateway_rejects_a_repeated_flag(fields, text_length):
    fields += f', "text": "{"x" * text_length}"'
    with pytest.raises(InvalidRequestError, match="field='private' appears twice"):
        parse_document_body("a", f"{{{fields}}}".encode())
    with pytest.raises(InvalidRequestError, match="field='private' appears twice"):
        parse_document_line(f'{{"id": "a", {fields}}}'.encode())


def test_gateway_accepts_the_name_in_other_values():
    assert parse_document_body("a", f"{{{SINGLE_FLAG}}}".encode()).chunks[0].private
