from tenbridge.protocol.chunk_ids import get_record_chunk_id
from tests.process.support import SEARCH_TIMEOUT_MS


def create_chunks(word, chunk_count):
    return [f"{word} part{index}" for index in range(chunk_count)]


def list_chunk_ids(record_id, chunk_count):
    return [get_record_chunk_id(record_id, index) for index in range(chunk_count)]


def read_chunks(client, record_id):
    documents = {each.id: each for each in client.read_documents(list_chunk_ids(record_id, 20))}
    return [documents[each] for each in list_chunk_ids(record_id, len(documents))]


def find_hit_ids(client, word, **options):
    response = client.search(word, 100, terms=[word], min_coverage=1, timeout_ms=SEARCH_TIMEOUT_MS, **options)
    return sorted(hit.id for hit in response.hits)


def create_legacy_lines(row_id, word, chunk_count=5, **fields):
    """Return a row whose chunks are separate documents."""
    return [
        {"id": f"{row_id}#{index + 1}" if index else row_id, "text": text, "is_chunk": index > 0, **fields}
        for index, text in enumerate(create_chunks(word, chunk_count))
    ]


def create_caseless_lines(row_id, word, own_case_id, chunk_count=5):
    """Return a legacy split row in its own case."""
    lines = create_legacy_lines(row_id, word, chunk_count, metadata={"case_id": own_case_id}, source="row")
    return [lines[0] | {"chunk_count": chunk_count}, *lines[1:]]
