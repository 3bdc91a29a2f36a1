"""Earlier releases accept only formats 1 and 2, and would drop the stored fields that they do not know."""

import shutil

import msgspec
import pytest

from tenbridge.errors import ConfigurationError
from tenbridge.storage.database import open_database
from tenbridge.storage.document_store import FORMAT_VERSION, DocumentStore


def create_database(directory, format_version):
    database = open_database(directory)
    if format_version is not None:
        database.put(b"mformat", msgspec.msgpack.encode(format_version))
    database.flush()
    database.close()


@pytest.mark.parametrize(("exists", "format_version"), [(False, None), (True, None), (True, 1), (True, 2)])
def test_database_is_marked_on_disk_before_its_first_commit(tmp_path, exists, format_version):
    if exists:
        create_database(tmp_path / "database", format_version)
    store = DocumentStore(tmp_path / "database")
    copy = open_database(shutil.copytree(tmp_path / "database", tmp_path / "copy"), read_only=True)
    assert (store.applied_index, copy.get(b"mformat")) == (0, msgspec.msgpack.encode(3))


def test_database_of_a_later_release_is_refused(tmp_path):
    create_database(tmp_path, FORMAT_VERSION + 1)
    with pytest.raises(ConfigurationError, match=f"format={FORMAT_VERSION + 1}"):
        DocumentStore(tmp_path)
