"""What a process's files show about P9 and P10. Runs on the host of that process."""

import os
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from tenbridge import load_encoder
from tests.faults.corpus import create_private_text, get_site_marker
from tests.faults.history import Record

VECTOR_PREFIX_LENGTH = 12


def list_files(*paths):
    files = [Path(path) for path in paths if os.path.isfile(path)]
    for path in paths:
        files += [Path(directory, name) for directory, _, names in os.walk(path) for name in names]
    return sorted(files)


def list_files_with_text(directory, text):
    """Files may be removed during the scan, so the exit code of grep is ignored."""
    command = ["grep", "--recursive", "--files-with-matches", "--fixed-strings", text, directory]
    return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()


def inspect_indexes(name, site_name, data_directory):
    digests = []
    with suppress(FileNotFoundError):
        names = os.listdir(Path(data_directory, "indexes"))
        digests = [name for name in names if re.fullmatch("[0-9a-f]{64}", name)]
    now = time.monotonic()
    return Record("indexes", now, now, site_name, request={"process": name}, response={"digests": digests})


def create_leak_patterns(site_names, weight_files):
    """Return (site, "text" or "vector", bytes) for content that must stay at that site."""
    patterns = [(site, "text", get_site_marker(site).encode()) for site in site_names]
    for path in weight_files:
        vectors = load_encoder(path).encode_documents([create_private_text(site) for site in site_names])
        for site, vector in zip(site_names, vectors[:, :VECTOR_PREFIX_LENGTH], strict=True):
            patterns += [
                (site, "vector", vector.astype(dtype).tobytes()) for dtype in (np.float32, np.float16)
            ]
    return patterns


def inspect_contents(name, site_name, paths, patterns):
    matches = []
    for path in list_files(*paths):
        with suppress(FileNotFoundError):
            content = path.read_bytes()
            found = {(site, kind) for site, kind, pattern in patterns if pattern in content}
            matches += [{"owner": site, "content": kind, "path": str(path)} for site, kind in sorted(found)]
    now = time.monotonic()
    return Record("contents", now, now, site_name, request={"process": name}, response={"matches": matches})
