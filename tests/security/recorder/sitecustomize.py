"""Copies the plaintext of a test cluster's mutual-TLS connections to files, one per connection.

Python imports this module at start-up when a test puts its directory on PYTHONPATH. Clients of the HTTPS
APIs have no certificate, so their connections are not recorded.
"""

import itertools
import os
import ssl
from pathlib import Path

_write_plaintext = ssl.SSLObject.write
_connection_numbers = itertools.count()


def record_and_write(connection, data):
    if certificate := connection.getpeercert():
        if not hasattr(connection, "recording_path"):
            subject = dict(attribute for (attribute,) in certificate["subject"])
            name = f"{os.getpid()}_{subject['organizationName']}_{next(_connection_numbers)}"
            connection.recording_path = Path(os.environ["TRAFFIC_RECORDING_DIRECTORY"]) / name
        with connection.recording_path.open("ab") as file:
            file.write(data)
    return _write_plaintext(connection, data)


ssl.SSLObject.write = record_and_write
