"""What the stored clusters hold. The stored archives fix these values, so they never change."""

PUBLIC_KEY_FILE = "signing-public-key.pem"
BACKUP_FILE = "site-00.backup"

SETTINGS = {"encoder_buckets": 256}
TOPOLOGY = {"sites": 2, "shards": 2}
OWNER, REQUESTER = "site-00", "site-01"
ACTIVE_VERSION = 2

# Enough for files of both indexes. Few distinct texts keep the archive small.
DOCUMENT_COUNT = 2_400
TEXTS = [f"{subject} {action}" for subject in ("wire", "card", "loan") for action in ("reversed", "disputed")]
PAIR_COUNT = 12
PRIVATE_TEXT = "internal note on account 4417123456789113"
EXCERPT = "released excerpt"
# Saved with this idempotency key, and deleted afterwards.
REPLAYED_ID, IDEMPOTENCY_KEY = "replayed", "stored-key"


def create_documents():
    return [
        {"id": f"file/{index}", "text": TEXTS[index % len(TEXTS)], "metadata": {"amount": index, "note": "n"}}
        for index in range(DOCUMENT_COUNT)
    ]


# `restored-3.tar.xz` holds one site. `DOCUMENTS_FILE` lists each id's state as the writing release read it.
RESTORED_TOPOLOGY = {"sites": 1, "shards": 2, "replicas": 1, "nodes_per_site": 1}
DOCUMENTS_FILE = "documents.json"
# The data directories just after the restore, which is only in the logs. `data` has them after the reopening.
CLOSED_DATA_DIRECTORY = "closed-data"

# `resized-4.tar.xz` holds two sites. `OWNER` has grown from three nodes to four. `WATCHES_FILE` lists each
# site's watches and events as the writing release read them.
RESIZED_NODE_COUNT = 4
WATCHES_FILE = "watches.json"
WATCHED_TERM = "zeppelin"
FEEDBACK_QUERY = "airship lease"
# The first two are saved before the watches, the third before the backup, and the last is only in the logs.
RECORDS = {
    "old-match": {"chunks": [f"{WATCHED_TERM} lease", "second part", "third part"]},
    "private-record": {"chunks": ["internal", f"{WATCHED_TERM} note"], "private": True},
    "new-match": {"chunks": ["first part", f"{WATCHED_TERM} sale"]},
    "logged-match": {"chunks": ["first part", "second part", f"{WATCHED_TERM} loan"]},
}
DELETED_RECORD_ID = "deleted-record"
