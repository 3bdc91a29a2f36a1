# The API's deletion of a file's path succeeded, and the file stayed shared

**Found by** a review of the manual against the promises. `tenbridge delete` already failed for such a path.

**Cause.** A path is an unknown id, and deleting one succeeds so that a deletion can be repeated.

**Fix.** The gateway looks up each absent id that has a text file's suffix as a `source_path`. If a file has it, and the request does not also name that file's id, it answers 409 and deletes nothing.
`tenbridge delete` now also recognises the path that was given to `load`, through the id that is derived from it.

**Rejected.** Deleting the file: several directories can have one relative path. Looking up every absent id: each repeated deletion would need all shards.
So the API still treats a path without its suffix, or with the loaded directory, as the unknown id that it is.

**Cost.** An id with such a suffix costs one more read of its shard, and needs every shard if it is absent. A gateway of 0.2.0 does not check.

**Test:** `tests/loading/test_listing.py::test_deletion_of_a_file_path_fails_and_names_the_id`.
