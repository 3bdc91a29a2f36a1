# A running load failed when a transformer began to build

**Found by** reading, with [the first transformer](../transformer-encoder.md#loading).

**Cause.** A put embeds its documents for the building version too. A load has sized its batches for the hashed encoder, and a transformer needs minutes for one.

**Fix.** A put of over 32,768 characters leaves a slow building version to the backfill, while the active encoder is fast and that backfill is running. The site so becomes ready only after the load.
A complete index stays complete, because the site may have reported it. The leader judges that by its own index, so a lagging one can make a ready site incomplete again. Only a unit test shows this; no real transformer was run.

**Still open.** The load fails if the version becomes active without the site, after `rollout_timeout_s`, or if the build completes in a pause of the load.
The SDK cannot send the failed batch again in parts: some lines may have been saved and then deleted by another client, and new keys would revive them.

**Tests.** `tests/node/test_slow_building_encoder.py`, and the expected failure in `tests/known_issues/test_builds.py`.
