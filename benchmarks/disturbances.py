"""One bank's costly but legal work, to run beside `benchmarks.run` on a prepared cluster.

Writes are saved in `--history-directory`. Make that a sibling of the run directories between the window's end
and its evaluation, so that the answers are checked against them too.
"""

import argparse
import itertools
import random
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.api import wait_until
from benchmarks.arguments import add_dataset_arguments, create_dataset, parse_count, parse_positive
from benchmarks.cluster import read_cluster
from benchmarks.corpus import format_document_id
from benchmarks.latency import compute_percentiles
from benchmarks.profiles import PROFILES
from benchmarks.records import NEVER, WriteRecord, write_records
from benchmarks.watches import create_searches
from tenbridge import Client
from tenbridge.errors import TenbridgeError
from tenbridge.limits import MAX_SUBJECTS

# The driver compares these times with those of its own clock.
_CLOCK_MARGIN_S = 0.5
# Above the corpus indices of the driver's puts.
_FIRST_NEW_INDEX = 1 << 60
_DOCUMENTS_PER_REQUEST = 50
_MAX_JOINED_TEXTS = 200
_EVENT_COUNT = 20
_EVENT_TIMEOUT_S = 60
_KNOWN_ACCOUNTS_PER_SEARCH = 3


class Disturbance:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.writes: list[WriteRecord] = []
        self._arguments, self._site = arguments, arguments.site
        self._cluster = read_cluster(arguments.cluster_file)
        self._dataset = create_dataset(arguments, PROFILES[arguments.profile].dataset)
        self._corpus = self._dataset.get_corpus()
        self._new_indices = itertools.count(_FIRST_NEW_INDEX + 1000 * time.time_ns() // 10**6)

    def load_long_documents(self) -> None:
        """Each joins up to 200 texts of the corpus, so the driver cannot recompute its score."""
        texts = self._corpus.generate_texts(self._site, range(100 * _MAX_JOINED_TEXTS))

        def load_documents(client: Client) -> None:
            documents = {
                next(self._new_indices): " ".join(random.sample(texts, random.randint(1, _MAX_JOINED_TEXTS)))
                for _ in range(_DOCUMENTS_PER_REQUEST)
            }
            self._put_documents(client, self._site, documents)

        self._repeat_request("loader", load_documents)

    def purge_documents(self) -> None:
        """Delete the oldest documents, one per request."""
        indices = itertools.count(self._dataset.count_training_documents(self._site))

        def delete_document(client: Client) -> None:
            write = self._record_write(self._site, next(indices), None)
            client.delete_document(write.id)
            write.acknowledge_time = time.time() + _CLOCK_MARGIN_S

        self._repeat_request("loader", delete_document)

    def screen_customers(self) -> None:
        """Screen names and accounts beside watches. Known accounts must be hits, and watched ones events."""
        searches = create_searches(self._arguments.watches, name_share=0.3)
        names = [search["names"][0] for search in create_searches(100 * MAX_SUBJECTS, name_share=1)]
        holders, missed_accounts = self._find_account_holders(), []

        def screen_rows(client: Client) -> None:
            known = random.sample(list(holders), _KNOWN_ACCOUNTS_PER_SEARCH)
            others = [str(random.randrange(10**11, 10**12)) for _ in range(MAX_SUBJECTS - len(known))]
            response = client.search(
                "", names=random.sample(names, MAX_SUBJECTS), identifiers=known + others, timeout_ms=10_000
            )
            hits = {(hit.site, hit.id) for hit in response.hits}
            if not response.missing_sites:
                missed_accounts.extend(account for account in known if holders[account] not in hits)

        with self._open_client(self._site, "analyst") as client, ThreadPoolExecutor(32) as executor:
            start_time = time.monotonic()
            watches = list(executor.map(lambda search: client.create_watch(**search), searches))
            print(f"created {len(watches):,} watches in {time.monotonic() - start_time:.0f} s", flush=True)
            try:
                self._repeat_request("analyst", screen_rows)
                print(f"missed_accounts={missed_accounts}", flush=True)
                accounts = {
                    watch.watch_id: search["query"]
                    for watch, search in zip(watches, searches, strict=True)
                    if "query" in search
                }
                self._check_events(client, dict(itertools.islice(accounts.items(), _EVENT_COUNT)))
            finally:
                list(executor.map(lambda watch: client.delete_watch(watch.watch_id), watches))

    def _find_account_holders(self) -> dict[str, tuple[str, str]]:
        """The driver deletes few of these documents, so check a missed account against its history."""
        holders = {}
        for site, size in enumerate(self._dataset.site_sizes):
            indices = range(size - 100, size)
            for index, text in zip(indices, self._corpus.generate_texts(site, indices), strict=True):
                if match := re.search(r"\b\d{10}$", text):
                    holders[match[0]] = self._cluster.sites[site].name, format_document_id(index)
        return holders

    def _check_events(self, client: Client, accounts: dict[str, str]) -> None:
        """Put each account, keyed by its watch, at a random site, and wait for the events."""
        expected = set()
        for watch_id, account in accounts.items():
            site, index = random.randrange(self._dataset.site_count), next(self._new_indices)
            with self._open_client(site, "loader") as loader:
                self._put_documents(loader, site, {index: f"Funds went to IBAN {account}."})
            expected.add((watch_id, format_document_id(index)))
        start_time = time.monotonic()

        def find_blocker() -> str | None:
            missing = expected - {(each.watch_id, each.id) for each in client.list_watch_events().events}
            return f"{len(missing)} events are missing" if missing else None

        wait_until(find_blocker, _EVENT_TIMEOUT_S)
        print(f"{len(expected)} events arrived {time.monotonic() - start_time:.1f} s after the last put")

    def _open_client(self, site: int, role: str) -> Client:
        entry = self._cluster.sites[site]
        return Client(entry.gateway_urls, entry.tokens[role], self._cluster.ca_file)

    def _record_write(self, site: int, index: int, content: int | None) -> WriteRecord:
        write = WriteRecord(site, format_document_id(index), content, time.time() - _CLOCK_MARGIN_S)
        self.writes.append(write)
        return write

    def _put_documents(self, client: Client, site: int, texts: dict[int, str]) -> None:
        writes = [self._record_write(site, index, index) for index in texts]
        client.put_documents({"id": format_document_id(index), "text": text} for index, text in texts.items())
        for write in writes:
            write.acknowledge_time = time.time() + _CLOCK_MARGIN_S

    def _repeat_request(self, role: str, send_request: Callable[[Client], None]) -> None:
        start_time, latencies_s, errors = time.time(), [], []

        def run_client(_: int) -> None:
            with self._open_client(self._site, role) as client:
                while (send_time := time.time()) < start_time + self._arguments.duration:
                    try:
                        send_request(client)
                        latencies_s.append(time.time() - send_time)
                    except TenbridgeError as error:
                        latencies_s.append(NEVER)
                        errors.append(repr(error))

        with ThreadPoolExecutor(self._arguments.clients) as executor:
            list(executor.map(run_client, range(self._arguments.clients)))
        print(f"from {start_time:.0f} to {time.time():.0f}: {compute_percentiles(latencies_s)}", flush=True)
        print(f"{len(self.writes):,} writes, {len(errors)} failed requests {errors[:3]}", flush=True)


def main() -> None:
    kinds = {
        "long-documents": Disturbance.load_long_documents,
        "purge": Disturbance.purge_documents,
        "screening": Disturbance.screen_customers,
    }
    parser = argparse.ArgumentParser("python -m benchmarks.disturbances", description=__doc__)
    parser.add_argument("kind", choices=kinds)
    add_dataset_arguments(parser)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--history-directory", type=Path, required=True)
    parser.add_argument("--site", type=int, required=True, help="position in cluster.json")
    parser.add_argument("--duration", type=parse_positive, default=45, help="seconds")
    parser.add_argument("--clients", type=parse_count, default=16)
    parser.add_argument("--watches", type=parse_count, default=3_000)
    arguments = parser.parse_args()
    disturbance = Disturbance(arguments)
    arguments.history_directory.mkdir(parents=True, exist_ok=True)
    try:
        kinds[arguments.kind](disturbance)
    finally:
        write_records(arguments.history_directory / f"writes-{time.time_ns()}.msgpack", disturbance.writes)


if __name__ == "__main__":
    main()
