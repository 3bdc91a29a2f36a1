"""Replacements and deletions of cases, and searches with `group_by`."""

from tests.faults.corpus import CASE_GROUP, format_case_id, format_document_id

CASE_COUNT = 40
# The other cases rarely change, so that most of their chunks are certainly searchable.
HOT_CASE_COUNT = 4
CHUNK_COUNT = 6
SEARCHER_COUNT = 2


class CaseWorkload:
    """All sites use the same case ids. An id keeps its case, so a case deletion deletes known ids."""

    def __init__(self, client, generator, documents):
        self._client = client
        self._generator = generator
        self._documents = documents
        self._sites = client.cluster.sites
        self._last_texts = {}

    async def load_site(self, site):
        texts = {}
        for case_index in range(CASE_COUNT):
            texts |= self._create_chunks(site, case_index, CHUNK_COUNT)
        await self._documents.write_until_acknowledged(site, "bulk_put", texts)

    def list_steps(self):
        searches = [(0.4, self.search_random_case, ())] * SEARCHER_COUNT
        return searches + [(1.5, self.change_case, (site,)) for site in self._sites]

    async def change_case(self, site):
        """Save zero or more chunks of a case, and delete the case except for them."""
        case_index = self._generator.randrange(self._generator.choice([HOT_CASE_COUNT, CASE_COUNT]))
        previous_text = self._last_texts[site.name, case_index]
        texts = self._create_chunks(site, case_index, self._generator.choice([0, 1, 3, CHUNK_COUNT - 1]))
        if texts:
            await self._documents.write_until_acknowledged(site, "bulk_put", texts)
        ids = list_chunk_ids(site, case_index)
        body = {"case_ids": [str(format_case_id(case_index))]} | (
            {"except_ids": list(texts)} if texts else {}
        )
        deletions = {name: None for name in ids if name not in texts}
        await self._documents.write_until_acknowledged(site, "case_delete", deletions, body=body)
        await self._search_text(previous_text, {"purpose": "search after case deletion"})
        await self._client.get_document(site, self._generator.choice(ids))

    async def search_random_case(self):
        text = self._generator.choice(list(self._last_texts.values()))
        terms = {"terms": text.split()[:1]} if self._generator.random() < 0.2 else {}
        await self._search_text(text, {"group_by": "case_id"} | terms)

    async def _search_text(self, text, fields):
        site = self._generator.choice(self._sites)
        await self._client.search(site, self._documents.create_request(site, text) | fields)

    def _create_chunks(self, site, case_index, count):
        texts = {}
        for document_id in self._generator.sample(list_chunk_ids(site, case_index), count):
            texts[document_id] = self._documents.corpus.create_case_text(site.name, case_index)
            self._last_texts[site.name, case_index] = texts[document_id]
        return texts


def list_chunk_ids(site, case_index):
    return [
        format_document_id(site.name, CASE_GROUP, f"{case_index}-{index}") for index in range(CHUNK_COUNT)
    ]
