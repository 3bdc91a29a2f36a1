"""A forked process uses its own connections and locks."""

import json
import ssl
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

# A separate interpreter forks, because this one has the servers' threads.
PROGRAM = """
import asyncio, os, signal, sys
import tenbridge

class_name, url, ca_file = sys.argv[1:]
client = getattr(tenbridge, class_name)([url, url], "t", ca_file)
loop = asyncio.new_event_loop()

def resolve_result(result):
    return loop.run_until_complete(result) if asyncio.iscoroutine(result) else result

def check_responses():
    for number in range(1_000 * os.getpid(), 1_000 * os.getpid() + 10):
        if "Coordinator" in class_name:
            assert resolve_result(client.get_round(number)).round == number
        else:
            assert resolve_result(client.search(str(number), exact=number % 2 == 0)).request_id == str(number)

check_responses()
# Another thread of the parent may hold these locks at the fork.
locks = [client._session._version_lock.get_value(), client._session._hedger.get_value()._lock]
for lock in locks:
    lock.acquire()
for index in range(4):
    if os.fork() == 0:
        signal.alarm(60)
        inherited_loop, loop = loop, asyncio.new_event_loop()
        if index:
            check_responses()
        if index != 1:
            resolve_result(client.close())
        os._exit(0)
for lock in locks:
    lock.release()
check_responses()
assert [os.wait()[1] for _ in range(4)] == [0] * 4
check_responses()
print(os.getpid())
"""


class EchoHandler(BaseHTTPRequestHandler):
    """Keeps connections open, and records the process id in each request's number by the client's port."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        number = int(json.loads(body)["query"] if body else self.path.rpartition("/")[2])
        self.server.pids_by_port.setdefault(self.client_address[1], set()).add(number // 1_000)
        coverage = {"fraction": 1, "covered_site_count": 1, "site_count": 1}
        search = {"model_version": 1, "hits": [], "coverage": coverage, "missing_sites": [], "took_ms": 1}
        content = json.dumps(search | {"request_id": str(number), "round": number, "state": "running"})
        self.send_response(200)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content.encode())

    do_GET = do_POST = handle_request  # noqa: N815


@pytest.mark.parametrize(
    "class_name", ["Client", "AsyncClient", "CoordinatorClient", "AsyncCoordinatorClient"]
)
def test_forked_processes_share_no_connection_or_lock(credentials, class_name):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(credentials / "server.pem")
    with ThreadingHTTPServer(("127.0.0.1", 0), EchoHandler) as server:
        server.socket, server.pids_by_port = context.wrap_socket(server.socket, server_side=True), {}
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        arguments = [class_name, f"https://127.0.0.1:{server.server_port}", credentials / "ca.pem"]
        try:
            parent_pid = int(
                subprocess.check_output([sys.executable, "-c", PROGRAM, *arguments], timeout=120)
            )
        finally:
            server.shutdown()
    process_sets = list(server.pids_by_port.values())
    assert {len(pids) for pids in process_sets} == {1} and len(set().union(*process_sets)) == 4
    if "Coordinator" in class_name:  # Its calls are never hedged, so one connection serves them all.
        assert process_sets.count({parent_pid}) == 1
