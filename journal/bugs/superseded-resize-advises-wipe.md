# A reversed resize succeeded, and advised wiping two of three replicas

**Found by** a tester.

**How it showed.** While `provision resize` waited for new hosts, a second one withdrew the change. The first exited with 0, and told the operator to wipe the nodes that it had meant to remove.

**Cause.** It accepted any later placement without moves.

**Fix.** It fails as soon as the placement's remaining nodes differ from its description. A spare's takeover keeps the names, and still passes.

**Cost.** None.

**Test.** `test_invalid_resize_changes_nothing` in `tests/placement/test_resize.py`.
