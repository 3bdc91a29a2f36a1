"""Times `tenbridge load` of one CSV file into an empty site, alternately with another release's program."""

import argparse
import csv
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CORPUS_SEED = 7
GENERATED_ROWS = 10_000
CASE_ROWS = 5
PRIVATE_ROW_INTERVAL = 20
LONG_ROW_TEXTS = 20
TOPOLOGY = ["--sites", "1", "--shards", "4"]
OPTIONS_BY_SHAPE = {
    "short": [],
    "long": ["--chunk-size", "2000"],
    "numbered": [],
    "cases": ["--replace-cases"],
}


def write_export(path: Path, shape: str, byte_count: int) -> None:
    """Ids are scattered, so that no index of the loader is filled in order."""
    from benchmarks.corpus import get_corpus

    text_count = LONG_ROW_TEXTS if shape == "long" else 1
    first_column = int(shape == "numbered")
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["id", "case_id", "branch", "text", "private"][first_column:])
        row_count = 0
        while file.tell() < byte_count:
            indices = range(row_count * text_count, row_count * text_count + GENERATED_ROWS)
            texts = get_corpus(CORPUS_SEED).generate_texts(0, indices)
            for start in range(0, GENERATED_ROWS, text_count):
                row_id = str(row_count * 2_654_435_761 % 2**32)
                text, private = (
                    " ".join(texts[start : start + text_count]),
                    row_count % PRIVATE_ROW_INTERVAL == 0,
                )
                values = [row_id, f"case-{row_count // CASE_ROWS}", row_count % 97, text, private]
                writer.writerow(values[first_column:])
                row_count += 1


def measure_load(program: str, path: Path, options: list[str], node_count: int) -> dict[str, float]:
    directory = path.with_name("cluster")

    def run_program(*arguments: str, check: bool = True) -> str:
        command = [program, *arguments, "--directory", str(directory)]
        return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout

    try:
        run_program(
            "cluster", "up", *TOPOLOGY, "--replicas", str(node_count), "--nodes-per-site", str(node_count)
        )
        start_time = time.monotonic()
        command = [program, "load", str(path), *options, "--json", "--directory", str(directory)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            summary = json.loads(process.stdout.read())
            _, status, usage = os.wait4(process.pid, 0)
        duration_s = time.monotonic() - start_time
        # A replica that is still catching up gives exit code 1.
        stored_count = json.loads(run_program("status", "--json", check=False))["sites"][0]["document_count"]
        if status or stored_count != summary["acknowledged"]:
            raise RuntimeError(f"status={status}, stored_count={stored_count}, summary={summary}")
    finally:
        run_program("cluster", "down")
        shutil.rmtree(directory)
    return {
        "documents": stored_count,
        "seconds": round(duration_s, 1),
        "documents_per_s": round(stored_count / duration_s),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_rss_mib": round(usage.ru_maxrss / 1024),
        "load_average": round(os.getloadavg()[0], 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baseline", help="the `tenbridge` program of the release to compare with")
    parser.add_argument("--megabytes", type=int, nargs="+", default=[100, 400])
    parser.add_argument("--shapes", choices=OPTIONS_BY_SHAPE, nargs="+", default=["short"])
    parser.add_argument("--nodes", type=int, default=1, help="each holds a replica of all four shards")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    programs = {"baseline": arguments.baseline, "current": str(Path(sys.executable).with_name("tenbridge"))}
    for shape in arguments.shapes:
        for megabytes in arguments.megabytes:
            with tempfile.TemporaryDirectory() as directory:
                path = Path(directory) / "export.csv"
                # A child's peak RSS starts at that of its parent, so the corpus is built in another process.
                with multiprocessing.Pool(1) as pool:
                    pool.apply(write_export, [path, shape, megabytes * 10**6])
                for name, program in list(programs.items()) * arguments.repeats:
                    if program:
                        figures = measure_load(program, path, OPTIONS_BY_SHAPE[shape], arguments.nodes)
                        print(
                            json.dumps({"program": name, "shape": shape, "megabytes": megabytes, **figures}),
                            flush=True,
                        )


if __name__ == "__main__":
    main()
