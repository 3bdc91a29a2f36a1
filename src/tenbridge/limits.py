"""Limits of the public interface. All are inclusive; sizes are UTF-8 bytes."""

MAX_K = 1_000
MAX_TIMEOUT_MS = 300_000
MAX_QUERY_BYTES = 16 * 1024
MAX_ID_BYTES = 512
MAX_TEXT_BYTES = 256 * 1024
MAX_METADATA_BYTES = 16 * 1024
MAX_RECORD_CHUNKS = 4_096
# Each chunk is stored with its id and the record's metadata, so those count once per chunk.
MAX_RECORD_BYTES = 8 * 1024 * 1024
MAX_TERM_WORDS = 128
# A search's names and identifiers each.
MAX_SUBJECTS = 64
# The hashes of its names' spellings, which every site receives. A Latin letter takes about 650 bytes.
MAX_NAME_TABLE_BYTES = 1024 * 1024
# It has 8 per listed hit and 18 to 38 more per case, twice if the query has an identifier.
MAX_CURSOR_BYTES = 7 * 1024 * 1024
MAX_FILTER_FIELDS = 32
MAX_FILTER_VALUES = 1_000
MAX_BATCH_SEARCHES = 64
MAX_BATCH_K = 2_000
MAX_BATCH_BODY_BYTES = 8 * 1024 * 1024
MAX_JSON_VALUES = 150_000
MAX_RESPONSE_DOCUMENT_BYTES = 16 * 1024 * 1024
MAX_CASE_IDS = 10_000
MAX_LOOKUP_IDS = 2_000
# Enough for that many ids of which each byte has an escape.
MAX_LOOKUP_BODY_BYTES = 8 * 1024 * 1024
MAX_CANCELLED_ITEMS = 10_000
MAX_BODY_BYTES = 64 * 1024 * 1024

# One log entry is applied in one event-loop turn, so these bound how long a bulk load delays a search.
MAX_ENTRY_ITEMS = 256
MAX_ENTRY_DOCUMENTS = 1_024
MAX_ENTRY_BYTES = 1024 * 1024

# As in browsers, for which a webhook or an issuer may add a long Content-Security-Policy.
MAX_RESPONSE_HEADER_BYTES = 256 * 1024
MAX_FRAME_BYTES = 64 * 1024 * 1024
TRANSFER_CHUNK_BYTES = 256 * 1024
# A build never takes the last of the disk from the log and the document store.
RESERVED_DISK_BYTES = 256 * 1024 * 1024
MAX_LEXICAL_WEIGHT = 32
# The promised time from a write to a watch's event.
MAX_EVENT_DELAY_S = 60
