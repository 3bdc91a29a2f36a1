"""Resolves the absent `private` flags of a put against the documents that it replaces."""

import msgspec
from msgspec.structs import replace

from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import decode_document
from tenbridge.storage.commands import PutCommand, PutKeepingFlagsCommand, PutRecordsCommand
from tenbridge.storage.document_store import DocumentStore


def resolve_private_flags(
    command: PutKeepingFlagsCommand, store: DocumentStore, default_private: bool = False
) -> PutCommand:
    """Return the command with explicit flags. A repeated id inherits from its previous occurrence.

    A record's further chunks count as repetitions of its id, so that it has one flag. With
    `default_private`, a new document inherits a true flag.
    """
    private_ids = store.find_private_ids(command.ids)
    if default_private:
        rows = zip(command.ids, store.find_live_rows(command.ids), strict=True)
        private_ids.update(document_id for document_id, row in rows if row is None)
    if not private_ids and not command.private_indexes:
        return command
    ids = command.ids
    if isinstance(command, PutRecordsCommand):
        ids = [get_record_id(each.decode()).encode() for each in ids]
    records = list(command.records)
    private_indexes, absent_indexes = set(command.private_indexes), set(command.absent_flag_indexes)
    for index, document_id in enumerate(ids):
        if index in private_indexes:
            private_ids.add(document_id)
        elif index not in absent_indexes:
            private_ids.discard(document_id)
        elif document_id in private_ids:
            # Reads and backups take the flag from the record.
            records[index] = msgspec.msgpack.encode(replace(decode_document(records[index]), private=True))
            private_indexes.add(index)
    return replace(command, records=records, private_indexes=sorted(private_indexes))
