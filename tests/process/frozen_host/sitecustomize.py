"""Makes a server behave as on a virtual machine that was paused, and whose network returns late.

In `FROZEN_HOST_DIRECTORY`, the file `pause-duration` has the seconds that the clock has lost.
While the file `offline` exists there, no request of another host arrives.
"""

import os
from pathlib import Path

from tenbridge import clock

DIRECTORY = Path(os.environ["FROZEN_HOST_DIRECTORY"])


def lose_paused_time():
    read_clock = clock.read_clock
    clock.read_clock = lambda: read_clock() - float((DIRECTORY / "pause-duration").read_text())


def drop_frames_of_peers():
    from tenbridge.transport.server import ServerConnection

    handle_frame = ServerConnection.handle_frame

    def handle_local_frame(self, *arguments):
        if self.caller.name.endswith("gateway-0") or not (DIRECTORY / "offline").exists():
            handle_frame(self, *arguments)

    ServerConnection.handle_frame = handle_local_frame


lose_paused_time()
drop_frames_of_peers()
