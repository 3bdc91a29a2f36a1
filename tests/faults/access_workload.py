"""Access requests, with decisions, changes of their documents, and concurrent reads."""

import asyncio
import itertools
from collections import Counter

from tests.faults.audit import AUDIT_CONCURRENCY, poll_until
from tests.faults.corpus import ACCESS_GROUP, Corpus, create_query, format_document_id, is_private
from tests.faults.history import NO_RESPONSE, SEARCH_AFTER_PUT

CLIENT_COUNT = 3
# Beyond 512 requests of one member in a shard, the oldest one is removed.
MAX_REQUESTS_PER_MEMBER = 500
ACTION_WEIGHTS = {"approval": 8, "denial": 3, "overwrite": 2, "edit": 2, "private_put": 1, "delete": 2}
RECENT_REQUEST_COUNT = 5


class AccessWorkload:
    """Each request has its own document, and one client that changes both, one operation at a time."""

    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._corpus = Corpus(generator)
        self._sites = client.cluster.sites
        self._numbers = itertools.count()
        self._request_counts = Counter()
        self._requests = []
        self._last_texts = {}

    def list_steps(self):
        readers = [(0.2, self.read_request, ()), (2, self.list_requests, ())]
        return [(1.5, self.run_request, ())] * CLIENT_COUNT + readers

    async def run_request(self):
        owner, requester = self._generator.sample(self._sites, 2)
        self._request_counts[owner.name, requester.name] += 1
        if self._request_counts[owner.name, requester.name] > MAX_REQUESTS_PER_MEMBER:
            return
        document_id = format_document_id(owner.name, ACCESS_GROUP, next(self._numbers))
        query = create_query(await self._change_document(owner, document_id, "overwrite"), requester.name)
        await self._client.search(requester, {"query": query, "k": 10, "purpose": SEARCH_AFTER_PUT})
        if self._generator.random() < 0.1:
            await self._change_document(owner, document_id, self._generator.choice(["private_put", "delete"]))
        request = {"key": document_id, "site": owner.name, "id": document_id, "justification": "same account"}
        created = await self._send_until_answered("access_request", requester, request)
        if created.status == 200:
            request_id = created.response["request_id"]
            self._requests.append((requester, request_id))
            await self._run_actions(owner, requester, document_id, request_id)
            if self._generator.random() < 0.3:
                await self._client.call_access_route("access_request", requester, request)

    async def read_request(self):
        """One read in five comes from any site's analyst, who gets 404 unless it is the requester."""
        if self._requests:
            requests = self._generator.choice([self._requests, self._requests[-RECENT_REQUEST_COUNT:]])
            requester, request_id = self._generator.choice(requests)
            site = requester if self._generator.random() < 0.8 else self._generator.choice(self._sites)
            await self._client.call_access_route("access_read", site, {"request_id": request_id})

    async def list_requests(self):
        await self._client.call_access_route("access_list", self._generator.choice(self._sites), {})

    async def read_all_requests(self):
        requests = iter(self._requests)

        async def read_requests():
            for requester, request_id in requests:
                await self._send_until_answered("access_read", requester, {"request_id": request_id})

        await asyncio.gather(*(read_requests() for _ in range(AUDIT_CONCURRENCY)))

    async def _run_actions(self, owner, requester, document_id, request_id):
        review = await self._send_until_answered("access_review", owner, {"request_id": request_id})
        action_count = self._generator.randint(1, 4)
        for action in self._generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values(), k=action_count):
            decision = {"key": f"decision-{next(self._numbers)}", "request_id": request_id, "note": action}
            if action == "denial":
                await self._send_until_answered("access_denial", owner, decision)
            elif action != "approval":
                await self._change_document(owner, document_id, action)
            elif document := review.response.get("document"):
                await self._send_until_answered("access_approval", owner, decision | self._release(document))
            await self._client.call_access_route("access_read", requester, {"request_id": request_id})
            # Without another review, an approval that follows an overwrite names the old revision.
            if self._generator.random() < 0.3:
                review = await self._send_until_answered("access_review", owner, {"request_id": request_id})

    def _release(self, document):
        text = document["text"]
        return self._generator.choice([{"full_text": True}, {"excerpt": text[:20]}]) | {
            "reviewed_text": text,
            "revision": document["revision"],
            "metadata_fields": self._generator.sample(["kind", "tags"], self._generator.randint(0, 2)),
        }

    async def _change_document(self, site, document_id, action):
        """Return the new text. A site that has no private documents yet overwrites instead.

        An edit keeps the first four words, which contain any excerpt of the last text.
        """
        text = None
        has_private_flag = action == "private_put" and self._documents.may_put_private(site)
        while action != "delete" and not (text and is_private(document_id, text) == has_private_flag):
            text = self._corpus.create_text(site.name)
            if action == "edit":
                text = " ".join(self._last_texts[document_id].split(" ")[:4] + text.split(" ")[4:])
            self._last_texts[document_id] = text
        await self._documents.write_until_acknowledged(site, "put" if text else "delete", {document_id: text})
        return text

    async def _send_until_answered(self, kind, site, request):
        async def get_answer():
            record = await self._client.call_access_route(kind, site, request)
            return record.status not in (NO_RESPONSE, 403, 429) and record.status < 500 and record

        return await poll_until(get_answer)
