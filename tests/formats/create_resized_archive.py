"""Archives a resized site with records, watches, events and feedback.

It needs release 0.2.0: `python -m tests.formats.create_resized_archive FILE`.
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.formats import content
from tests.formats.create_archive import write_archive
from tests.formats.support import read_watch_state
from tests.placement.support import resize_site
from tests.support import LocalCluster


def put_records(cluster, *ids):
    for record_id in ids:
        cluster.create_client(content.OWNER, "loader").put_document(record_id, **content.RECORDS[record_id])


def wait_for_events(analysts, expected_count):
    for analyst in analysts:
        LocalCluster.wait_until(lambda each=analyst: len(each.list_watch_events().events) == expected_count)


def write_state(cluster):
    loader, admin = (cluster.create_client(content.OWNER, role) for role in ("loader", "admin"))
    analysts = [cluster.create_client(site) for site in cluster.site_names]
    put_records(cluster, "old-match", "private-record")
    loader.put_document(content.DELETED_RECORD_ID, chunks=["first part", "second part"])
    loader.delete_document(content.DELETED_RECORD_ID)
    for analyst in analysts:
        analyst.delete_watch(analyst.create_watch(terms=["ended"]).watch_id)
        analyst.create_watch(terms=[content.WATCHED_TERM])
    put_records(cluster, "new-match")
    wait_for_events(analysts, 1)
    analysts[0].send_feedback(content.FEEDBACK_QUERY, "old-match", True)
    resize_site(cluster, content.RESIZED_NODE_COUNT)
    admin.erase_deleted_documents()
    admin.create_backup(cluster.directory / content.BACKUP_FILE)
    put_records(cluster, "logged-match")
    wait_for_events(analysts, 2)
    state = {site: read_watch_state(cluster, site) for site in cluster.site_names}
    (cluster.directory / content.WATCHES_FILE).write_text(json.dumps(state))


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as temporary_name:
        with LocalCluster(Path(temporary_name), content.SETTINGS, **content.TOPOLOGY) as cluster:
            write_state(cluster)
            cluster.terminate(*cluster.list_names("gateway"))
        write_archive(archive_path, cluster, content.WATCHES_FILE)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
