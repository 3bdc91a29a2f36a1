# An audit export lacked a lost disk's records, or had a downgraded process's twice

**Found by** testers, most with scripts on real clusters. Each script passes now. The tests are in `tests/audit/test_copier.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a gateway restarted with an empty disk, `audit export` had 22 to 31 of 40 searches, and exited with 0 | A node serves a copy only after its owner has released it, one file at a time. The owner answered meanwhile. | The owner's answer waits up to 5 s for those releases, and otherwise reports a problem. So does one that started without a log and cannot ask a node. The recovered logs are read after every owner has answered. | `test_query_names_a_lost_log_until_its_copy_is_served` |
| New records had no copy for about 6 s after their holder stalled, against the promised 3 s | The owner waited twice for that node, and paced the transfer | It takes the next node of its last listing after 1.5 s, and sends the current file without pauses | `test_failed_holder_is_replaced_without_a_second_wait_for_it` |
| After one record of over 1 MiB, a lost disk lost the next 20 answered reads | Such a block was not streamed, so the later ones did not continue the copy until the next check | It is streamed in parts | `test_block_of_any_size_is_streamed` |
| By reading: below about 4 Mbit/s, no file was copied | Each part of 1 MiB timed out | Parts shrink after a timeout, and grow after a fast call | `test_file_is_copied_over_a_link_on_which_a_whole_part_times_out` |
| By reading: an export whose first URL ran 0.2.0 omitted the recovered logs | That gateway read the nodes | An upgraded one does, if any is given | `test_export_reads_the_nodes_through_a_gateway_that_knows_recovered_logs` |
| After a downgrade, records were exported twice, and 0.2.0 refused `verify --head` | The downgraded process listed no copies, so it counted as silent | A process that is connected with the previous wire version is not silent, and its exposed copies are hidden again. An export now also names such a gateway. | `test_copies_of_a_downgraded_process_are_no_second_log` |

**Rejected.** Serving hidden copies and removing duplicates in the command: it would read every log twice, and the route would return them.

**Cost.** An export sends one more query to each of several gateways. The copies of a process that runs 0.2.0 are not served, also if it has lost its disk, until it stops or is upgraded.
