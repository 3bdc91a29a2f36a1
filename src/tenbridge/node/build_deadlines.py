"""The schedule of a new version's build on a busy machine, in seconds since its index was opened.

Pacing spreads the work, and these deadlines bound the delay that it adds (journal/write-cost.md).
"""

# A backfill is spread over this time, unless it would then be slower than this rate.
BUSY_BACKFILL_S = 105.0
MIN_BUSY_RATE = 300.0
# One that started late or fell behind speeds up to end by this deadline, by this factor at most.
BACKFILL_DEADLINE_S = 115.0
MAX_CATCH_UP_FACTOR = 3.0
# The first segment waits for a job slot only while a build at this cost would end by this deadline.
SEGMENT_DEADLINE_S = 150.0
SEGMENT_S_PER_ROW = 100e-6


def compute_busy_rate(owned_row_count: float, missing_row_count: float, elapsed_s: float) -> float:
    """Return the rows per second at which a node embeds its share of a site's rows."""
    even_rate = max(owned_row_count / BUSY_BACKFILL_S, MIN_BUSY_RATE)
    remaining_s = BACKFILL_DEADLINE_S - elapsed_s
    if missing_row_count >= remaining_s * MAX_CATCH_UP_FACTOR * even_rate:
        return MAX_CATCH_UP_FACTOR * even_rate
    return max(even_rate, missing_row_count / remaining_s)


def compute_slot_timeout(row_count: int, elapsed_s: float) -> float:
    """Return how long the build of a first segment with `row_count` rows may wait for a job slot."""
    return max(SEGMENT_DEADLINE_S - row_count * SEGMENT_S_PER_ROW - elapsed_s, 0.0)
