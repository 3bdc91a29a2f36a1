"""Times `tenbridge screen` on a local cluster, and checks its matches against the generated notes.

python -m benchmarks.screening DIRECTORY [--sites 10] [--documents 100000] [--customers 20000]

One customer in twenty has the name and the account of a note. The others have a stored given name and a
surname of the same syllables, so many are one edit from a stored name. A second run reuses DIRECTORY.
"""

import argparse
import csv
import os
import random
import resource
import string
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.api import wait_until
from benchmarks.arguments import create_directory_parser
from benchmarks.bulk_searches import create_iban, generate_documents, open_client
from benchmarks.case_notes import CaseNotes
from tenbridge.cluster.launcher import Launcher
from tenbridge.cluster.state import load_cluster_state

KNOWN_SHARE = 0.05
MIN_EDITED_LENGTH = 5

Holder = tuple[str, str]


def list_stored_names(site_count: int, document_count: int) -> dict[tuple[str, str], set[Holder]]:
    holders: defaultdict[tuple[str, str], set[Holder]] = defaultdict(set)
    for site in range(site_count):
        for index, names in enumerate(CaseNotes(1).list_names(site, np.arange(document_count))):
            for name in names:
                given_name, surname = name.lower().split()
                holders[given_name, surname].add((f"site-{site:02}", str(index)))
    return holders


def list_edits(word: str) -> list[str]:
    edits = []
    for index in range(len(word) + 1):
        start, end = word[:index], word[index:]
        edits += [start + end[1:], start + end[1:2] + end[:1] + end[2:]]
        for letter in string.ascii_lowercase:
            edits += [start + letter + end, start + letter + end[1:]]
    return [each for each in edits if max(len(each), len(word)) >= MIN_EDITED_LENGTH]


def write_customers(path: Path, options: argparse.Namespace) -> set[tuple[int, Holder]]:
    """Return the row and the holder of each expected match."""
    generator, stored = random.Random(1), list_stored_names(options.sites, options.documents)
    names, other_names = list(stored), CaseNotes(2).list_names(0, np.arange(options.customers * 8))
    expected = set()
    with path.open("w") as file:
        file.write("name,account\n")
        for row in range(1, options.customers + 1):
            given_name, surname = generator.choice(names)
            if generator.random() < KNOWN_SHARE:
                site, document_id = holder = min(stored[given_name, surname])
                account = create_iban(int(document_id) + 10**9 * int(site[-2:]))
                expected.add((row, holder))
            else:
                surname, account = (
                    generator.choice(other_names)[0].lower().split()[1],
                    create_iban(10**12 + row),
                )
            file.write(f"{given_name.title()} {surname.title()},{account}\n")
            spellings = [(given_name, each) for each in (surname, *list_edits(surname))]
            spellings += [(each, surname) for each in list_edits(given_name)]
            for spelling in {*spellings, *[each[::-1] for each in spellings]} & stored.keys():
                expected.update((row, holder) for holder in stored[spelling])
    return expected


def measure_cpu_seconds(directory: Path) -> Counter[str]:
    """Return the whole seconds by role, without the processes' children."""
    ticks: Counter[str] = Counter()
    for process in load_cluster_state(directory).processes:
        fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
        ticks[process.role] += int(fields[11]) + int(fields[12])
    seconds = Counter({role: count // os.sysconf("SC_CLK_TCK") for role, count in ticks.items()})
    return seconds + Counter(command=round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])))


def time_screening(directory: Path, expected: set[tuple[int, Holder]], arguments: list[str]) -> None:
    command = [sys.executable, "-m", "tenbridge", "screen", directory / "customers.csv", *arguments]
    command += ["--name=name", "--identifier=account", f"--output={directory}/matches.csv"]
    start_seconds, start_time = measure_cpu_seconds(directory), time.perf_counter()
    exit_code = subprocess.run(
        [*command, f"--directory={directory}"], capture_output=True, check=False
    ).returncode
    duration_s, cpu_seconds = time.perf_counter() - start_time, measure_cpu_seconds(directory) - start_seconds
    with (directory / "matches.csv").open() as file:
        rows = list(csv.DictReader(file))
    found = {(int(row["row"]), (row["site"], row["id"])) for row in rows}
    print(
        f"{duration_s:.1f} s, exit code {exit_code}, CPU seconds {dict(cpu_seconds)}, "
        f"matches {dict(Counter(row['match'] for row in rows))}, "
        f"missed {len(expected - found)}, unexpected {len(found - expected)}",
        flush=True,
    )


def main() -> None:
    parser = create_directory_parser(
        __doc__, sites=10, documents=100_000, customers=20_000, replicas=3, runs=3
    )
    options, screen_arguments = parser.parse_known_args()
    directory, is_new = options.directory, not options.directory.exists()
    launcher = Launcher(directory)
    try:
        topology = {"sites": options.sites, "replicas": options.replicas, "nodes_per_site": options.replicas}
        launcher.start_cluster(topology, {"first_round_document_count": 0}, timeout_s=300)
        for site in range(options.sites):
            with open_client(directory, site, "loader") as client:
                client.put_documents(generate_documents(site, options.documents if is_new else 0))
                wait_until(lambda: None if client.get_status().replicas_healthy else "unhealthy", 300)
        expected = write_customers(directory / "customers.csv", options)
        for _ in range(options.runs):
            time_screening(directory, expected, screen_arguments)
    finally:
        launcher.stop_processes(grace_period_s=10)


if __name__ == "__main__":
    main()
