"""Simulates one scan thread under long searches with a timeout of 1 s, and prints what it answers.

Arrivals are Poisson, and a scan takes 100 ms on average. Run it with another build's interpreter to compare.
"""

import argparse
import asyncio
import importlib
import random
import threading
from collections import deque
from functools import partial
from types import ModuleType

MEAN_SCAN_S = 0.1
STEP_S = 0.001
PROMPT_REFUSAL_S = 0.02
SCAN_TIMES = {
    "equal": lambda generator: MEAN_SCAN_S,
    "exponential": lambda generator: generator.expovariate(1 / MEAN_SCAN_S),
    "bimodal": lambda generator: generator.choice([0.02, 1.98]) * MEAN_SCAN_S,
}
USERS_AND_SITES = ((1, 1), (5, 1), (20, 10), (3_000, 40))


def simulate_load(module: ModuleType, arrivals: deque[tuple[float, int, int, float]]) -> str:
    """An arrival is its time, user, site and scan time."""
    now, answered_s, refusal_delays_s, arrival_count = 0.0, 0.0, [], len(arrivals)
    module.read_clock = lambda: now

    def run_steps(scan_s: float):
        nonlocal now
        while (scan_s := scan_s - STEP_S) > -STEP_S:
            now += STEP_S
            yield

    def record_result(arrival_time: float, scan_s: float, result: object, delay_s: float) -> None:
        nonlocal answered_s
        if result is None:
            answered_s += scan_s
        else:
            refusal_delays_s.append(now - arrival_time)

    async def run_scans() -> None:
        nonlocal now
        executor, is_busy = module.ScanExecutor(0), False
        while arrivals or is_busy:
            now = now if is_busy else max(now, arrivals[0][0])
            while arrivals and arrivals[0][0] <= now:
                arrival_time, user, site, scan_s = arrivals.popleft()
                callback = partial(record_result, arrival_time, scan_s)
                executor.submit_job(
                    module.Job(run_steps(scan_s), str(site), now + 1, callback, user=b"%d" % user)
                )
            is_busy = executor._run_next_job(threading.Semaphore())
            await asyncio.sleep(0)

    asyncio.run(run_scans())
    prompt_share = sum(each < PROMPT_REFUSAL_S for each in refusal_delays_s) / max(len(refusal_delays_s), 1)
    failed_share = len(refusal_delays_s) / arrival_count
    return f"goodput={answered_s / now:.2f} failed={failed_share:.3f} prompt_failures={prompt_share:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--module", default="tenbridge.executor", help="has the executor")
    parser.add_argument(
        "--loads", type=float, nargs="+", default=[0.6, 2, 5], help="multiples of the capacity"
    )
    parser.add_argument("--duration", type=float, default=60, help="simulated seconds")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    module = importlib.import_module(arguments.module)
    for load in arguments.loads:
        for name, draw_scan_time in SCAN_TIMES.items():
            for user_count, site_count in USERS_AND_SITES:
                generator, arrivals, now = random.Random(arguments.seed), deque(), 0.0
                while (now := now + generator.expovariate(load / MEAN_SCAN_S)) < arguments.duration:
                    user = generator.randrange(user_count)
                    arrivals.append((now, user, user % site_count, draw_scan_time(generator)))
                print(f"load={load:g} {name} users={user_count}", simulate_load(module, arrivals), flush=True)


if __name__ == "__main__":
    main()
