from types import SimpleNamespace

from tenbridge.search.reply_pacing import TIMED_BATCH_INTERVAL, ReplyPacer


def create_pacer(interval_s):
    calls = []
    reader = SimpleNamespace(
        interval_s=interval_s, pause_reading=calls.append, resume_reading=lambda: calls.append("resume")
    )
    pacer = ReplyPacer(reader)
    pacer.typical_latency_s = 0.02
    return pacer, calls


def run_batch(pacer, is_ordinary=True):
    is_timed = pacer.open_batch(is_ordinary)
    pacer.close_batch()
    return is_timed


def test_replies_are_never_delayed_without_load_or_for_other_batches():
    for interval_s, is_ordinary in ((0, True), (0.005, False)):
        pacer, calls = create_pacer(interval_s)
        assert all(run_batch(pacer, is_ordinary) for _ in range(20))
        assert set(calls) == {"resume"}


def test_under_load_only_untimed_batches_are_delayed():
    pacer, calls = create_pacer(0.005)
    assert sum(run_batch(pacer) for _ in range(2 * TIMED_BATCH_INTERVAL)) == 2
    assert calls.count(0.02) == 2 * TIMED_BATCH_INTERVAL - 2


def test_second_batch_ends_the_delay_of_the_first():
    pacer, calls = create_pacer(0.005)
    pacer.open_batch(True)
    pacer.open_batch(True)
    assert calls == [0.02, "resume"]
