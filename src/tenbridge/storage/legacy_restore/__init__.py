"""Replays the log entries of earlier releases, whose restores merged a backup into a shard.

A log can hold such entries until its first checkpoint after the upgrade, and each must keep its effect. No
present command depends on this package. `storage/recovery_state.py` has the present rules.
"""
