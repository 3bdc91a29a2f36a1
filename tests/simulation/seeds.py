"""The command line that all simulations share."""

import argparse
import multiprocessing
import sys
import time
import traceback
from collections import Counter
from functools import partial


def run_seeds(simulate, description):
    """Print the sum of the counters that `simulate(seed)` returns. Exit with status 1 if any seed fails."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    start_time = time.monotonic()
    with multiprocessing.Pool(arguments.processes) as pool:
        totals = sum(pool.imap_unordered(partial(_report_seed, simulate), seeds, chunksize=20), Counter())
    for name, count in sorted(totals.items()):
        print(f"{name:24} {count:12,}")
    print(f"{len(seeds):,} seeds, {totals['failed_seeds']} failed, {time.monotonic() - start_time:.0f} s")
    sys.exit(1 if totals["failed_seeds"] else 0)


def _report_seed(simulate, seed):
    try:
        return simulate(seed)
    except Exception:
        traceback.print_exc()
        return Counter(failed_seeds=1)
