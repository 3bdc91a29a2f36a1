"""Reading events, and a webhook receiver on loopback."""

import threading
from collections import Counter
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count

from tenbridge.protocol.documents import compute_shard
from tests.support.waiting import wait_until

SHARD_COUNT = 2
MARKER_METADATA = {"country": "DE"}
_marker_numbers = count()


def create_watch(analyst, *arguments, **options):
    watch = analyst.create_watch(*arguments, **options)
    wait_until(lambda: not get_delays(analyst, watch))
    return watch


def list_events(analyst, *watches):
    """Return (site, id) of every event of `watches`, or of all, in order."""
    watch_ids, events, cursor = {watch.watch_id for watch in watches}, [], None
    while True:
        page = analyst.list_watch_events(cursor)
        events += [
            (event.site, event.id) for event in page.events if not watches or event.watch_id in watch_ids
        ]
        if not page.has_more:
            return events
        cursor = page.next_cursor


def expect_events(cluster, analyst, watch, text, expected, sites=None):
    """Check that `watch` has exactly the `expected` new events, after every site's writes so far are scanned.

    Each shard scans its rows in order, so a later marker's event proves that for the marker's shard.
    """
    markers = set()
    for site in sites or cluster.site_names:
        ids = {}
        while len(ids) < SHARD_COUNT:
            marker_id = f"marker-{next(_marker_numbers)}"
            ids[compute_shard(marker_id, SHARD_COUNT)] = marker_id
        documents = [{"id": each, "text": text, "metadata": MARKER_METADATA} for each in ids.values()]
        assert not cluster.create_client(site, "loader").put_documents(documents).errors
        markers |= {(site, each) for each in ids.values()}
    wait_until(lambda: markers <= set(list_events(analyst, watch)))
    events = Counter(list_events(analyst, watch))
    assert set(events.values()) == {1}
    assert {event for event in events if not event[1].startswith("marker-")} == set(expected)


def get_delays(analyst, watch):
    (listed,) = [each for each in analyst.list_watches() if each.watch_id == watch.watch_id]
    assert listed.status == ("delayed" if listed.delays else "current")
    return {delay.site: delay.reason for delay in listed.delays}


@contextmanager
def run_receiver():
    """Yield a server with `url`, `requests` of (status, headers, body), and the `status` that it answers."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status, body = server.status, self.rfile.read(int(self.headers["Content-Length"]))
            server.requests.append((status, self.headers, body))
            server.paths.add(self.path)
            self.send_response(status)
            self.send_header("Location", f"{server.url}/moved")
            self.send_header("Content-Security-Policy", "default-src 'self'; " * 1_000)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.requests, server.status = f"http://127.0.0.1:{server.server_port}/hook", [], 200
        server.paths = set()
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        try:
            yield server
        finally:
            server.shutdown()
            thread.join()
