from random import Random

from tenbridge.replication.leases import ClockMonitor
from tenbridge.replication.settings import Timing

LEASE_DURATION_S = 2.5


def test_first_request_of_a_sender_drops_the_leases():
    monitor = ClockMonitor(LEASE_DURATION_S)
    assert monitor.detect_freeze("gateway", 500.0, 10.0)
    assert not monitor.detect_freeze("gateway", 500.1, 10.1)


def test_delays_and_drift_are_not_mistaken_for_a_freeze():
    random = Random(0)
    monitor = ClockMonitor(LEASE_DURATION_S)
    monitor.detect_freeze("gateway", 500.0, 0.0)
    for step in range(1, 100_000):
        delay_s = 0.2 if random.random() < 0.05 else random.random() * 0.03
        assert not monitor.detect_freeze("gateway", 500 + step * 0.05 * 1.0005, step * 0.05 + delay_s)


def test_small_freezes_cannot_add_up_to_the_drift_margin_within_a_lease():
    margin_s = Timing(LEASE_DURATION_S).barrier_wait_s - LEASE_DURATION_S
    for first_frozen_step in range(1, 60):
        monitor = ClockMonitor(LEASE_DURATION_S)
        monitor.detect_freeze("gateway", 0.0, 0.0)
        frozen_s = 0.0
        for step in range(1, 200):
            frozen_s += 0.01 * (step >= first_frozen_step)
            if monitor.detect_freeze("gateway", step * 0.1 + frozen_s, step * 0.1):
                break
        assert 0 < frozen_s < margin_s


def test_freeze_is_detected_after_the_sender_has_rebooted():
    monitor = ClockMonitor(LEASE_DURATION_S)
    monitor.detect_freeze("gateway", 9000.0, 0.0)
    for second in range(1, 10):
        monitor.detect_freeze("gateway", second, second)
    assert monitor.detect_freeze("gateway", 11.0, 10.0)
