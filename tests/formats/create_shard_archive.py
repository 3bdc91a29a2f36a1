"""Archives one shard's documents and term segments: `python -m tests.formats.create_shard_archive FILE`."""

import sys
import tarfile
import tempfile
from pathlib import Path

from tenbridge.protocol.documents import Document
from tests.formats.create_archive import normalize_member
from tests.terms.support import TermShard

# The stored archive fixes these values, so they never change. There are enough copies for a segment file.
COPY_COUNT = 200
TEXTS = {
    "dots": "CPF 318.640.275-09",
    "turkish": "\u0130SMA\u0130L \u00c7EL\u0130K",
    "arabic": "\u0662\u0660\u0664\u0666\u0668\u0661\u0663\u0665\u0667\u0669",
    "amount": "wired $73,710.00",
    "iban": "to MT03 TEST 0130 0004 5678 CURR ENT0 02A",
    "plain": "card 4417 1234 5678 9113",
}


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = Path(temporary_name)
        shard = TermShard(directory)
        shard.put_documents(
            [Document(f"{name}/{index}", text) for index in range(COPY_COUNT) for name, text in TEXTS.items()]
        )
        shard.run_jobs()
        shard.store.flush()
        with tarfile.open(archive_path, "x:xz", preset=9) as archive:
            for name in ("documents", "terms"):
                archive.add(directory / name, name, filter=normalize_member)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
