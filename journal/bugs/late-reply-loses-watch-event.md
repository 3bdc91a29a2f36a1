# A late reply or a wrong clock made a watch lose or invent events

**Found by** testers.

**How it showed.** After one network stall, a new match gave no event while the watch showed `current`. One put under a fast clock made later watches misjudge documents for as long as the clock had been ahead. A leader whose clock was 100 days ahead deleted all events.

**Cause.** The poller took a bank's clock offset from one reply, as if that had no delay. Puts, creations and the expiry used the wall clock of whichever node led.

**Fix.** The poller keeps an interval for each offset, and uses the bound that cannot lose an event. Each site has a [steady time](../watch-clocks-and-history.md), and the expiry uses the median of its wall clocks.

**Cost.** Feature level 2 for the steady time: one message per pair of nodes every 5 s, and one state file. At level 1 only the offsets are fixed.

**Tests.** `tests/watches/test_clocks.py`, `tests/watches/test_time_sources.py`.
