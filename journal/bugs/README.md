# Fixed bugs

One file per bug, with its cause, fix and test.

- [An abandoned restore left chunks that no delete removed](abandoned-restore-leaves-partial-records.md)
- ["No document contains the identifier" did not name the filter](absent-identifier-ignores-filter.md)
- [Abstentions leave fewer contributors than P7's check requires (open)](abstentions-lower-contributor-count.md)
- [After `--accept-data-loss` and a resize, one emptied disk closed the site](accepted-loss-closes-site-after-resize.md)
- [Access routes ignored a rollback](access-routes-ignore-rollback.md)
- [Three ambiguous exports load without a rejection](ambiguous-exports.md)
- [Ambiguous identifiers gave an unqualified "no match"](ambiguous-identifier-spellings.md)
- [An amount matched the first group of a larger one](amount-matches-first-group.md)
- [Terms missed equal amounts, and matched other ones](amount-spellings-differ.md)
- [Searches and writes were answered before their audit record was durable](answered-request-lacks-audit-record.md)
- [The API acknowledged a write that left chunks of release 0.1.0 shared](api-keeps-unmarked-chunks.md)
- [An approval released text without an audit record](approval-without-audit-record.md)
- [The asynchronous client failed queued calls, and any call in a second event loop](async-client-queue.md)
- [`AsyncClient` raised `ssl.SSLError`](async-client-tls-error.md)
- [A crash and then a power loss broke the audit chain](audit-chain-continues-from-unsynced-block.md)
- [Audit commands omitted logs, and exited with 0](audit-commands-omit-logs.md)
- [`audit verify` and `audit archive` stop at the first log with an error](audit-commands-stop-at-first-error.md)
- [The audit log confused damage with interrupted writes](audit-damage-and-interrupted-writes.md)
- [An audit export took quadratic time within each file](audit-export-is-quadratic.md)
- [An audit export lacked a lost disk's records, or had a downgraded process's twice](audit-export-precedes-recovery.md)
- [Audit queries omitted records, hung or did not end](audit-queries-omit-records.md)
- [A crash lost the audit records of answered reads](audit-records-lost-in-crash.md)
- [`audit.max_total_bytes` ignored the `.digests` files](audit-size-limit-ignores-digests.md)
- [The automatic rollback ignores the last restored bank](automatic-rollback-ignores-last-bank.md)
- [A slow backup held an erasure beyond its deadline](backup-holds-erasure.md)
- [A backup that verified could not be restored](backup-of-damaged-weights.md)
- [A backup of an emptied shard claimed every acknowledged write](backup-of-lost-shard-claims-every-write.md)
- [A backup of a rolled-back shard claimed every write](backup-of-rolled-back-shard.md)
- [One fast clock made a backup claim later writes](backup-time-follows-fast-clock.md)
- [One site's bad signature blocked every takeover](bad-signature-blocks-takeover.md)
- [A batch above a bank's unused quota got nothing from it](batch-above-quota-omits-bank.md)
- [Batches exceeded a small quota](batch-exceeds-quota.md)
- [A batch failed another user's searches, and most of its own](batch-fails-other-users.md)
- [Valid searches failed because their batch exceeded the response limit](batch-of-large-hits-fails-searches.md)
- [A batch omitted the largest bank and reported success](batch-omits-slow-site.md)
- [A batch above one bank's quota used up another bank's](batch-retries-drain-other-quotas.md)
- [A late bank that the others block delays every cutover](blocked-bank-holds-cutover.md)
- [Fragments of a broken private CSV row were shared](broken-csv-shares-private-text.md)
- [A build's duration reveals a bank's size (open)](build-duration-reveals-size.md)
- [A build stops all answers on a saturated machine (open)](build-stops-saturated-machine.md)
- [Bursts and retries overdrew quotas (a remainder is open)](bursts-and-retries-overdraw-quotas.md)
- [One user's matches delayed every other user's events](busy-watch-delays-other-users.md)
- [A search's filter replaced the shared site filter](call-filter-drops-site-filter.md)
- [A search's condition replaced the shared one on the same field](call-filter-replaces-shared-condition.md)
- [A cancellation missed parts of a write, and a cancelled deletion got 200](cancellation-misses-parts-of-a-write.md)
- [A cancelled build's committed version is abandoned](cancelled-build-is-abandoned.md)
- [A case deletion continued after its cancellation](cancelled-case-deletion-continues.md)
- [A cancelled round's training blocked the next round](cancelled-round-blocks-next-round.md)
- [A case deletion deleted a document twice](case-deletion-deletes-twice.md)
- [A deletion of ids and their case deletes an unrelated row](case-deletion-deletes-unrelated-row.md)
- [An approval outlived the deletion of its case](case-deletion-keeps-approval.md)
- [A case deletion leaves a moved row without a message](case-deletion-leaves-moved-row.md)
- [A case deletion in an older log stopped every upgraded node](case-deletion-log-stops-upgrade.md)
- [A case deletion missed a chunk that a load moved](case-deletion-misses-moved-chunk.md)
- [A case deletion missed a split row without a case](case-deletion-misses-split-row.md)
- [A row without a case deletes a row of a real case](caseless-row-deletes-row-of-real-case.md)
- [A row without a case joins a case from the API](caseless-row-joins-api-case.md)
- [A row without a case joined the case with its id](caseless-row-joins-case.md)
- [A node's catch-up starved the gateway on its machine](catch-up-starves-gateway.md)
- [The catch-up test assumed that the logs were compacted](catch-up-test-assumes-compaction.md)
- [A node served data of another shard count](changed-shard-count-opens-old-data.md)
- [A gateway's children served without an audit log while the parent was paused](child-serves-unaudited.md)
- [Clients abandoned writes whose outcome was unknown](client-abandons-unanswered-write.md)
- [The clients silently changed some values](client-changes-values.md)
- [A client failed for good after a gateway's pause](client-pool-exhausted.md)
- [Clients reported successes that had not happened](clients-report-false-success.md)
- [A closure made an outdated policy look newer than its copies](closure-renumbers-outdated-policy.md)
- [`search --csv`, `search-batch` and `status` reported success for incomplete answers](commands-hide-incomplete-answers.md)
- [An erasure pass failed, because RocksDB skipped a file](compaction-skips-bottom-file.md)
- [A complete export without a final line break replaces nothing (open)](complete-export-replaces-nothing.md)
- [A put with `if_exists` survived an overlapping case deletion](conditional-put-survives-case-deletion.md)
- [The console changed metadata values](console-changes-metadata.md)
- [The console dropped a slow bank early, and did not name the bank that a round waits for](console-drops-slow-bank.md)
- [The console exported and continued another list than the one on the page](console-exports-other-documents.md)
- [A failed withdrawal looked like a success](console-hides-failure-of-closed-dialog.md)
- [An approval without a response stayed "pending"](console-hides-unconfirmed-approval.md)
- [A holder's list was shown under the wrong model version](console-holder-list-names-wrong-version.md)
- [The console joined pasted lines](console-joins-pasted-lines.md)
- [A blocked search kept the previous answer](console-keeps-stale-answer.md)
- [The console's access requests were duplicated, or ended without a message](console-request-pages-mislead.md)
- [The console showed a previous user's search](console-shows-previous-user.md)
- [Smaller faults of the console](console-small-faults.md)
- [The console searched and watched other conditions than those typed](console-watch-has-other-condition.md)
- [Content left its owner after a withdrawal](content-follows-withdrawal-during-audit-wait.md)
- [A failover between unequal clocks cut over early, or stopped the rounds](coordinator-clock-offset.md)
- [A coordinator's crash left the round's sample on the nodes](coordinator-crash-leaves-sample.md)
- [An invalid reload ended the coordinator](coordinator-exits-on-invalid-reload.md)
- [A site with a corrupt database was reported as healthy](corrupt-site-reported-healthy.md)
- [Text under a shape, without a colour, or in an embedded table's private row was shared](covered-text-is-shared.md)
- [One death during a planned restart stopped a shard](crash-during-resize-stops-shard.md)
- [A cursor ended long before 110,000 hits](cursor-ends-early.md)
- [The short fault run with cursors could check nothing](cursor-run-checks-nothing.md)
- [Cursors dropped and repeated hits](cursors-drop-hits.md)
- [One cut link between two nodes blocks a cutover](cut-link-blocks-cutover.md)
- [A cutover counted a bank that blocks one member](cutover-counts-blocking-site.md)
- [A cutover counted a closed bank as ready](cutover-counts-refusing-site.md)
- [A cutover stopped a bank whose only gateway was full](cutover-stops-only-gateway.md)
- [One damaged certificate disabled the checks of `provision install`](damaged-certificate-skips-install-checks.md)
- [A flipped bit in `generation` blocked the node's replacement](damaged-generation-file.md)
- [A damaged block header hid the rest of an audit file](damaged-header-hides-audit-records.md)
- [A damaged `feature-level` file read as level 1](damaged-level-file-reads-as-level-1.md)
- [A damaged private row did not hide its earlier version](damaged-private-row-is-shared.md)
- [A damaged `site-id` file closes an intact site](damaged-site-id-closes-site.md)
- [Damaged weights were embedded with and trained on](damaged-weights.md)
- [Lists of dates held a gateway's event loop](date-lists-hold-event-loop.md)
- [One dead node and one restart stopped a site](dead-replica-and-restart.md)
- [A delete waited for an unrelated shard](delete-needs-unrelated-shard.md)
- [A delete of another spelling succeeds during a stall](delete-skips-spelling-check.md)
- [The API's deletion of a file's path succeeded, and the file stayed shared](deleted-path-keeps-its-file.md)
- [The gateways' deletion journal removed live and backed-up documents](deletion-journal-removes-live-documents.md)
- [A crash left a bulk deletion without a record of its ids](deletion-record-lacks-ids.md)
- [A truncated export or a list of ids deleted saved documents](deletion-without-proof.md)
- [A second SIGTERM left the demo's processes running](demo-interrupted-twice.md)
- [A deposed coordinator listed old versions](deposed-coordinator-lists-old-versions.md)
- [Old versions of rows won in directories](directory-order-and-table-parts.md)
- [`--discard-shard 0` silently omitted the backup's watches](discarded-shard-omits-watches.md)
- [Disk and memory grew with every put, despite erasure (a remainder is open)](disk-grows-with-history.md)
- [A dry run accepted training pairs without a document, and CSV stores a quoted CRLF as LF (partly open)](dry-run-accepts-pairs-without-documents.md)
- [A restore misjudged the order of an earlier release's backup](earlier-backup-is-misordered.md)
- [Release 0.1.0 opened upgraded data, and trained at a bank that had opted out](earlier-release-opens-upgraded-data.md)
- [Restore entries of commit 308960d did not decode](earlier-restore-entries-undecodable.md)
- [After a restore at new addresses, the former hosts answered other banks](earlier-site-serves-after-restore.md)
- [A chunk without its marker escaped the private flag](edited-chunk-escapes-private-flag.md)
- [An edited chunk stayed shared without a report](edited-chunk-stays-shared.md)
- [Each election in shard 0 postponed a spare](elections-postpone-spare.md)
- [An emptied site told analysts that saved documents did not exist](emptied-site-answers-not-found.md)
- [An emptied site counted as covered](emptied-site-counts-as-covered.md)
- [An empty `--url` selected another server](empty-url-selects-other-server.md)
- [Query encoding ignored the deadline](encoder-deadline.md)
- [An erased id stays in watch events, and as a digest (open)](erased-id-stays-in-events-and-digests.md)
- [After an erasure, a node without `placement.json` refused its own data](erased-ids-fail-placement-check.md)
- [One incomplete shard made an erasure discard the active index's segments](erasure-discards-active-segments.md)
- [An erasure during a reload removed training pairs at some replicas](erasure-during-reload-removes-pairs.md)
- [An erasure ended a node whose disk was nearly full](erasure-fills-disk.md)
- [An erasure hid an overwritten match from a running search](erasure-hides-match.md)
- [Erasure left training queries and ids](erasure-leaves-ids-and-queries.md)
- [An erasure just after a write lost a watch's event](erasure-precedes-watch-poll.md)
- [A receipt outlived a copy of an unerased database](erasure-receipt-after-snapshot.md)
- [A receipt was issued while a training sample held the text](erasure-receipt-during-round.md)
- [An erasure waited for a rollback's whole backfill](erasure-waits-for-rollback.md)
- [A dropout during the evaluation failed both sums](evaluation-dropout-fails-both-sums.md)
- [Sites send the coordinator more than model updates (open)](evaluation-sums-are-unmasked.md)
- [Watch events never expired at a bank without a watch](events-outlive-retention.md)
- [An excluded phrase of a form letter exceeded the read limit (a remainder is open)](excluded-phrase-exceeds-read-limit.md)
- [A retry with an expired key undid a delete](expired-key-undoes-delete.md)
- [A CSV export put apostrophes into ordinary text](export-alters-cell-text.md)
- [Reads beyond the limit failed other users' searches (partly open)](extra-reads-refuse-other-users.md)
- [Extraction dropped or joined whatever it did not know](extraction-drops-unknown-content.md)
- [One failed hedge kept the SDK from hedging its other searches](failed-hedge-blocks-other-hedges.md)
- [A failed round or rollback took effect at a later takeover](failed-operation-takes-effect.md)
- [A short memory shortage stopped a site's phrase searches](failed-thread-start-stops-scans.md)
- [Responses below 16 MiB got `limit_exceeded`](false-size-errors.md)
- [A token creation at a gateway with a fast clock deleted valid tokens](fast-clock-deletes-tokens.md)
- [The fault check counted its own delays against the gateway](fault-check-counts-its-own-delays.md)
- [Few rounds commit with 16 sites under faults (open)](few-rounds-commit-under-faults.md)
- [The order of file names shares a private row](file-name-order-shares-row.md)
- [A filter missed an equal value without a notice](filter-misses-equal-value.md)
- [A list or operator in a filter value gave a plain "no match"](filter-value-list-without-notice.md)
- [Filtered searches queued ahead of admission](filtered-burst.md)
- [A bulk put applied a line after its 409](final-error-precedes-other-lines.md)
- [The finalisation deleted legacy chunks, and kept deleted ones](finalisation-deletes-legacy-chunks.md)
- [A connection's first search waited for hundreds of other handshakes](first-request-waits-for-handshakes.md)
- [The first restored site cannot reopen after a loss of the registry](first-restored-site-cannot-reopen.md)
- [The round after a first load raced with tests](first-round-races-tests.md)
- [A shard that was lost just after its first writes counted as new](first-write-precedes-site-id.md)
- [A flag conflict reported a shared row as private](flag-conflict-reports-shared-row-as-private.md)
- [A flag conflict restored old text, or left a row shared](flag-conflict-reverts-row.md)
- [Another consortium's registry activated a version that did not exist](foreign-registry.md)
- [A forgotten policy made old matches give events](forgotten-policy-invents-events.md)
- [A gateway with the former shard count acknowledged writes without effect](former-shard-count-misroutes-writes.md)
- [A gateway with the former shard count wrote backups that lacked half of the documents](former-shard-count-truncates-backup.md)
- [A fragment before a number is shared](fragment-before-number-is-shared.md)
- [A frozen host serves a deleted document](frozen-host-serves-deleted-document.md)
- [The release gate sometimes rejected a test's round](frozen-round-rejected-in-test.md)
- [A full disk at a coordinator or a gateway blocked new versions](full-disk-blocks-versions.md)
- [An upgraded gateway with a full disk exited at its start](full-gateway-disk-fails-upgrade.md)
- [A full recovery finalised an upgrade](full-recovery-finalises-upgrade.md)
- [One wrong clock numbered a full recovery below the previous one](full-recovery-follows-one-clock.md)
- [One node with a full disk failed every round](full-trainer-disk.md)
- [A gateway that could not reach a leader failed its writes](gateway-cannot-reach-leader.md)
- [A restore took its generation from one wall clock](generations-follow-wall-clock.md)
- [A grouped hit lost its text and metadata](grouped-hit-loses-text.md)
- [A grouped identifier search of tiny documents got `limit_exceeded`](grouped-identifier-size-error.md)
- [A request on a half-closed connection gets no response](half-closed-connection.md)
- [`healthy` is true while the audit log refuses every search](healthy-despite-failing-audit-log.md)
- [Status was healthy while every search failed](healthy-while-searches-fail.md)
- [Hedges turned a pause beside a dead node into misses (partly open)](hedges-starve-busiest-bank.md)
- [Text that a file's viewer hides was shared](hidden-content-is-shared.md)
- [Documents that a share filter hides trained the shared model](hidden-documents-train-the-model.md)
- [A hung disk at a gateway or the leading coordinator stopped new versions](hung-disk-blocks-versions.md)
- [No spare replaced a node whose disk hung](hung-disk-is-not-replaced.md)
- [One node's hung disk failed every round](hung-trainer-disk.md)
- [Hybrid ranking missed its recall target](hybrid-recall.md)
- [Corrections and deletes missed another spelling of an id](id-spelling.md)
- [An id that had lost its leading zeros was neither deleted nor made private](id-without-leading-zeros-is-missed.md)
- [An identifier beside a currency misses its other spellings](identifier-beside-currency-misses.md)
- [An identifier absorbed its neighbour, and no notice said so](identifier-missed-without-notice.md)
- [A search missed its own text where two groups of letters meet](identifier-spans-two-letter-groups.md)
- [Identifiers reached the published model](identifiers-reach-model.md)
- [A building model's dead encoder process is not replaced](idle-encoder-is-not-replaced.md)
- [An idle gateway process refused OIDC users during a provider's outage](idle-process-lacks-oidc-keys.md)
- [An idle site refused a client's next batch](idle-site-refuses-next-batch.md)
- [Index damage under a running node hid documents](index-damage-while-running.md)
- [Scores, queries and models reveal vectors and words (open)](inference-from-shared-values.md)
- [`provision install` accepted an outdated consortium file](install-accepts-outdated-consortium.md)
- [After a restore from nothing, legacy chunks survived private puts and deletes](installed-backup-keeps-legacy-chunks.md)
- [An intact node is suspended after the upgrade](intact-node-suspended-after-upgrade.md)
- [A filter value with an invisible character missed without a notice](invisible-character-in-filter-value.md)
- [Numbers that a document joins to other digits missed silently, or matched wrongly](joined-numbers-miss-silently.md)
- [A joining bank's documents gave no events](joining-bank-gives-no-events.md)
- [A named field that no JSON line had was ignored](jsonl-ignores-absent-column.md)
- [A deleted document was reported as kept](kept-document-is-deleted.md)
- [A killed worker left its link directory](killed-worker-leaves-link-directory.md)
- [One hung disk delayed every barrier by a lease](lagging-follower-delays-barriers.md)
- [A lagging gateway withheld responses with "the disk is too slow"](lagging-gateway-withholds-responses.md)
- [A large audit block could not be exported](large-audit-block-is-not-exported.md)
- [The term index of large documents was never saved](large-documents-term-index-not-saved.md)
- [One user's long filters made a gateway refuse another user's plain searches (partly open)](large-filters-fail-other-users.md)
- [A case whose id was a large double survived its deletion](large-float-case-is-not-deleted.md)
- [A large write was sent to the followers again and again, and found a new leader late](large-writes-are-resent.md)
- [A gateway answered a burst after its timeout (partly open)](late-answers-in-bursts.md)
- [A failed operation takes effect after an unequal restore](late-bank-commits-failed-operation.md)
- [Unanswered feedback, watch changes and decisions could apply late, and the console sent some requests twice](late-feedback-watch-or-decision.md)
- [A surviving gateway that started late kept a lost model](late-gateway-keeps-lost-model.md)
- [A shard stays down after two disks were mounted late](late-mounted-disks-stop-shard.md)
- [A late reply or a wrong clock made a watch lose or invent events](late-reply-loses-watch-event.md)
- [A late site built the wrong version, or waited for the wrong thing](late-site-builds.md)
- [A site that missed a cutover cannot search without a coordinator](late-site-needs-coordinator.md)
- [A quoted CRLF was changed, a footer divided a name, and an id without its zeros got a second copy](layout-and-ids-lose-text.md)
- [A leading coordinator that could not reach one bank blocked every cutover](leader-cut-off-from-one-site.md)
- [A shard leader without the building weights blocked the cutover under writes](leader-without-building-weights.md)
- [A leader without the active weights refused all puts](leader-without-weights.md)
- [The files of a moved shard raised no erasure alert](leftover-shards-raise-no-alert.md)
- [Legacy chunks outlived a write of their row](legacy-chunks-outlive-their-row.md)
- [A restore skipped a case that had been deleted before the backup](legacy-loss-mark-blocks-restore.md)
- [ONNX Runtime sent telemetry from hosts with case files](libraries-send-telemetry.md)
- [`delete --ids-file` kept an id that `list` had escaped](listed-id-is-not-deleted.md)
- [A plain load deleted another document](load-replaces-other-document.md)
- [A load wrote on the strength of an earlier read](load-writes-after-stale-check.md)
- [A batch of long phrase searches failed another user's searches (partly open)](long-batch-refuses-other-users.md)
- [A long document could not be saved under a transformer](long-document-is-never-saved.md)
- [A rejected long row made a valid row private](long-row-hides-unrelated-row.md)
- [A long row with an unknown flag leaves its earlier version shared (open)](long-row-with-unknown-flag-shares-earlier-row.md)
- [Long searches refused other users' searches (partly open)](long-scans-refuse-other-users.md)
- [Overload by long searches was not shed](long-search-overload.md)
- [A shard that started a generation did not always close its site](loss-hidden-by-older-record.md)
- [The loss mark outlasts the catch-up](loss-mark-outlasts-catch-up.md)
- [A lost audit file was not reported](lost-audit-file-is-not-reported.md)
- [A former spare did not start without `site-placements`](lost-placement-file-stops-node.md)
- [Losing shard 0 reset the policy](lost-policy.md)
- [A shard that was lost together with shard 0 counted as new](lost-shard-is-taken-for-new.md)
- [Lost retired weights blocked every takeover, and every joining bank](lost-weights-block-recovery.md)
- [A lowered quota turned unreported queries into debt](lowered-quota-charges-unreported-queries.md)
- [Lowering a quota refused a compliant member for up to hours](lowered-quota-locks-out-member.md)
- [An upgraded database's MANIFEST kept deleted ids](manifest-keeps-deleted-ids.md)
- [The manual contradicted itself](manual-contradictions.md)
- [A failed read of a mapped index file killed the node](mapped-read-sigbus.md)
- [A member was neither searched nor listed as missing](member-omitted-silently.md)
- [After a change of members during a build, one dead bank stopped every search](member-swap-needs-every-site.md)
- [A brief memory shortage hung a node for ever](memory-cap-hangs-node.md)
- [A missing notice, and a rounded minimum coverage](merged-answer.md)
- [A changed `min_coverage` was ignored while a bank had not joined](min-coverage-while-joining.md)
- [A model download filled a node's disk](model-download-fills-disk.md)
- [A private row was shared when its derived id changed](moved-private-row.md)
- [A moved row keeps a shared chunk](moved-row-keeps-shared-chunk.md)
- [`names` and `screen` missed initials, rare titles and metadata without a notice](names-miss-without-notice.md)
- [A leader without room for a term segment blocked all puts](nearly-full-leader.md)
- [One search over nested metadata held the gateway's event loop](nested-metadata-stalls-gateway.md)
- [A new replica counted as a second lost disk](new-replica-counts-as-lost-disk.md)
- [The newest backup leaves a document whose case was deleted before it](newer-backup-omits-case-deletion.md)
- [After a resize, a node deleted the shard in another node's directory](node-deletes-foreign-directory.md)
- [One node's restart fails a round of three sites](node-restart-fails-round.md)
- [Nodes that cannot call the leading coordinator fail every round](nodes-cannot-call-coordinator.md)
- [A number beside a string in a filter list missed without a notice](number-beside-text-in-filter-list.md)
- [Export 99 replaces export 100](numbered-exports-sort-as-text.md)
- [A fragment that starts with an integer was shared](numeric-fragment-is-shared.md)
- [OIDC refused an integer subject, and failed on a huge expiry](oidc-numeric-claims.md)
- [OIDC users without a name shared one identity](oidc-user-not-identified.md)
- [An old disk corrupted every replica after a loss](old-disk-after-replacement.md)
- [An older export won by the numeric order of names](older-export-wins-by-numeric-order.md)
- [The older text of a row is saved without a report (open)](older-text-is-not-reported.md)
- [One death during a resize stalled the moves for ever](one-death-stalls-placement.md)
- [One URL's `Retry-After` ended the retries at all URLs](one-retry-after-ends-all-retries.md)
- [A sole replica lost the tail of its log silently](only-replica-loses-log-tail.md)
- [Operators in a filter value, and a query without words, got no notice](operators-in-filter-values.md)
- [An opt-out and a short pause discarded a round's weights](opt-out-in-evaluate-discards-weights.md)
- [An order conflict left a row with a padded id shared](order-conflict-misses-padded-id.md)
- [An outdated `ca.pem` restores a removed authority](outdated-ca-file-restores-authority.md)
- [An emptied node with an outdated placement closed its site](outdated-placement-starts-generation.md)
- [Commands crashed outside a UTF-8 locale](output-encoding-traceback.md)
- [`backup plan --output` overwrote the backup that it had read](output-path-overwrites-any-file.md)
- [Starting a gateway while its predecessor drained forked the audit chain](overlapping-start-forks-audit-chain.md)
- [An overwritten hit failed a search that had enough coverage](overwritten-hit-fails-search.md)
- [The owner's audit log misstated decisions, reads and shed searches](owner-audit-misstates-access.md)
- [A padded case misses its CSV rows](padded-case-misses-csv-rows.md)
- [Padded ids were merged or missed](padded-ids-merge-or-miss.md)
- [A write handled all training pairs of its documents in one step](pairs-stall-replicas.md)
- [An interrupted restore left a shard in its earlier state](partial-install.md)
- [A piped text file replaced the one before it](piped-file-replaces-earlier-file.md)
- [A resize's restarts failed searches, and its copies delayed a round](planned-restart-fails-searches.md)
- [Release 0.2.0 acknowledged the retry of a write that this release had refused](previous-release-acknowledges-refused-write.md)
- [A flag in a similar column was ignored](private-flag-in-metadata.md)
- [A renamed private file, or a private row with a new id, was shared](private-text-is-shared-under-a-new-id.md)
- [Build progress gave every member each bank's exact document count](progress-reveals-document-count.md)
- [A bulk load of prose failed default searches](prose-load-fails-searches.md)
- [Provisioning again overwrote the CA key, dropped revocations and revived removed tokens](provisioning-again-discards-secrets.md)
- [Provisioning restored a removed token, certificate or authority](provisioning-restores-removed-trust.md)
- [A put before a site's second restore misses the backup's private flag](put-before-second-restore-stays-shared.md)
- [The put history was bounded by rows](put-history-expires-by-rows.md)
- [Puts were paced by their number of documents and bytes, not by their cost](puts-are-paced-by-count.md)
- [Bulk puts delayed model downloads](puts-delay-model-downloads.md)
- [A query's identifier absorbed adjacent words](query-identifier-absorbs-neighbours.md)
- [Routes ignored the query string](query-parameters-ignored.md)
- [A resumed node refused a compliant member, and a restarted one doubled its quota](quota-reports-are-increments.md)
- [Legal phrases and groups exceed the read limit (open for phrases)](read-limit.md)
- [One read returned chunks of two versions of a record](read-mixes-record-versions.md)
- [At a rebuilt site, writes between two restores share a private document and lose a moved one](rebuilt-site-ignores-second-backup.md)
- [A restore into a rebuilt site ignored the writes before it](rebuilt-site-ignores-writes-before-restore.md)
- [Searches missed their best hits on templated text](recall-on-templated-text.md)
- [A receipt was issued while a removed node's disk held the text](receipt-ignores-removed-node.md)
- [A change of members or coverage after a lost registry let a version go backward](reconfiguration-after-registry-loss.md)
- [A refusal stopped useful retries, and did not stop useless ones](refusal-misdirects-retries.md)
- [A second upgrade discards the registry if the first was to 4c9f90c](registry-without-trigger-is-discarded.md)
- [A rejected private row left its stored copy shared](rejected-private-row-stays-shared.md)
- [A rejection's advice deleted a case's rows](rejection-advice-deletes-case.md)
- [The release gate accepts some harmful models (open)](release-gate-misses-declines.md)
- [A reload accepted an expired certificate](reload-accepts-expired-certificate.md)
- [After a reload, a gateway kept writing to replaced hosts](reload-keeps-earlier-address.md)
- [A list from before a restore outranked the newer list](remembered-list-outranks-newer-list.md)
- [A restored site reopened although acknowledged removals were undone](removal-is-acknowledged-before-its-copy.md)
- [The removal of a running audit file read as a digest mismatch](removed-audit-file-reads-as-mismatch.md)
- [A removed site let a version go backward](removed-site-serves-old-version.md)
- [`policy reopen` failed directly after a restore](reopen-races-policy-recovery.md)
- [A large site could not pass its check for revived deletes](reopening-times-out-at-large-sites.md)
- [A repeated delete fails while another shard is down (open)](repeated-delete-fails-with-other-shard-down.md)
- [A repeated delete removed another document](repeated-delete-removes-other-document.md)
- [A line with a failed condition took effect if its id was repeated](repeated-id-drops-failed-condition.md)
- [A repeated option lost its first value](repeated-option-is-dropped.md)
- [A retried resize undid a newer one](repeated-resize-applies-twice.md)
- [A repeated restore makes a later document private](repeated-restore-hides-new-document.md)
- [`replace` refused a dead node of an open site](replace-calls-reopened-site-closed.md)
- [`--replace-cases` deleted the copies of rejected input](replace-cases-deletes-rejected-input.md)
- [`replace` discarded the only copy of lost writes after its peers restarted](replace-discards-only-copy-after-restart.md)
- [`replace` discarded a stopped node's only copy of lost writes](replace-discards-stopped-only-copy.md)
- [`replace` accepted a peer with a corrupt log](replace-ignores-damaged-log.md)
- [After an upgrade, `replace` destroys the only copy of lost writes](replace-trusts-unflushed-closure-after-upgrade.md)
- [`replace` accepted a rolled-back peer](replace-with-rolled-back-peer.md)
- [Provisioning commands refused their input after changing files](replace-with-two-new-addresses-fails.md)
- [A replaced node's key stayed valid, and a restart forgot quota usage](replaced-key-and-quota-restart.md)
- [Each replaced node extended the erasure deadline](replacement-extends-erasure-deadline.md)
- [After an earlier restore from nothing, a lost shard never recovered](replacements-never-learn-earlier-restore.md)
- [A replayed training import made replicas diverge](replayed-import-diverges-replicas.md)
- [Listing access requests sent the analyst's name to every member](request-list-sends-user-name.md)
- [A restored and reopened site kept refusing all banks](reset-policy-replaces-backup-policy.md)
- [A resize discarded the progress of a running build](resize-discards-build-progress.md)
- [The first resize estimated its end in 5,049 hours](resize-estimate-counts-from-epoch.md)
- [A resize could remove every live node that other banks know](resize-keeps-only-dead-listed-node.md)
- [A resize promoted replicas without a term index](resize-promotes-unindexed-replicas.md)
- [A respelled case shared a private numbered row](respelled-case-shares-private-row.md)
- [A stopping node waited for the verification of a snapshot](restart-waits-for-verification.md)
- [Node restarts failed searches while the bank's gateways were down](restarts-without-gateway-fail-searches.md)
- [A restore from nothing accepted another consortium's backup](restore-accepts-other-signing-key.md)
- [A restore deletes a document that both the site and the backup hold](restore-deletes-document-that-backup-holds.md)
- [A restore from nothing forgot a fence](restore-drops-fence.md)
- [Every round failed after a restore of the consortium](restore-fails-every-round.md)
- [A restore into a rebuilt consortium dropped blocks and the training opt-out](restore-into-rebuilt-site-drops-policy.md)
- [A restore leaves documents needlessly private](restore-keeps-outdated-private-flag.md)
- [`backup restore` kept state that was older than the backup](restore-keeps-state-older-than-backup.md)
- [A restore from nothing dropped the restrictions of a site that had closed](restore-of-closed-site-drops-restrictions.md)
- [A restore kept outdated documents without counting them](restore-omits-unknown-order.md)
- [The plan of a restore had no placement](restore-plan-lacks-placement.md)
- [A restore made a declined access request pending again](restore-reopens-evicted-denial.md)
- [A restore revives the chunks of a row that was reloaded, then deleted or edited](restore-revives-chunks-of-reloaded-row.md)
- [A restored site showed its analysts deleted documents](restore-revives-deletes.md)
- [A reopening revived a token and an approval that ended before the backup](restore-revives-revocation-in-backup.md)
- [A restore left chunks of a private row shared](restore-shares-chunks.md)
- [After a restore from nothing, puts were shared despite `default_private`](restore-shares-default-private-puts.md)
- [A restore with a waiting version stops training and rollouts](restore-with-waiting-version-stops-training.md)
- [A case deletion with a restored key gets 200 and deletes nothing](restored-key-drops-case-deletion.md)
- [A retry under a restored key kept the row's legacy chunks](restored-key-skips-legacy-chunks.md)
- [Updates of upgraded or restored rows need shard 0 (open)](restored-rows-need-shard-0.md)
- [`--resume` skipped or rejected rows that the site lacked](resume-trusts-checkpoint.md)
- [A request of an interrupted load undid a later delete](resumed-load-revives-deleted-row.md)
- [Restores lost the weights of retired versions](retired-weights-lost.md)
- [The LangChain retriever discarded a filter](retriever-drops-constructor-filter.md)
- [The retriever dropped the notice for a list inside a filter value](retriever-drops-literal-value-notice.md)
- [A bulk put that was retried across an upgrade lost acknowledged lines](retry-across-upgrade-skips-lines.md)
- [A rollback's retry applied again after a lost registry](retry-after-registry-loss.md)
- [A retry after `backup restore` undid later writes](retry-after-restore-revives-delete.md)
- [A returned bank's versions are ignored, and their numbers reused](returned-bank-versions-ignored.md)
- [A reused idempotency key got 200 without effect](reused-key-is-acknowledged-without-effect.md)
- [A plan that was installed twice admitted an earlier disk](reused-plan.md)
- [A reused revision released unreviewed text](reused-revision.md)
- [A revived record escaped the reopening's check](revived-record-escapes-the-reopening.md)
- [After 5,000 revocations, a restore made revoked tokens valid](revocations-are-displaced.md)
- [A revoked token completed a request that was already open](revoked-token-completes-open-request.md)
- [A revoked token received a response that had waited for the audit log](revoked-token-reads-after-audit-wait.md)
- [Many rewrites lost events and stalled all watches](rewrites-misjudge-and-stall-watches.md)
- [After a rollback, the release gate rejected half of all rounds](rollback-resets-gate-origin.md)
- [A restore misjudged the order of a backup and a shard](rollback-reuses-log-indexes.md)
- [A rolled-back shard reused the position that its gateway saw](rollback-reuses-position.md)
- [A rollback activated a model above 1,024 dimensions](rollback-to-unservable-version.md)
- [`rolling-restart` reported a dead spare as restarted](rolling-restart-ignores-dead-spare.md)
- [A rolling upgrade deleted the first chunks of whole legacy rows](rolling-upgrade-deletes-legacy-rows.md)
- [A complete index showed as 0% built, and a waiting round named no bank](rollout-status-misleads.md)
- [A round reset an upload's lexical weight](round-resets-uploaded-lexical-weight.md)
- [One round unmasked the sums of four banks and of three](round-unmasks-two-sets.md)
- [The move of a row overwrites a put](row-move-overwrites-put.md)
- [Replacing a row is not atomic](row-replacement-not-atomic.md)
- [A record with `source: "row"` survived the deletion of its case](row-source-survives-case-deletion.md)
- [A running restore scattered the chunks of long records](running-restore-scatters-chunks.md)
- [`screen` cleared rows that it had not searched as meant](screen-clears-unsearched-rows.md)
- [A screened refusal trusted a revoked token, and could precede its audit record](screened-refusal-skips-checks.md)
- [Five faults of the SDK's calls](sdk-small-faults.md)
- [`search_batch` stayed at an isolated gateway](search-batch-does-not-fail-over.md)
- [`search_batch` gave up at once on `overloaded`](search-batch-retries-without-backoff.md)
- [A second header with a long column name is loaded as a row](second-header-is-loaded-as-row.md)
- [A second loss of every copy discards the policy](second-loss-discards-policy.md)
- [A second loss forgets case deletions](second-loss-forgets-case-deletion.md)
- [A second loss of one shard kept the closure id](second-loss-keeps-closure-id.md)
- [A site closed after an upgrade, a downgrade and another upgrade](second-upgrade-changes-site-id.md)
- [An upgrade after a downgrade closes an intact site](second-upgrade-closes-site.md)
- [A second upgrade discarded an intact SQLite registry](second-upgrade-discards-registry.md)
- [A test of segment sharing depended on the previous test's searches](segment-test-depends-on-earlier-searches.md)
- [A paused or cut-off gateway sent term hashes after `send_terms` was turned off](send-terms-copy-never-expires.md)
- [A new shard's directories were not flushed](shard-directories-not-synced.md)
- [A shard that was lost during the upgrade did not close the site](shard-loss-at-upgrade.md)
- [A short amount exceeded the read limit](short-amount-exceeds-read-limit.md)
- [A term of up to three digits exceeded the read limit](short-number-exceeds-read-limit.md)
- [A one-way outage of 2 s in `evaluate` failed a round](short-outage-in-evaluate-fails-round.md)
- [One failed download made the gate skip `origin_identifier`](short-outage-skips-origin-check.md)
- [A put that removed chunks timed out under a long lease](shortening-put-times-out-with-long-lease.md)
- [A node that was restarting itself ignored SIGTERM](sigterm-lost-during-restart.md)
- [Names with common words failed a search, and gave false watch events](similar-names-exceed-step-limit.md)
- [The simulation revealed every cut log](simulation-always-reveals-cut-logs.md)
- [`--filter site=` widened `--only-site`, and three smaller faults](site-filter-widens-only-site.md)
- [A site whose nodes all restart is missing until a gateway runs (open)](site-without-gateway-stays-unverified.md)
- [After a lost registry, a version that was never active was `retired`](skipped-version-becomes-retired.md)
- [One slow audit disk failed searches and stalled writes](slow-audit-disk-fails-searches.md)
- [A running load failed when a transformer began to build](slow-building-model-fails-load.md)
- [A slow follower stalls its shards when another node stops (open)](slow-follower-stalls-failover.md)
- [One slow disk at a leader stopped its site](slow-leader-disk.md)
- [One slow node throttled bulk loads](slow-node-throttles-bulk-loads.md)
- [Clients that read slowly were disconnected as stalled (partly open)](slow-readers-are-disconnected.md)
- [Search bodies had no memory bound](slow-search-bodies.md)
- [Slow training also failed the term statistics](slow-training-fails-statistics.md)
- [Small faults that testers had only suspected](small-faults-from-leads.md)
- [A snapshot or restart ended an erasure's wait for a reload](snapshot-ends-reload-wait.md)
- [Spellings of one string collided in filters, and a share filter leaked them](spellings-collide-in-filters.md)
- [A case deletion at a stale shard lost a document of another case](stale-case-deletion-loses-moved-document.md)
- [A reload kept another site's former placement](stale-foreign-placement.md)
- [A harmless replacement closed the site](stale-min-generation-closes-site.md)
- [A reload of an outdated consortium file stops the coordinator](stale-reload-stops-coordinator.md)
- [New documents got the vectors of lost ones](stale-vectors-after-shard-loss.md)
- [A stalled audit disk delayed a withdrawal by 30 s](stalled-audit-disk-delays-withdrawal.md)
- [One stalled replica stopped the build at all three](stalled-replica-stops-build.md)
- [A stalled node kept its site out of every round](stalled-trainer-never-replaced.md)
- [A stalled upload was not retried](stalled-upload-not-retried.md)
- [Status named a stalled audit disk only after 30 s](status-omits-stalled-audit-disk.md)
- [A steady upload of over 60 s timed out](steady-upload-times-out.md)
- [Documents with a true `metadata.private` stayed shared after the upgrade](stored-metadata-flag-stays-shared.md)
- [Unrelated files in a server's directories stopped cutovers, erasures and starts](stray-index-file.md)
- [A site accepted an access request while a loss closed it](submission-races-closure.md)
- [An old version of a row shared it](superseded-duplicate-shares-row.md)
- [A reversed resize succeeded, and advised wiping two of three replicas](superseded-resize-advises-wipe.md)
- [One surviving gateway stopped a restored consortium](surviving-gateway-record.md)
- [Small faults of builds](suspected-faults-of-builds.md)
- [A takeover among restored sites abandoned committed versions](takeover-abandons-committed-versions.md)
- [One bank's faulty link blocked a takeover](takeover-blocked-by-one-holder.md)
- [A takeover committed a version without its weights](takeover-commits-without-weights.md)
- [A term matched a part of another amount](term-matches-part-of-amount.md)
- [Text files with one name lost their case or each other](text-file-replaces-other-case.md)
- [An `erase` that timed out removes a later reload's training pairs](timed-out-erase-runs-during-reload.md)
- [The last token check ignored a search's deadline](token-check-exceeds-search-timeout.md)
- [A token was created although its audit record could not be written](token-created-without-audit-record.md)
- [A trailer whose row count reads as a flag rejects a valid row (open)](trailer-count-reads-as-flag.md)
- [A truncated file deleted rows, and its assumed flag hid others](truncated-file-deletes-rows.md)
- [An earlier version shared a row whose flag was truncated](truncated-private-row-is-shared.md)
- [A shard without a majority delayed the erasure of other shards' training pairs](unavailable-shard-delays-pair-erasure.md)
- [Loading an unchanged export again deleted training pairs](unchanged-reload-removes-pairs.md)
- [Documents of 0.1.0 were taken for chunks on a guess](unmarked-chunks.md)
- [One unreadable sector in a shard log kept a node from starting](unreadable-log-sector-stops-node.md)
- [A gateway that could not read `send_terms` ranked densely](unreadable-policy-ranks-densely.md)
- [After some losses, a restore left a private document shared](unrecorded-loss-shares-private-document.md)
- [An unrelated `*.sst` file blocked every erasure](unrelated-table-file-blocks-erasure.md)
- [Slow sites were dropped, and failed ones awaited](unresponsive-sites.md)
- [A bank that first starts after the upgrade is closed (open)](unstarted-member-closes-after-upgrade.md)
- [Two ids differed after a run with lost disks and restores (not reproduced)](untraced-ids-after-restores.md)
- [An upgrade is an outage, and the scale goals are not shown (open)](upgrade-outage-and-scale.md)
- [An upload with more than 1,024 dimensions stopped all search](upload-dimension.md)
- [Valid rows no longer loaded](valid-rows-no-longer-load.md)
- [Two invalid bodies got 500](validation-error-gives-500.md)
- [The vocabulary dropped words that every bank holds](vocabulary-drops-shared-words.md)
- [An idle gateway refused a search that had waited for its body or its version](waiting-search-refused-on-idle-gateway.md)
- [One user's waiting searches filled a gateway's connections](waiting-searches-fill-connections.md)
- [Refused, broad and retried creations of watches had side effects](watch-creation-faults.md)
- [Watches judged earlier writes under the current policy](watch-misjudges-policy-changes.md)
- [Watches and webhooks stopped unnoticed](watch-stops-unnoticed.md)
- [A webhook's signed URL was rewritten](webhook-url-is-rewritten.md)
- [A withdrawn approval read as declined](withdrawn-approval-reads-declined.md)
- [A workbook's flag or id was misread, so a row was shared or lost](workbook-flags-and-ids-are-misread.md)
- [The worker wrote into a live database](worker-writes-into-live-database.md)
- [A write succeeded after its own audit record had failed](write-follows-failed-audit-record.md)
- [Writes before a restore shared a private document and revived a case](writes-before-restore.md)
- [Upgraded data refuses its true shard count after one wrong start](wrong-shard-count-is-recorded.md)
- [An account that starts with `00` matched other branches' accounts](zero-padded-account-matches-other-accounts.md)
- [Zeros at the end of an audit log were not reported](zeroed-audit-tail.md)
