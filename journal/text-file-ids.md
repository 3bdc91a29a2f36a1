# Opaque ids for text files

## Problem

A text file's id and case were its path, such as `NAME 55817342/SAR filed 2026-03-09`, and every bank saw that id on a hit. A new id must hide the path, and a later load must still find the
document: a second copy would be shared although the first was made private.

## Options

| Id | Fault |
|---|---|
| A digest of the path | A member can test guesses. Names, account numbers and dates have little entropy, and so has the directory above them. |
| Random, and found through the path in the metadata | A put through the API can drop the metadata. Two concurrent first loads store two copies. |
| A digest keyed with the site's `pseudonym_key` | The key is configuration, and in no backup. After it changes, or the directory moves, every file is new. |
| A digest keyed with a secret in shard 0 | Needs a new stored value, with its own rules for losses and restores |
| A secret in a reserved document | It would appear in counts and searches |

Only the combination of the second and third was built. A new id is the keyed digest of the absolute path, computed by the gateway, so the loader never holds the key. A reload tries that id, and
also lists the documents with the file's `source_path`. Each covers the other's fault. A file is missed only after two events: a put that drops its metadata, and a new key or directory.

## Files with one name

The first version stored `notes.txt` as the path of both `jan/notes.txt` and `feb/notes.txt`, and compared each unknown file with up to 16 such documents. Reading it again showed two faults:
`load jan mar --replace-cases` would overwrite February, and a moved export with more than 16 such files was rejected. The second file now stores `feb/notes.txt`, the id that it had before,
so a file has about two candidates, and earlier ids are looked up by the same names.

Matches are made in passes over all files: by absolute path, by text, then by name. In one pass, `jan` could take the private document that has the text of `feb`, and `feb` would be shared.

## Cost

10,000 files of 5 kB, two alternate runs each at a load average of about 20: the first load took 10.2 and 9.8 s against 11.6 and 12.0 s at commit c6df0b5, and a reload 10.8 and 10.0 s against 12.8 and 13.4 s.

## Remaining

A file that is renamed is a new file, as before. It is compared with private documents only within its case.
