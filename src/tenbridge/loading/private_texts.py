"""Recognises a stored private row by the start of its text, after its derived id has changed."""

from functools import cached_property
from itertools import islice

from tenbridge.client import Client
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.documents import IdSource, Item
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.stored_rows import MIN_FIRST_CHUNK_LENGTH


class PrivateTexts:
    """Covers the cases of `Inventory.list_derived_cases`. They are read at the first lookup."""

    def __init__(self, client: Client, inventory: Inventory) -> None:
        self._client = client
        self._inventory = inventory

    def find_row(self, item: Item) -> tuple[str, str] | None:
        """Return the id and case of such a row, unless the input so far has it under that id.

        Two rows that both have ids of their own are different rows.
        """
        if not self._row_count:
            return None
        has_own_id = item.id_source is IdSource.COLUMN
        return self._inventory.find_private_text(_get_prefix(item.row_text), numbered_only=has_own_id)

    @cached_property
    def _row_count(self) -> int:
        row_count, case_ids = 0, self._inventory.list_derived_cases()
        while batch := list(islice(case_ids, MAX_LOOKUP_IDS)):
            documents = self._client.list_case_documents(batch, private_only=True, ignore_padding=True)
            cases_by_id = {each.id: each.case_id for each in documents if not each.is_chunk}
            remaining_ids = iter(cases_by_id)
            while ids := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
                for each in self._client.read_documents(ids):
                    self._inventory.add_private_text(_get_prefix(each.text), each.id, cases_by_id[each.id])
            row_count += len(cases_by_id)
        return row_count


def _get_prefix(text: str) -> str:
    return text.strip()[:MIN_FIRST_CHUNK_LENGTH]
