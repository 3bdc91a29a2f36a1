"""A backup holds every write that was acknowledged before its printed time, including the deletes."""

from collections import Counter, defaultdict

from tests.faults.corpus import get_owner


def check_backups(analysis):
    history, figures = analysis.history, Counter()
    backups = {record.request["path"]: record for record in history.select("backup_create")}
    for backup in backups.values():
        figures["backups" if backup.status == 200 else "failed_backups"] += 1
        if backup.response["file_exists"] != (backup.status == 200):
            yield f"file_exists={backup.response['file_exists']} contradicts a backup's exit code", [backup]
    documents = defaultdict(dict)
    for record in history.select_successes("restored_documents"):
        documents[record.request["path"]] |= {each["id"]: each for each in record.response["documents"]}
    for restore in history.select("backup_restore"):
        path = restore.request["path"]
        if restore.status != 200:
            yield f"a restore has failed: {restore.response['error']}", [backups[path], restore]
            continue
        figures.update(restores=1, restored_documents=len(documents[path]))
        yield from _check_documents(analysis, backups[path], documents[path])
    if backups:
        analysis.figures["backups"] = dict(figures)
        if not figures["restored_documents"]:
            yield "no backup was restored", []


def _check_documents(analysis, backup, documents):
    start = backup.response["earliest_time"] - backup.response["clock_offset_s"]
    ids = {each for each in analysis.registers if get_owner(each) == backup.site}
    for document_id in sorted(ids | documents.keys()):
        document = documents.get(document_id, {})
        values = {
            (write.text, write.is_private)
            for write in analysis.registers.get(document_id, [])
            if write.is_visible(max(start, backup.start), backup.end)
        }
        if (document.get("text"), document.get("private", False)) not in values:
            yield f"id={document_id} is lost, revived or outdated in a restored backup", [backup]
