"""The access requests for one shard's documents, as part of its state machine.

A change is written in the document store's batch, so a delete and the end of its requests are one entry.
"""

import hashlib
import heapq
import operator
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from itertools import repeat

import msgspec
from msgspec.structs import replace

from tenbridge.errors import ConflictError, InvalidRequestError, LimitExceededError, NotFoundError
from tenbridge.protocol.access_api import (
    REDACTION_MARKER,
    AccessRequest,
    AccessRequestState,
    Approval,
    EndReason,
    PageQuery,
    ReleasedContent,
)
from tenbridge.protocol.access_requests import Decision, create_unknown_request_error
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.storage.commands import AddAccessRequestCommand, DecideAccessRequestCommand, PutCommand
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.released_content import contains_excerpt, is_content_unchanged, select_content
from tenbridge.storage.removals import record_removal

# Per member and shard. Beyond `MAX_STORED_REQUESTS`, the oldest declined or ended request is removed.
# Approved requests count toward neither limit: only the owner's approvers can add to them.
MAX_PENDING_REQUESTS = 128
MAX_STORED_REQUESTS = 512

_HEADER = b"Ah"  # request id -> _Header
_REMARKS = b"Ar"  # request id -> justification, note
_CONTENT = b"Ac"  # request id -> ReleasedContent as JSON, which keeps numbers of any size

_encode = msgspec.msgpack.Encoder().encode


class _Header(msgspec.Struct, frozen=True, array_like=True):
    """The part of a request that stays in memory. `request` holds no remarks and no content."""

    request: AccessRequest
    cursor: str
    decision_digest: bytes = b""
    record_digest: bytes = b""
    approver: str | None = None
    keeps_numbers: bool = False


def _check_state(header: _Header, decision: Decision) -> None:
    """Raise ConflictError unless the request is in the state that the approver decided on."""
    request, denial = header.request, decision.denial
    expected_state = "pending"
    if denial is not None:
        is_own_approval = request.state == "approved" and header.approver in (None, decision.approver)
        expected_state = denial.if_state or ("approved" if is_own_approval else "pending")
    if request.state != expected_state:
        detail = f"request_id={request.request_id!r} has state={request.state!r}, expected {expected_state!r}"
        if denial is not None and request.state == "approved":
            detail += "; to withdraw that approval, decline with if_state='approved'"
        raise ConflictError(detail, state=request.state)


class AccessRequestStore:
    """`match_share_filter` says for each document whether it passes the filter for a member."""

    def __init__(
        self,
        store: DocumentStore,
        match_share_filter: Callable[[str, Iterable[Document]], Iterable[bool]] = lambda *_: repeat(True),
    ) -> None:
        self._store = store
        self._match_share_filter = match_share_filter
        self._headers: dict[str, _Header] = {}
        self._ids_by_member: defaultdict[str, set[str]] = defaultdict(set)
        # The requests that have not ended, by encoded document id.
        self._open_ids: dict[bytes, set[str]] = {}
        for value in store.scan_entries(_HEADER):
            self._index_header(msgspec.msgpack.decode(value, type=_Header))

    def apply_command(self, command: AddAccessRequestCommand | DecideAccessRequestCommand) -> object:
        """Return None, or the error of a refused command, which has changed nothing."""
        try:
            if isinstance(command, AddAccessRequestCommand):
                self._add_request(command.request, command.keeps_approvals)
            else:
                self._decide_request(command.decision)
        except (ConflictError, InvalidRequestError, NotFoundError) as error:
            return error
        return None

    def _add_request(self, request: AccessRequest, keeps_approvals: bool) -> None:
        if request.request_id in self._headers:
            return
        # The limit comes first, so that a refusal for it says nothing about the document.
        stored = [self._headers[request_id] for request_id in self._ids_by_member[request.requester_site]]
        if keeps_approvals:
            stored = [header for header in stored if header.request.state != "approved"]
        finished = [header for header in stored if header.request.state != "pending"]
        if len(stored) - len(finished) >= MAX_PENDING_REQUESTS:
            raise LimitExceededError(
                f"site={request.requester_site!r} has reached the limit of {MAX_PENDING_REQUESTS} pending "
                f"requests per shard at site={request.site!r}"
            )
        if self._list_withheld_requests([request]):
            raise NotFoundError(f"id={request.document_id!r} names no document that this site shares")
        excess_count = len(stored) + 1 - MAX_STORED_REQUESTS
        for header in heapq.nsmallest(excess_count, finished, key=lambda header: header.cursor):
            self._remove_request(header.request)
        self._write_header(_Header(replace(request, justification=None), request.cursor))
        self._store.write_entry(
            _REMARKS + request.request_id.encode(), _encode((request.justification, None))
        )

    def _decide_request(self, decision: Decision) -> None:
        """Repeating a decision changes nothing. A denial also withdraws an approval."""
        header = self._get_header(decision.request_id)
        request, approval, key = header.request, decision.approval, decision.request_id.encode()
        choice = approval or decision.denial
        decision_digest = hashlib.sha256(_encode(choice)).digest()
        is_same_approver = header.approver in (None, decision.approver)
        if choice is None or (is_same_approver and decision_digest == header.decision_digest):
            return
        _check_state(header, decision)
        content, record_digest = None, b""
        if approval is not None:
            record = self._read_reviewed_record(request, approval)
            document = decode_document(record)
            if decision.approver is not None and not contains_excerpt(
                document.text, approval.excerpt or "", keeps_numbers=decision.keeps_numbers
            ):
                raise InvalidRequestError(
                    f"excerpt is not text of the document's revision={approval.revision}; copy a passage "
                    f"that starts and ends outside numbers, and write {REDACTION_MARKER} for each omission"
                )
            content = msgspec.json.encode(select_content(document, approval))
            record_digest = hashlib.sha256(record).digest()
        if request.state == "approved":
            record_removal(self._store, "withdrawn", [key])
        request = replace(
            request,
            state="approved" if approval else "declined",
            decided_at=decision.decided_at,
            withdrawn=request.state == "approved",
        )
        self._write_header(
            _Header(
                request,
                header.cursor,
                decision_digest,
                record_digest,
                decision.approver,
                decision.keeps_numbers,
            )
        )
        justification = self._add_remarks(request).justification
        self._store.write_entry(_REMARKS + key, _encode((justification, choice.note)))
        self._store.write_entry(_CONTENT + key, content)

    def end_requests(self, ids: Iterable[bytes], reason: EndReason) -> None:
        for document_id in self._open_ids.keys() & ids:
            for request_id in list(self._open_ids[document_id]):
                self._end_request(request_id, reason)

    def list_erasable_requests(self) -> list[str]:
        """Return the ended requests that still name a deleted, private or filtered document.

        All count, so that a requester cannot tell one from the other.
        """
        requests = (header.request for header in self._headers.values())
        return self._list_withheld_requests(
            each for each in requests if each.state == "ended" and each.document_id
        )

    def end_filtered_requests(self, new_records: Mapping[bytes, bytes] | None = None) -> None:
        """End the requests whose document fails the requester's share filter, as if it had become private.

        With `new_records`, by id, only those documents are checked, and with that content.
        """
        ids = self._open_ids if new_records is None else self._open_ids.keys() & new_records.keys()
        requests = [
            self._headers[each].request for document_id in ids for each in self._open_ids[document_id]
        ]
        for request_id in self._list_withheld_requests(requests, new_records):
            self._end_request(request_id, "document_private")

    def _list_withheld_requests(
        self, requests: Iterable[AccessRequest], new_records: Mapping[bytes, bytes] | None = None
    ) -> list[str]:
        """Return the ids of the requests whose document the requester's site may not find."""
        store, withheld_ids = self._store, []
        rows_by_member: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for request in requests:
            if (row := store.find_row(request.document_id)) is not None and store.shared_rows.is_live(row):
                rows_by_member[request.requester_site][request.request_id] = row
            else:
                withheld_ids.append(request.request_id)

        def read_document(row: int) -> Document:
            if new_records is None:
                return store.open_reader().read_documents([row])[0]
            return decode_document(new_records[store.rows.get_id(row)])

        for site, rows in rows_by_member.items():
            flags = self._match_share_filter(site, map(read_document, rows.values()))
            withheld_ids += [each for each, is_shared in zip(rows, flags, strict=False) if not is_shared]
        return withheld_ids

    def erase_document_ids(self) -> None:
        for header in map(self._get_header, self.list_erasable_requests()):
            self._write_header(replace(header, request=replace(header.request, document_id="")))
            self._store.record_removal()

    def handle_puts(self, command: PutCommand, *, compares_records: bool) -> None:
        """End the approvals whose content is no longer in the document. Call it before the batch commits.

        With `compares_records`, as for the puts of release 0.1, any change of the document ends them.
        """
        if self._open_ids.keys().isdisjoint(command.ids):
            return
        self.end_requests((command.ids[index] for index in command.private_indexes), "document_private")
        is_unchanged = self._is_record_unchanged if compares_records else self._is_content_unchanged
        for document_id, record in zip(command.ids, command.records, strict=True):
            for request_id in list(self._open_ids.get(document_id, ())):
                header = self._headers[request_id]
                if header.request.state == "approved" and not is_unchanged(header, record):
                    self._end_request(request_id, "content_changed")

    def find_document(self, document_id: str) -> tuple[Document, int] | None:
        """Return a document that other sites may ask for, and its revision."""
        if (row := self._store.find_row(document_id)) is None or not self._store.shared_rows.is_live(row):
            return None
        return self._store.open_reader().read_documents([row])[0], self._store.get_revision(row)

    def read_request(self, request_id: str) -> AccessRequest:
        request = self._add_remarks(self._get_header(request_id).request)
        if (content := self._store.read_entry(_CONTENT + request_id.encode())) is None:
            return request
        return replace(request, content=msgspec.json.decode(content, type=ReleasedContent))

    def list_requests(self, requester: tuple[str, str] | None, page: PageQuery) -> list[AccessRequest]:
        """Return one request more than `page.limit`, which tells that another page exists."""
        site = page.site if requester is None else requester[0]
        request_ids = self._headers if site is None else self._ids_by_member.get(site, ())
        select, is_later = (
            (heapq.nlargest, operator.lt) if page.order == "newest" else (heapq.nsmallest, operator.gt)
        )
        matches = (
            header
            for header in map(self._headers.__getitem__, request_ids)
            if page.state in (None, header.request.state)
            and (page.cursor is None or is_later(header.cursor, page.cursor))
            and (requester is None or header.request.requester == requester[1])
        )
        selected = select(page.limit + 1, matches, key=lambda header: header.cursor)
        return [self._add_remarks(header.request) for header in selected]

    def count_requests(self, state: AccessRequestState | None) -> dict[str, int]:
        """Return the number of each member's requests in `state`, or in any."""
        requests = (header.request for header in self._headers.values())
        return dict(Counter(each.requester_site for each in requests if state in (None, each.state)))

    def list_approved_ids(self) -> list[str]:
        return [key for key, header in self._headers.items() if header.request.state == "approved"]

    def list_requesters(self, site: str) -> set[str]:
        return {
            self._headers[request_id].request.requester for request_id in self._ids_by_member.get(site, ())
        }

    def _read_reviewed_record(self, request: AccessRequest, approval: Approval) -> bytes:
        _, revision = self.find_document(request.document_id) or (None, 0)
        if revision != approval.revision:
            raise ConflictError(
                f"revision={approval.revision} is not the document's current revision={revision}; "
                "review it again"
            )
        row = self._store.find_row(request.document_id)
        assert row is not None
        return self._store.open_reader().read_records([row])[0]

    def _is_record_unchanged(self, header: _Header, record: bytes) -> bool:
        return header.record_digest == hashlib.sha256(record).digest()

    def _is_content_unchanged(self, header: _Header, record: bytes) -> bool:
        content = self.read_request(header.request.request_id).content
        found = self.find_document(header.request.document_id)
        if content is None or found is None:
            return False
        return is_content_unchanged(
            content, found[0], decode_document(record), keeps_numbers=header.keeps_numbers
        )

    def _get_header(self, request_id: str) -> _Header:
        if request_id not in self._headers:
            raise create_unknown_request_error(request_id)
        return self._headers[request_id]

    def _add_remarks(self, request: AccessRequest) -> AccessRequest:
        if (remarks := self._store.read_entry(_REMARKS + request.request_id.encode())) is None:
            return request
        justification, note = msgspec.msgpack.decode(remarks)
        return replace(request, justification=justification, note=note)

    def _end_request(self, request_id: str, reason: EndReason | None) -> None:
        header = self._headers[request_id]
        self._write_header(_Header(replace(header.request, state="ended", end_reason=reason), header.cursor))
        for prefix in (_REMARKS, _CONTENT):
            self._store.write_entry(prefix + request_id.encode(), None)
        self._store.record_removal()

    def _remove_request(self, request: AccessRequest) -> None:
        self._end_request(request.request_id, None)
        self._store.write_entry(_HEADER + request.request_id.encode(), None)
        del self._headers[request.request_id]
        self._ids_by_member[request.requester_site].remove(request.request_id)

    def _write_header(self, header: _Header) -> None:
        self._store.write_entry(_HEADER + header.request.request_id.encode(), _encode(header))
        self._index_header(header)

    def _index_header(self, header: _Header) -> None:
        request, document_id = header.request, header.request.document_id.encode()
        self._headers[request.request_id] = header
        self._ids_by_member[request.requester_site].add(request.request_id)
        if request.state != "ended":
            self._open_ids.setdefault(document_id, set()).add(request.request_id)
        elif (open_ids := self._open_ids.get(document_id)) is not None:
            open_ids.discard(request.request_id)
            if not open_ids:
                del self._open_ids[document_id]
