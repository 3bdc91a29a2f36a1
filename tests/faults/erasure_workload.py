"""Erasures of a canary text, with a scan of the site's node files before the delete and after the receipt."""

import itertools
import time

from tests.faults.audit import poll_until
from tests.faults.corpus import CANARY_GROUP, format_document_id
from tests.faults.history import Record

ERASURE_INTERVAL_S = 10


class ErasureWorkload:
    """Only two sites erase, because the rebuilt segments and truncated logs would hide faults of old ones."""

    def __init__(self, client, generator, documents, injector):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._injector = injector
        self.sites = client.cluster.sites[1:3]
        self._numbers = itertools.count()

    def list_steps(self):
        return [(ERASURE_INTERVAL_S, self.erase_canary, (site,)) for site in self.sites]

    async def erase_canary(self, site):
        corpus, write = self._documents.corpus, self._documents.write_until_acknowledged
        document_id = format_document_id(site.name, CANARY_GROUP, next(self._numbers))
        canary = "".join(corpus.create_words(3))
        if await write(site, "put", {document_id: corpus.create_text(site.name, extra_words=[canary])}) > 1:
            # An unanswered attempt could deliver the text again after the erasure.
            return
        paths_before = await self._injector.find_text(site, canary)
        text = self._generator.choice([None, corpus.create_text(site.name)])
        await write(site, "put" if text else "delete", {document_id: text})
        record = Record(
            "erasure", time.monotonic(), site=site.name, request={"id": document_id, "canary": canary}
        )
        record.response = {"paths_before": paths_before}
        try:
            record.response["receipt"] = await poll_until(self._request_receipt, site, {})
            record.response["paths_after"] = await self._injector.find_text(site, canary)
        finally:
            record.end = time.monotonic()
            self._client.recorder.append(record)

    async def _request_receipt(self, site, request):
        """Return the receipt or None. A 202 adds its `erasure_id` to `request`, for the next call."""
        record = await self._client.request_erasure(site, dict(request))
        if record.status == 202:
            request["erasure_id"] = record.response["erasure_id"]
        return record.response.get("receipt")
