"""Changes to a data directory. All but `fill_file_system` need the process to be stopped or paused."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

from tests.faults.inspection import list_files

FILE_SYSTEM_SIZE = "2g"
FILLER_NAME = "filler"


def clear_directory(directory):
    """Delete the contents and keep the directory, which may be a mount point."""
    for path in Path(directory).iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def copy_directory(source, destination):
    Path(destination).mkdir(mode=0o700, parents=True, exist_ok=True)
    clear_directory(destination)
    subprocess.run(["cp", "-a", "--sparse=always", f"{source}/.", destination], check=True)


def mount_file_system(directory):
    """Move the directory's contents to a tmpfs of its own, which ends with the mount namespace."""
    original = Path(directory).rename(f"{directory}.original")
    Path(directory).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_SIZE}", "tmpfs", directory], check=True)
    copy_directory(original, directory)
    shutil.rmtree(original)


def fill_file_system(directory):
    resize_file_system(directory, shutil.disk_usage(directory).used + (32 << 20))
    with open(Path(directory, FILLER_NAME), "wb", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def free_file_system(directory):
    resize_file_system(directory, FILE_SYSTEM_SIZE)
    Path(directory, FILLER_NAME).unlink()


def resize_file_system(directory, size):
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)


def corrupt_ranges(pattern, directory, generator):
    """Overwrite a range in up to three of the files that match `pattern`. Return their paths."""
    paths = [path for path in list_files(*Path(directory).glob(pattern)) if get_used_size(path)]
    paths = generator.sample(paths, min(3, len(paths)))
    for path in paths:
        used_size = get_used_size(path)
        offset = generator.randrange(used_size)
        overwrite_range(path, offset, generator.randbytes(min(32768, used_size - offset)))
    return paths


def corrupt_log_tails(directory, generator):
    """Truncate or overwrite the end of the newest log file of each shard. Return their paths."""
    newest_files = {path.parent: path for path in list_files(Path(directory, "log")) if path.suffix == ".log"}
    paths = [path for path in newest_files.values() if get_used_size(path)]
    for path in paths:
        used_size = get_used_size(path)
        offset = max(0, used_size - generator.choice([1, 100, 20000]))
        if generator.random() < 0.5:
            os.truncate(path, offset)
        else:
            overwrite_range(path, offset, generator.randbytes(min(64, used_size - offset)))
    return paths


def get_used_size(path):
    """Return the size without the preallocated zeros at the end."""
    return len(path.read_bytes().rstrip(b"\0"))


def overwrite_range(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)
