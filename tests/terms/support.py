"""A real document store with its term index."""

import msgspec
import numpy as np

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import is_single_key
from tenbridge.storage.document_store import DocumentStore
from tenbridge.terms.conditions import encode_word_ranges, select_rows
from tenbridge.terms.shard_terms import ShardTerms
from tenbridge.terms.text import contains_phrases, find_identifiers, hash_term, list_required_keys


def has_keys(text, key_sets):
    """Return whether `text` is indexed under a word key of each set."""
    record = msgspec.msgpack.encode(Document("id", text))
    segments = (memoryview(native.build_segment(0, 1, (0,), (record,), get_folding_table(), False)),)
    mask = np.ones(1, np.uint8)
    return all(native.select_rows(segments, encode_word_ranges(keys), mask, 1) for keys in key_sets)


def matches_query(query, text):
    return has_keys(text, [find_identifiers(query).hashes])


def matches_term(term, text):
    terms = [hash_term(term)]
    return has_keys(text, list_required_keys(terms)) and (
        is_single_key(terms[0]) or contains_phrases(text, terms)
    )


class TermShard:
    def __init__(self, directory):
        self.directory = directory / "terms"
        self.store = DocumentStore(directory / "documents")
        self.reopen_terms()

    @property
    def rows(self):
        return self.store.rows

    def open_reader(self):
        return self.store.open_reader()

    def reopen_terms(self):
        self.terms = ShardTerms(self.directory, self)

    def put_documents(self, documents, notify=True):
        """Without `notify`, the rows appear as they do in a snapshot."""
        records = [msgspec.msgpack.encode(document) for document in documents]
        private_indexes = [index for index, document in enumerate(documents) if document.private]
        first_row = self.store.put_documents(
            [each.id.encode() for each in documents], records, private_indexes
        )
        if notify:
            self.terms.add_records(first_row, records)
        self.store.commit(self.store.applied_index + 1, 1)

    def put_text(self, text="", metadata=None, document_id="only"):
        self.put_documents([Document(document_id, text, msgspec.json.encode(metadata or {}))])

    def delete_documents(self, ids):
        self.store.delete_documents([document_id.encode() for document_id in ids])
        self.store.commit(self.store.applied_index + 1, 1)

    def run_jobs(self, purge=False):
        purged_rows = self.rows if purge else None
        while job := self.terms.plan_job(purged_rows):
            segment = job()
            self.terms.remove_files(self.terms.install_segment(segment), segment)

    def find_ids(self, *clauses):
        rows = self.rows
        for clause in clauses:
            if (rows := select_rows(self.terms.get_view(), rows, clause)) is None:
                return set()
        assert rows.live_count == len(rows.find_live_rows())
        return {rows.get_id(row).decode() for row in rows.find_live_rows()}

    def find_word(self, word):
        return self.find_ids(*map(encode_word_ranges, list_required_keys([hash_term(word)])))
