# After a restore from nothing, puts were shared despite `default_private`

**Found by** a tester.

**How it showed.** The setting was turned on after the backup. Retrying loaders saved documents between the nodes' start and the gateway's offer of its policy copy: 2 of about 25 restores shared some, and the policy then showed the setting.

**Cause.** An installed shard accepts writes at once, under the backup's rules. The gateway offers its copy on a timer of its own.

**Fix.** A node accepts no write before the gateway's position report, so that report now names the revision of a copy with `default_private`. A shard that has lost data refuses puts while such a copy is newer than its node's policy, or precedes the closure.

| Option | Why not |
|---|---|
| Installed shards refuse writes until a gateway accepts them | Gateways of 0.2.0 would never do so |
| Save such puts as private | It would hide documents at a site that has since turned the setting off |

**Cost.** Puts wait for about a second after such a restore. A gateway of 0.2.0 reports nothing.

**Test.** `test_put_waits_for_the_default_private_that_the_backup_lacks` in `tests/backup/test_running_gateway.py`.
