"""The message by which a site's nodes keep one clock. See `node/state/steady_clock.py`."""

from msgspec import Struct

from tenbridge.protocol.method import Caller, Method


class NodeClocks(Struct, frozen=True):
    """Times in seconds. Unless it `is_synchronized`, `steady_time` is an estimate from the wall clock."""

    since_level = 2

    steady_time: float
    is_synchronized: bool
    wall_time: float


EXCHANGE_CLOCKS = Method("exchange_clocks", NodeClocks, NodeClocks, Caller.OWN_NODE, since_level=2)
