"""The clock of leases and remote calls."""

import time
from functools import partial

# CLOCK_BOOTTIME keeps counting while the machine is suspended, and is never stepped.
read_clock = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
