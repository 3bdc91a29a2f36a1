# Unrelated files in a server's directories stopped cutovers, erasures and starts

**Found by** an independent test of model versions; the other directories by a review of every directory listing.

**Symptom.** With `.nfs0001` in one node's `indexes/`, no version became active, and status said only "lacks 100% of its vectors".
The node then failed to start.

**Cause.** Listings took every entry, or every match of a loose pattern, for the server's own:

| Directory | Entry | Effect |
|---|---|---|
| `indexes/` | Any file | No cutover or start. A directory such as `lost+found` was removed. |
| `documents/shard-N/` | `0.bak`, `corrupt-0.tar` | No start; a quarantine that never ends |
| A log | `notes.log`, an editor's `.#0000000001.log` | No start |
| `training/`, `snapshots/` | Any | An erasure waited for its removal |
| `terms/shard-N/` | Any directory | The term index did not open |
| `models/` | A dangling `.#x.safetensors` | Old weights were not removed |

**Fix.** `list_matching_paths` takes a regular expression for the whole name, and each listing passes the names that its own code
creates. Other entries are neither read nor removed.

**Cost.** None. An erasure does not cover an operator's copies, which docs/how-to/erasure.md now says.

**Test.** `tests/erasure/test_unrelated_files.py` plants files, directories and dangling links in every server's directories.
