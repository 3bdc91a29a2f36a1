"""Drives a shard's state machine without a log."""

from tenbridge.storage.commands import encode_command


def apply_command(state, command):
    return state.apply_entry(state.applied_index + 1, 1, encode_command(command))
