"""Times each request through raw HTTPS, both SDK clients, the command line and the console.

`benchmarks.operations` runs it. The console needs `chromium` on the PATH.
"""

import asyncio
import http.client
import inspect
import itertools
import json
import random
import re
import shutil
import ssl
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from email.message import EmailMessage
from operator import methodcaller
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from tenbridge import AsyncClient, Client
from tenbridge.cluster.state import ClusterState
from tenbridge.limits import MAX_K

SITE = "site-00"
FOREIGN_SITE = "site-01"
WORDS_PER_TEXT = 70
REPETITIONS = 15
CLI_REPETITIONS = CONSOLE_REPETITIONS = 3
CLI_TIMEOUT_S = 120
WORDS = ["".join(random.Random(index).choices("abcdefghijklmnopqrstuvwxyz", k=6)) for index in range(20_000)]


def open_client(state: ClusterState, role: str, site: str = SITE) -> Client:
    access = state.get_site(site)
    return Client(access.gateway_urls, access.tokens[role], state.ca_file, read_retry_timeout_s=0)


def create_text(word_count: int) -> str:
    return " ".join(random.choices(WORDS, k=word_count))


def create_document(index: int) -> dict[str, Any]:
    text = f"{create_text(WORDS_PER_TEXT - 1)} {10**11 + index}"
    return {
        "id": str(index),
        "text": text,
        "metadata": {"case_id": f"case-{index // 8}", "kind": index % 100},
    }


def encode_lines(items: Iterable[object]) -> str:
    return "\n".join(map(json.dumps, items))


def run_command(*arguments: object, stdin: str = "") -> None:
    command = [sys.executable, "-m", "tenbridge", *map(str, arguments)]
    subprocess.run(command, input=stdin, text=True, stdout=subprocess.PIPE, check=True, timeout=CLI_TIMEOUT_S)


@dataclass(frozen=True)
class Request:
    """One request in each interface. `route`, `call_sdk` and `command` are empty for one that lacks it.

    `call_sdk` takes either client. `console_buttons` follow a search for `body`, and the last one is timed.
    """

    role: str
    route: str
    body: dict[str, Any] | str | None
    call_sdk: Callable[[Any], Any] | None
    command: Sequence[object]
    stdin: str = ""
    site: str = SITE
    console_buttons: Sequence[str] | None = None
    repetitions: int = REPETITIONS


class Requests:
    """Each `create_*` method prepares the site, untimed, and returns a request that has not been sent before.

    Request sizes are proportional to the site's `document_count`.
    """

    def __init__(self, state: ClusterState, directory: Path, document_count: int) -> None:
        self._directory = directory
        self._document_count = document_count
        self._scale = max(1, document_count // 10_000)
        self._numbers = itertools.count(document_count)
        self._loader, self._admin = open_client(state, "loader"), open_client(state, "admin")
        self._analyst = open_client(state, "analyst")
        self._requester = open_client(state, "analyst", FOREIGN_SITE)

    def list_factories(self) -> dict[str, Callable[[], Request]]:
        scale = self._scale
        return {
            "status": lambda: Request(
                "analyst", "GET /v1/status", None, methodcaller("get_status"), ["status"]
            ),
            "consortium": lambda: Request(
                "analyst", "GET /v1/consortium", None, methodcaller("get_consortium"), ["consortium"]
            ),
            f"search, k={10 * scale}": lambda: self.create_search(create_text(5), [], k=10 * scale),
            "search, identifier": lambda: self.create_search(f"account {10**11 + self._choose_index()}", []),
            "search, term": lambda: self.create_search(create_text(5), ["--term", WORDS[0]], terms=WORDS[:1]),
            "search, 1% filter": lambda: self.create_search(
                create_text(5), ["--filter", "kind=7"], filter={"kind": 7}
            ),
            "search, grouped": lambda: self.create_search(
                create_text(5), ["--group-by-case"], group_by="case_id"
            ),
            "search, exact": lambda: self.create_search(create_text(5), ["--exact"], exact=True),
            "search, page 2": lambda: self.create_page(2),
            "search, page 50": lambda: self.create_page(50),
            "search, page 2 of k=100": lambda: self.create_page(2, k=100),
            "search, page 50 of k=100": lambda: self.create_page(50, k=100),
            "search, grouped page 2": lambda: self.create_page(2, "--group-by-case", group_by="case_id"),
            "search, grouped page 50": lambda: self.create_page(50, "--group-by-case", group_by="case_id"),
            "search, excluded word": lambda: self.create_exclusion(WORDS[0]),
            "search, excluded phrase": lambda: self.create_exclusion(" ".join(WORDS[:2])),
            "search, 1 name": lambda: self.create_name_search(1),
            "search, 64 names": lambda: self.create_name_search(64),
            "export a 1% filter": self.create_export,
            "screen 1,000 names and accounts": self.create_screening,
            f"batch of {6 * scale} searches": self.create_batch,
            f"put {WORDS_PER_TEXT * scale} words": self.create_put,
            f"get {WORDS_PER_TEXT * scale} words": self.create_get,
            "delete": self.create_delete,
            f"put {200 * scale} documents": self.create_bulk_put,
            f"delete {200 * scale} documents": self.create_bulk_delete,
            f"delete a case of {20 * scale}": self.create_case_delete,
            "request access": self.create_access_request,
            "approve access": self.create_approval,
            "watch an account": lambda: self.create_watch(str(10**11 + self._choose_index()), []),
            "watch a name": lambda: self.create_watch(
                "", [f"--name={(name := create_text(2))}"], names=[name]
            ),
            "watch a word of 0.3%": lambda: self.create_watch("", ["--term", WORDS[0]], terms=WORDS[:1]),
            "list the watches": lambda: Request(
                "analyst",
                "GET /v1/watches",
                None,
                methodcaller("list_watches"),
                ["watch", "list"],
                site=FOREIGN_SITE,
                console_buttons=["Watches"],
            ),
            "list 1,000 watch events": self.create_event_listing,
            "delete a watch": self.create_watch_deletion,
            "send feedback": self.create_feedback,
            "create a token": self.create_token_request,
            "revoke a token": self.create_revocation,
            "change the policy": self.create_policy_change,
            "list 10,000 records": lambda: Request(
                "loader",
                "GET /v1/documents?limit=10000",
                None,
                lambda client: client.list_documents(limit=10_000),
                [],
            ),
            "list all records": lambda: Request(
                "loader", "", None, methodcaller("iterate_documents"), ["list"], repetitions=1
            ),
            "load 30 PDF, DOCX and e-mails": self.create_file_load,
            "member's search": lambda: self.create_member_search(None),
            "member's search, 50% shared": lambda: self.create_member_search({"kind": {"lt": 50}}),
            "member's search, 1% shared": lambda: self.create_member_search({"kind": 7}),
            "member's search, new filter": lambda: self.create_member_search(self._create_share_filter()),
            "change a share filter": self.create_share_filter_change,
        }

    def create_search(self, query: str, flags: list[str], k: int = 10, **options: Any) -> Request:
        body = {"query": query, "k": k, **options}
        command = ["search", query, "-k", k, *flags]
        call_sdk, buttons = methodcaller("search", **body), None if "exact" in options else []
        return Request("analyst", "POST /v1/search", body, call_sdk, command, console_buttons=buttons)

    def create_page(self, page_number: int, *flags: str, k: int = 10, **options: Any) -> Request:
        query = create_text(5)
        cursor = None
        for start in range(0, (page_number - 1) * k, MAX_K):
            hit_count = min((page_number - 1) * k - start, MAX_K)
            cursor = self._analyst.search(
                query, hit_count, cursor=cursor, timeout_ms=60_000, **options
            ).next_cursor
        request = self.create_search(query, [*flags, f"--cursor={cursor}"], k, cursor=cursor, **options)
        # Nobody clicks through thousands of hits.
        return replace(
            request, console_buttons=["Show more"] * (page_number - 1) if page_number * k <= MAX_K else None
        )

    def create_exclusion(self, term: str) -> Request:
        return self.create_search(f"{term} {create_text(3)}", ["--exclude", term], exclude_terms=[term])

    def create_name_search(self, name_count: int) -> Request:
        """Each name is two adjacent words of a document, in reverse order."""
        documents = self._loader.read_documents([str(self._choose_index()) for _ in range(name_count)])
        names = [" ".join(document.text.split()[1::-1]) for document in documents]
        return self.create_search(names[0], [f"--name={name}" for name in names], 100, names=names)

    def create_export(self) -> Request:
        """Over HTTP, this is only the first page."""
        body = {"query": create_text(5), "k": MAX_K, "filter": {"kind": 7, "site": SITE}}
        command = ["search", body["query"], "--filter", "kind=7", "--only-site", SITE, "--all", "--csv"]
        call_sdk = methodcaller("search_pages", **body)
        buttons = ["Export all hits" if self._document_count > 100 * 100 else "Export shown hits"]
        return Request(
            "analyst", "POST /v1/search", body, call_sdk, command, console_buttons=buttons, repetitions=5
        )

    def create_screening(self) -> Request:
        """A tenth of the accounts is stored."""
        path, output = self._directory / "customers.csv", self._directory / "matches.csv"
        rows = (
            f"{create_text(2)},{10**11 + random.randrange(10 * self._document_count)}" for _ in range(1_000)
        )
        path.write_text("\n".join(["name,account", *rows]))
        command = ["screen", path, "--name", "name", "--identifier", "account", "--output", output]
        return Request("analyst", "", None, None, command)

    def create_file_load(self) -> Request:
        # Only this request needs the development dependencies.
        import docx
        from fpdf import FPDF

        (directory := self._directory / self._create_name()).mkdir()
        for index in range(10):
            pdf, word_document, message = FPDF(), docx.Document(), EmailMessage()
            pdf.set_font("helvetica")
            pdf.add_page()
            pdf.multi_cell(0, 5, create_text(500))
            pdf.output(str(directory / f"{directory.name}-{index}.pdf"))
            word_document.add_paragraph(create_text(500))
            word_document.save(str(directory / f"{directory.name}-{index}.docx"))
            message["From"], message["Subject"] = "aml@north.example", create_text(3)
            message.set_content(create_text(500))
            (directory / f"{directory.name}-{index}.eml").write_bytes(bytes(message))
        return Request("loader", "", None, None, ["load", directory])

    def create_batch(self) -> Request:
        queries = [create_text(5) for _ in range(min(6 * self._scale, 64))]
        return Request(
            "analyst",
            "POST /v1/search/batch",
            {"searches": [{"query": query} for query in queries]},
            lambda client: client.search_batch(queries),
            ["search-batch", "-"],
            "\n".join(queries),
        )

    def create_put(self) -> Request:
        name, text = self._create_name(), create_text(WORDS_PER_TEXT * self._scale)
        return Request(
            "loader",
            f"PUT /v1/documents/{name}",
            {"text": text},
            lambda client: client.put_document(name, text),
            ["load", "-"],
            encode_lines([{"id": name, "text": text}]),
        )

    def create_get(self) -> Request:
        (name,) = self._save_documents(1, WORDS_PER_TEXT * self._scale)
        route = f"GET /v1/documents/{name}"
        return Request("analyst", route, None, lambda client: client.get_document(name), ["get", name])

    def create_delete(self) -> Request:
        (name,) = self._save_documents(1)
        route = f"DELETE /v1/documents/{name}"
        return Request("loader", route, None, lambda client: client.delete_document(name), ["delete", name])

    def create_bulk_put(self) -> Request:
        """Every repetition overwrites the same documents, so the site keeps its size."""
        documents = [
            {"id": f"bulk-{index}", "text": create_text(WORDS_PER_TEXT)} for index in range(200 * self._scale)
        ]
        lines = encode_lines(documents)
        return Request(
            "loader",
            "POST /v1/documents",
            lines,
            lambda client: client.put_documents(documents),
            ["load", "-"],
            lines,
        )

    def create_bulk_delete(self) -> Request:
        names = self._save_documents(200 * self._scale)
        return Request(
            "loader",
            "POST /v1/deletions",
            {"ids": names},
            lambda client: client.delete_documents(names),
            ["delete", "--ids-file", "-"],
            "\n".join(names),
        )

    def create_case_delete(self) -> Request:
        case_id = self._create_name()
        self._save_documents(20 * self._scale, case_id=case_id)
        return Request(
            "loader",
            "POST /v1/deletions",
            {"case_ids": [case_id]},
            lambda client: client.delete_cases([case_id]),
            ["delete", "--case", case_id],
        )

    def create_access_request(self) -> Request:
        name = str(self._choose_index())
        return Request(
            "analyst",
            "POST /v1/access-requests",
            {"site": SITE, "id": name, "justification": "reason"},
            lambda client: client.request_access(SITE, name, "reason"),
            ["access", "request", SITE, name, "--justification", "reason"],
            site=FOREIGN_SITE,
        )

    def create_approval(self) -> Request:
        name = str(self._choose_index())
        request_id = self._requester.request_access(SITE, name, "reason").request_id
        revision = self._loader.get_document(name).revision
        return Request(
            "approver",
            f"POST /v1/access-inbox/{request_id}/approval",
            {"revision": revision, "full_text": True},
            lambda client: client.approve_access_request(request_id, revision, full_text=True),
            ["access", "approve", request_id, "--revision", revision, "--full-text"],
        )

    def create_watch(self, query: str, flags: list[str], **options: Any) -> Request:
        search = {"query": query, **options}
        command = ["watch", "create", query, *flags]
        return Request(
            "analyst",
            "POST /v1/watches",
            {"search": search},
            lambda client: client.create_watch(**search),
            command,
            site=FOREIGN_SITE,
            console_buttons=["Watch for new matches"],
        )

    def create_event_listing(self) -> Request:
        if not self._analyst.list_watch_events().events:
            self._analyst.create_watch(terms=["watched"])
            self._loader.put_documents({"id": self._create_name(), "text": "watched"} for _ in range(1_000))
        while len(self._analyst.list_watch_events().events) < 1_000:
            time.sleep(0.1)
        return Request(
            "analyst",
            "GET /v1/watch-events",
            None,
            methodcaller("list_watch_events"),
            ["watch", "events"],
            console_buttons=["Watches"],
        )

    def create_watch_deletion(self) -> Request:
        watch_id = self._analyst.create_watch(terms=WORDS[:1]).watch_id
        route, command = f"DELETE /v1/watches/{watch_id}", ["watch", "delete", watch_id]
        return Request(
            "analyst",
            route,
            None,
            methodcaller("delete_watch", watch_id),
            command,
            console_buttons=["Delete watch"],
        )

    def create_feedback(self) -> Request:
        query, name = create_text(5), str(self._choose_index())
        return Request(
            "analyst",
            "POST /v1/feedback",
            {"query": query, "id": name, "relevant": True},
            lambda client: client.send_feedback(query, name, True),
            ["feedback", query, name, "--relevant"],
            console_buttons=["Relevant"],
        )

    def create_token_request(self) -> Request:
        name = self._create_name()
        return Request(
            "admin",
            "POST /v1/tokens",
            {"name": name, "role": "analyst"},
            lambda client: client.create_token(name, "analyst"),
            ["token", "create", name, "--role", "analyst", "--json"],
        )

    def create_revocation(self) -> Request:
        name = self._admin.create_token(self._create_name(), "analyst").name
        route, command = f"DELETE /v1/tokens/{name}", ["token", "revoke", name]
        return Request("admin", route, None, lambda client: client.revoke_token(name), command)

    def create_policy_change(self) -> Request:
        name = self._create_name()
        return Request(
            "admin",
            "PATCH /v1/policy",
            {"released_fields": [name]},
            lambda client: client.change_policy(released_fields=[name]),
            ["policy", "release", name],
        )

    def create_member_search(self, share_filter: dict[str, Any] | None) -> Request:
        share_filters = {"*": share_filter} if share_filter else {}
        if self._admin.get_policy().share_filters != share_filters:
            self._admin.change_policy(share_filters=share_filters)
        return replace(self.create_search(create_text(5), []), site=FOREIGN_SITE)

    def create_share_filter_change(self) -> Request:
        share_filters = {"*": self._create_share_filter()}
        return Request(
            "admin",
            "PATCH /v1/policy",
            {"share_filters": share_filters},
            lambda client: client.change_policy(share_filters=share_filters),
            ["policy", "share", "--filter", f"kind<{share_filters['*']['kind']['lt']}"],
        )

    def _create_share_filter(self) -> dict[str, Any]:
        """Return a filter that no node has cached, and that every document passes."""
        return {"kind": {"lt": next(self._numbers)}}

    def _choose_index(self) -> int:
        return random.randrange(self._document_count)

    def _create_name(self) -> str:
        return f"item_{next(self._numbers)}"

    def _save_documents(self, count: int, word_count: int = WORDS_PER_TEXT, **metadata: str) -> list[str]:
        names = [self._create_name() for _ in range(count)]
        self._loader.put_documents(
            {"id": name, "text": create_text(word_count), "metadata": metadata} for name in names
        )
        return names


def time_https(state: ClusterState, request: Request) -> float:
    """The connection is established before the clock starts, as for the SDK."""
    site = state.get_site(request.site)
    context = ssl.create_default_context(cafile=state.ca_file)
    connection = http.client.HTTPSConnection(urlsplit(site.gateway_urls[0]).netloc, context=context)
    headers = {"Authorization": f"Bearer {site.tokens[request.role]}"}
    body = json.dumps(request.body) if isinstance(request.body, dict) else request.body
    connection.request("GET", "/livez")
    connection.getresponse().read()
    start_time = time.perf_counter()
    connection.request(*request.route.split(), body and body.encode(), headers)
    response = connection.getresponse()
    content = response.read()
    duration_s = time.perf_counter() - start_time
    connection.close()
    if response.status >= 300:
        raise RuntimeError(f"{request.route} answered status={response.status}: {content!r}")
    return duration_s


def time_sdk(state: ClusterState, request: Request) -> float:
    with open_client(state, request.role, request.site) as client:
        client.get_identity()
        start_time = time.perf_counter()
        if inspect.isgenerator(result := request.call_sdk and request.call_sdk(client)):
            list(result)
        return time.perf_counter() - start_time


async def time_async_sdk(state: ClusterState, request: Request) -> float:
    site = state.get_site(request.site)
    token = site.tokens[request.role]
    async with AsyncClient(site.gateway_urls, token, state.ca_file, read_retry_timeout_s=0) as client:
        await client.get_identity()
        start_time = time.perf_counter()
        result: Any = request.call_sdk and request.call_sdk(client)
        _ = [each async for each in result] if inspect.isasyncgen(result) else await result
        return time.perf_counter() - start_time


def time_command(directory: Path, request: Request) -> float:
    arguments = [*request.command, "--directory", directory, "--site", request.site]
    return time_call(lambda: run_command(*arguments, stdin=request.stdin))


def time_console(state: ClusterState, requests: Iterator[Request]) -> list[float]:
    if not shutil.which("chromium") or (first := next(requests, None)) is None:
        return []
    # It imports a development dependency.
    from benchmarks.console import open_console

    with open_console(state.get_site(first.site)) as time_action:
        return [
            time_action(each.body if isinstance(each.body, dict) else {}, each.console_buttons or ())
            for each in itertools.chain([first], requests)
        ]


def time_call(function: Callable[[], object]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def print_request_times(state: ClusterState, directory: Path, document_count: int, name_pattern: str) -> None:
    def print_row(name: str, *samples: list[float]) -> None:
        cells = (f"{statistics.median(each) * 1000:9.1f}" if each else " " * 9 for each in samples)
        print(f"{name:<34}{''.join(cells)}", flush=True)

    print(f"{'median ms':<34}{'HTTP':>9}{'SDK':>9}{'async':>9}{'CLI':>9}{'console':>9}")
    print_row(
        "--help", [], [], [], [time_call(lambda: run_command("--help")) for _ in range(CLI_REPETITIONS)]
    )
    for name, create_request in Requests(state, directory, document_count).list_factories().items():
        if not re.search(name_pattern, name):
            continue
        sample = create_request()

        def list_requests(is_offered: object, count: int = REPETITIONS) -> Iterator[Request]:
            return (create_request() for _ in range(min(count, sample.repetitions) if is_offered else 0))  # noqa: B023

        print_row(
            name,
            [time_https(state, each) for each in list_requests(sample.route)],
            [time_sdk(state, each) for each in list_requests(sample.call_sdk)],
            [asyncio.run(time_async_sdk(state, each)) for each in list_requests(sample.call_sdk)],
            [time_command(directory, each) for each in list_requests(sample.command, CLI_REPETITIONS)],
            time_console(state, list_requests(sample.console_buttons is not None, CONSOLE_REPETITIONS)),
        )
