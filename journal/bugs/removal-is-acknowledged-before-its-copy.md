# A restored site reopened although acknowledged removals were undone

**Found by** a tester of faults under load, in three ways. Each needs the loss of all nodes' disks.

1. A put with fewer chunks was acknowledged up to a second before the gateway copied its removal. So was the deletion of legacy chunks.
2. The gateway's file was never synced between checkpoints. After a power loss it lacked the last deletes.
3. A copy that failed or took over a second was ignored, so deletes were acknowledged a second after all nodes had died.

In each case `policy reopen` succeeded, and another bank found the removed text.

**Fix.** A put's reply says whether it has removed chunks, and the gateway then copies the shard's removals, as it does after deleting legacy chunks.
It commits them with `synchronous = FULL` before it answers. Concurrent writes share a transaction. If the shard lists no removals for 10 s, the write gets 503, and its retry copies them.

**Cost.** One fsync at the gateway in each delete, private put and shortening put, and one more field in a put's reply. A gateway whose disk takes over a second answers from the copy in its memory.
A delete whose leader dies after the commit waits for the election. One at a gateway whose parent process hangs, or whose file is unreadable from its start, gets 503 although it is applied.

**Tests.** `test_removal_is_in_the_gateways_file_before_its_acknowledgement`, `test_removal_that_cannot_be_copied_is_not_acknowledged` and `test_every_transaction_of_the_gateways_file_is_synced`.
