"""`benchmarks.message_cost` with the measured process's sends in a native thread (journal/message-cost.md).

The prototype handles no partial writes, errors or closed sockets, so its figures bound the design's gain.
"""

import ctypes
import subprocess
import sysconfig
import tempfile
from pathlib import Path

from benchmarks import message_cost
from tenbridge.transport.connection import Connection


def build_library() -> ctypes.PyDLL:
    with tempfile.TemporaryDirectory() as directory:
        source, library = Path(__file__).with_name("sender.c"), f"{directory}/sender.so"
        include = f"-I{sysconfig.get_path('include')}"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", include, source, "-o", library], check=True)
        return ctypes.PyDLL(library)


def main() -> None:
    create_writer = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(("create_writer", build_library()))
    attach_session, run_role = Connection.attach_session, message_cost.run_role

    def attach_to_thread(connection, session, _) -> None:
        descriptor = connection._transport.get_extra_info("socket").fileno()
        attach_session(connection, session, create_writer(descriptor))

    async def run_patched_role(arguments, members, is_measured, barrier) -> str:
        if is_measured:
            Connection.attach_session = attach_to_thread
        return await run_role(arguments, members, is_measured, barrier)

    message_cost.run_role = run_patched_role
    message_cost.main()


if __name__ == "__main__":
    main()
