# Which former cases did the rewritten tests drop?

The loader, restore and version rewrites deleted or changed several hundred tests. Reading their diff shows a dropped case, but not whether the new code passes it.

## Methods

| Method | Result |
|---|---|
| Read every removed line, and restore the cases without a successor | The restored cases of delimited files, diverged restores, phone spellings and takeovers passed. |
| Record each load of commit c6df0b5's loader tests (stored documents, input, options and result), and replay it with the new loader | 6,227 loads: 3,596 loaded, 330 had rejected rows and 2,301 were refused. No refusal changed a document, and no stored text was lost. |
| Run the new tests against c6df0b5 | Weak evidence: 4 files could not be imported, and many failures were only a missing name or argument. |
| Revert each fix in the present source | With the added tests, all 24 reverts fail a test. |

The replay copies no symbolic link above an argument and no empty directory, so its three differences in the Parquet tests were artefacts.
Before the review, no test covered the event loop that a service uses, the peers' use of the resolver, the thread of a snapshot's preparation, the pins, the check of
aiohttp's attributes, an erasure's urgency, the truncation of a restarted build, the splitting of replication payloads or the console's mark of a rounded number.

## Faults found

**Chunks without a row stayed shared.** c6df0b5 saved a row's first chunk last, so an interrupted load left `ID#2` without `ID`. A shard looks for legacy chunks only
for an id that it has stored or deleted. After an upgrade, loading the row as private and then deleting it both exited with 0, and `ID#2` stayed shared.
The tests missed it because their in-memory site always deleted marked chunks; it now follows the shard's rule.

- Asking all shards at every put of a new id would make each bulk load of an upgraded site depend on all of them.
- Linking every parent at the upgrade would write an entry for each split row.
- Chosen: `load`, the only writer that left that state, deletes the marked chunks that its validation has already read. A put through the API still keeps them.

**A file was shared beside its private namesake.** Release 0.1.0 stored `jan/notes.txt` and `feb/notes.txt` under one id. Once the stored text matched one file, the other
was new, and shared. c6df0b5 rejected it or made it private. It is rejected again unless it has a flag.

**`tenbridge delete ID` left an edited chunk silently.** `delete --case ID` had deleted it, and the upgrade replaces that command. It is now named, with exit status 1.

**An urgent erasure waited for a killed worker.** A killed process frees its memory at its own priority. With 1 GiB, on a core shared with one busy loop of an otherwise loaded machine, it took 68.9 s
to exit in the idle class and 2.0 s in the batch class (one run each). The worker now leaves the idle class when it is killed.

**A failed thread start blocked a host name permanently,** because its lookup stayed pending. It now fails that lookup only.
