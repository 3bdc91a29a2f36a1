"""Runs the readers and the row mapper without a server."""

import msgspec
import pytest

from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.loading.rows import MalformedInputError, Rejection


def map_input(path, on_warning=pytest.fail, **settings):
    """Return the documents and the rejections of `path`. Rows are neither numbered nor split."""
    options = LoadOptions(**settings)
    documents, rejections = [], []
    for each in map(RowMapper(options).map_row, InputReader([path], options, on_warning).read_rows()):
        if each.error:
            rejections.append(Rejection(each.row.file, each.row.line, each.id, "invalid_request", each.error))
            continue
        metadata = each.metadata | ({"case_id": each.case_id} if each.case_id else {})
        fields = {"id": each.id, "text": each.text, "metadata": metadata or None, "private": each.private}
        documents.append({name: value for name, value in fields.items() if value is not None})
    return msgspec.json.decode(msgspec.json.encode(documents)), rejections


def get_structural_error(path, **settings):
    with pytest.raises(MalformedInputError) as error:
        map_input(path, **settings)
    return error.value


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def read_file_texts(tmp_path, files, warnings=None, **settings):
    """Return the text or the rejection of each file, by its name without the suffix."""
    for name, content in files.items():
        write_file(tmp_path / name, content)
    documents, rejections = map_input(
        tmp_path, pytest.fail if warnings is None else warnings.append, **settings
    )
    return {each["id"]: each["text"] for each in documents}, {each.id: each.detail for each in rejections}


def read_file(tmp_path, suffix, content, **settings):
    """Return the text of one file, or `rejected: CAUSE`, and its warnings as one text."""
    warnings = []
    path = write_file(tmp_path / f"file{suffix}", content)
    documents, rejections = map_input(path, warnings.append, **settings)
    return documents[0]["text"] if documents else f"rejected: {rejections[0].detail}", "\n".join(warnings)
