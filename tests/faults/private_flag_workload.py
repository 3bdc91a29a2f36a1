"""Puts whose `private` is absent or null. They keep a live document's flag, and share a new document."""

from tests.faults.corpus import INHERITED_FLAG_WORD, INHERITING_GROUP, format_document_id, is_private

DOCUMENT_COUNT = 8
ACTION_WEIGHTS = {"inherit": 5, "private": 3, "shared": 1, "delete": 1}


class PrivateFlagWorkload:
    """Each id has one writer, which therefore knows the resulting flag and picks a text that encodes it."""

    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._flags = {}

    def list_steps(self):
        return [(0.5, self.change_document, (site,)) for site in self._client.cluster.sites[::2]]

    async def change_document(self, site):
        document_id = format_document_id(
            site.name, INHERITING_GROUP, self._generator.randrange(DOCUMENT_COUNT)
        )
        (action,) = self._generator.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values())
        if action != "inherit":
            self._flags[document_id] = action == "private"
        if action == "delete":
            await self._documents.write_until_acknowledged(site, "delete", {document_id: None})
            return
        text, extra_words = None, [INHERITED_FLAG_WORD] if action == "inherit" else []
        while not text or is_private(document_id, text) != self._flags.get(document_id, False):
            text = self._documents.corpus.create_text(site.name, extra_words=extra_words)
        kind = self._generator.choice(["put", "bulk_put"])
        await self._documents.write_until_acknowledged(site, kind, {document_id: text})
        member = self._generator.choice([other for other in self._client.cluster.sites if other != site])
        request = self._documents.create_request(member, text)
        await self._client.search(member, request | {"purpose": "search after flag change"})
        await self._client.get_document(site, document_id)
