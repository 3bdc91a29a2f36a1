"""Callbacks that wait for a write of the audit log, each until its own deadline."""

import math
from collections.abc import Callable

from tenbridge.audit.timer import SharedTimer

EXPIRY_RESOLUTION_S = 0.005


class RecordWaiters:
    """Marks ascend with the records that they cover."""

    def __init__(self) -> None:
        # A mark, a deadline and a callback.
        self._waiters: list[tuple[int, float, Callable[[], object]]] = []
        self._timer = SharedTimer(self._expire_waiters)

    def add_waiter(self, mark: int, deadline: float, callback: Callable[[], object]) -> None:
        """`callback` is called once, and must not raise."""
        self._waiters.append((mark, deadline, callback))
        self._timer.schedule_call(deadline)

    def release_waiters(self, mark: int, now: float = -math.inf) -> None:
        """Call the waiters up to `mark`, and those whose deadline is not after `now`."""
        waiters, self._waiters = self._waiters, []
        for waiter in waiters:
            if waiter[0] <= mark or waiter[1] <= now:
                waiter[2]()
            else:
                self._waiters.append(waiter)

    def _expire_waiters(self, now: float) -> None:
        # A stalled disk collects thousands of waiters, so those with similar deadlines share one scan.
        self.release_waiters(0, now + EXPIRY_RESOLUTION_S)
        if self._waiters:
            self._timer.schedule_call(min([deadline for _, deadline, _ in self._waiters]))
