# Status omits problems (open)

**Found by** independent tests of the operator's tools, of the known limits and of the console.

**Symptom.** `healthy` was true while every search got 503, because another bank lacked a shard other than 0 or was rebuilding its
active index, or because the site itself was closed. A second gateway's failed reload was not listed. A site without a quorum
showed its complete index as "0% built", and was green in the console. A waiting round named no bank.

**Cause.** The status probe asks only shard 0 and checks no index. `healthy` is derived before the nodes' problems are added. The
command asks one gateway, which reports only itself. `fraction` counts only replicas that have caught up. A round's record has no
field for awaited sites.

**Fix.** None was tried, for lack of time.

**Expected failure.** The six tests of `tests/known_issues/test_status.py`. They check what the console receives, not its page.
