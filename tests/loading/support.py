"""Runs the readers and the row mapper without a server."""

import json
from contextlib import closing

from tenbridge.loading.inventory import Inventory
from tenbridge.loading.mapping import RowMapper
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.loading.rows import Rejection


def map_input(path, **settings):
    """Return the documents and the rejections of `path`."""
    options = LoadOptions(**settings)
    with closing(Inventory()) as inventory:
        results = list(map(RowMapper(options, inventory).map_row, InputReader([path], options).read_rows()))
    documents = [json.loads(item.content) for items in results if isinstance(items, list) for item in items]
    return documents, [result for result in results if isinstance(result, Rejection)]


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path
