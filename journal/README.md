# Journal

One file per design decision, with the options, measurements and wrong guesses. Figures are those of the commit that each file names.
The causes of fixed bugs are in [`bugs/`](bugs/README.md).

- [Where an access request lives](access-requests.md)
- [Applying an administrative change once](administrative-retries.md)
- [Auditing every search at 40 sites](audit-log.md)
- [The audit log records the hits that a member received](audit-of-hits.md)
- [What a search waits for at the audit logs](audit-waits.md)
- [Another node holds a copy of each audit file](audit-copies.md)
- [What an audit block costs](audit-block-cost.md)
- [One background budget](background-budget.md)
- [Making migrations yield to searches](background-work.md)
- [Backup and restore](backup-and-restore.md)
- [The main number of the baseline](baseline-comparison.md)
- [The batch interval, and one batch per bank](batch-interval.md)
- [Benchmark driver](benchmark-driver.md)
- [Builds and the scan's tail at 10M documents](full-size-nodes.md)
- [Bounding the extra load on a queueing site](bounded-amplification.md)
- [Work that was bounded by a count](bounded-work.md)
- [A bulk load and other banks' searches](bulk-load-interference.md)
- [Bulk loading](bulk-loading.md)
- [Bursts on one machine](burst-cost.md)
- [Searches while a node catches up](catching-up.md)
- [Certain and possible readings of phones, accounts, dates and names](certain-and-possible-readings.md)
- [Hedging a search to a second gateway](client-hedging.md)
- [Closing a site that has lost data](closed-sites.md)
- [What limits the `machine` profile](cold-wake-ups.md)
- [Start-up of a command](command-start-up.md)
- [The consortium profile on separate machines](consortium-runs.md)
- [Fencing a coordinator whose registry can be lost](coordinator-fencing.md)
- [Repairing damage that is found while a node runs](corruption-repair.md)
- [Changing credentials and members without a restart](credential-reload.md)
- [The cutover and the backfill at 400M documents](cutover-interference.md)
- [The cutover's second, and a node's first search](cutover-latency.md)
- [What the code assumed about its libraries](dependency-mismatches.md)
- [PDF, Word, e-mail and workbooks](document-extraction.md)
- [Measurements of the vector index up to commit c6df0b5](earlier-index-measurements.md)
- [A proxy's early 413](early-413.md)
- [Erasure must not depend on its readers](erasure-obstacles.md)
- [Erasure](erasure.md)
- [From 1,800 to 3,000 queries/s on one machine](exchange-cost.md)
- [Failure scenarios on real processes](failure-scenarios.md)
- [Power loss and partitions on separate machines](faults-on-separate-machines.md)
- [Feature levels](feature-levels.md)
- [Training on analysts' feedback](feedback.md)
- [Exact numbers in range filters](filter-keys.md)
- [The gateway's flat fan-out and batch interval](flat-fan-out.md)
- [A frozen backbone under a federated head](frozen-backbone.md)
- [What a batch costs a gateway, and what its search waits for](gateway-batch-cost.md)
- [The gateway's cost per search](gateway-cost.md)
- [Overload of a gateway's event loop](gateway-overload.md)
- [One gateway address, several processes](gateway-processes.md)
- [Reads by row share jobs](grouped-reads.md)
- [Training the hashed encoder](hashed-encoder-training.md)
- [Hashed encoder: features, pooling and the model file](hashed-encoder.md)
- [Bounding the HTTPS server](http-limits.md)
- [What hybrid ranking scores](hybrid-ranking.md)
- [Finding the best hybrid scores](hybrid-search.md)
- [Which lists to probe, and when to stop](index-probing.md)
- [Reads on a node whose data exceeds its page cache](large-node-reads.md)
- [Moving shard leadership](leadership-transfer.md)
- [Reading postings first, and searching vectors on demand](lexical-first-scan.md)
- [Linear deletes](linear-deletes.md)
- [Load shedding at the gateway](load-shedding.md)
- [An independent trial of the loader and of records](loader-and-records-trial.md)
- [The local launcher](local-launcher.md)
- [Which scans run in the event loop, and what an exchange still costs](loop-scan-limit.md)
- [The machine profile with release 0.1.0](machine-profile-0.1.0.md)
- [Confirming a version by a majority](majority-confirmation.md)
- [Changing the members without moving a version backward](membership-changes.md)
- [From 600 to 1,800 queries/s on one machine](merged-batches.md)
- [The event-loop time of one message](message-cost.md)
- [What a migration does to a node's event loop](migration-stalls.md)
- [Shortening a migration and a load](migration-time.md)
- [Keeping the backfill off the event loop](local-backfill.md)
- [Matching names](name-matching.md)
- [Names in published models](names-in-models.md)
- [A native index instead of faiss](native-index.md)
- [What an exchange costs a node, and the native scan threads](native-scan-threads.md)
- [A search missed a copy of its query](nearest-lists.md)
- [A new user's trial](new-user-trial.md)
- [A node's loop time per exchange, and a second event loop](node-loop-time.md)
- [The node's side of a search](node-search-path.md)
- [One snapshot per node state](node-snapshot.md)
- [Identifiers in metadata, and notices from stored evidence](notices-from-evidence.md)
- [Omitting frequent words from the score](omitted-terms.md)
- [The distant profile, and the rebuilt search path on one machine](one-machine-comparison.md)
- [Operation times of release 0.1.0](operation-times-0.1.0.md)
- [Operation times of release 0.2.0](operation-times.md)
- [Searches and clients, tried with other inputs](other-inputs-of-searches.md)
- [Why the `machine` profile collapsed at 1,200 queries/s](overload-collapse.md)
- [Absent phrases, and long lists of identifiers](phrase-search.md)
- [Moving replicas while a site serves](placement.md)
- [Probing a number of lists instead of a range of scores](probing-by-list-count.md)
- [The black-box check of the guarantees](promise-check.md)
- [Which promise has which checker](promise-map.md)
- [A single put's time on the event loop](put-cost.md)
- [Reading broken exports](reading-broken-exports.md)
- [Threads for searches that read documents](reading-threads.md)
- [Recall for rare, new and absent topics](recall-by-query-kind.md)
- [A row is one record](records.md)
- [A site that lost state does not vote on versions](recovering-witnesses.md)
- [A trial of restores and version recovery from outside](recovery-trial.md)
- [Refusing malformed input](refusing-malformed-input.md)
- [The release gate](release-gate.md)
- [What a moved replica copies](replica-copies.md)
- [What a replica set costs on separate machines](replica-set-cost.md)
- [One replica state and one health signal](replica-state-and-health.md)
- [Barriers need not wait for a replica that has long been down](replication-barriers.md)
- [Recovery from old disks, and how the shard log is checked](replication-recovery.md)
- [Timing, idle cost and flow control of the shard log](replication-timing.md)
- [Proving at a start that the disk is the newest](restart-proofs.md)
- [Restarts at two thirds of capacity](restarts-under-load.md)
- [A restore never merges histories](restore-without-merging.md)
- [Which former cases did the rewritten tests drop?](review-of-changed-tests.md)
- [Review of the tests that changed for 0.3.0](review-of-tests-after-0.2.0.md)
- [Two simulations of the rollout](rollout-simulation.md)
- [What a round costs the serving processes](round-cost.md)
- [Replacing a row with all of its chunks](row-replacement.md)
- [The cost of the hybrid scan, against its targets](scan-acceptance.md)
- [The cost of the scan](scan-cost.md)
- [Scheduling scans under overload](scan-scheduling.md)
- [Score floors](score-floors.md)
- [One implementation for the sync and async clients](sdk.md)
- [The search cursor](search-cursor.md)
- [Batches as the unit of fan-out, and hedging them](search-fan-out.md)
- [Searches that cannot match as typed](search-notices.md)
- [The search path for separate machines](search-path.md)
- [The latency tail of a search at the gateway](search-tail.md)
- [Second attempts, and slow machines](second-attempts.md)
- [Secure aggregation and the phases of a round](secure-aggregation.md)
- [Generations of a shard](shard-generations.md)
- [Share filters, purposes and the private default](share-filters.md)
- [Damage that the storage libraries do not report](silent-damage.md)
- [Making a policy change immediate, and revoking tokens](site-policy.md)
- [One large site](site-profile.md)
- [A large site, and its resize, on separate machines](large-site-on-separate-machines.md)
- [What small sites cost, and why they saturate one machine](small-sites.md)
- [Slow runs and the host's other guests](stolen-time.md)
- [Restoring the weakened fault checks](stricter-fault-checks.md)
- [Suspected faults that did not show](suspected-faults-not-reproduced.md)
- [What became of the testers' leads](earlier-leads.md)
- [The term index](term-index.md)
- [Fewer and smaller term segments](term-segments.md)
- [Term statistics in rounds](term-statistics.md)
- [Opaque ids for text files](text-file-ids.md)
- [Text normalisation](text-normalisation.md)
- [The proof at 400M documents](the-400m-proof.md)
- [The tail at 400M documents](the-400m-tail.md)
- [The transformer encoder](transformer-encoder.md)
- [The cost of one exchange](transport-cost.md)
- [A load validates all input before it writes](two-phase-load.md)
- [Retiring a version without a search outage](two-step-retirement.md)
- [A lease lasts as long as the shortest setting in its group](unequal-lease-durations.md)
- [Vectors after a power loss](vector-durability.md)
- [Recovery of document vectors from scores](vector-recovery.md)
- [Sketches, clipped postings and the slowest queries](vector-sketches.md)
- [Where vectors live, and who embeds them](vector-storage.md)
- [Changing a shard's voters](voter-changes.md)
- [What the first fixes after 0.2.0 cost together](cost-of-the-first-fixes.md)
- [Watches](watches.md)
- [Watches without wall clocks, and the history of a match](watch-clocks-and-history.md)
- [Web console](web-console.md)
- [Where the time goes at 400M documents](where-the-time-goes.md)
- [Wire versions](wire-versions.md)
- [The cost of writes, idle nodes and builds](write-cost.md)
