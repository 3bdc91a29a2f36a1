# A new user's trial

## Problem

Tests use a feature as its author expects. This trial, run by a model, followed the README and the docs through the
parts that only tests had used. All local runs had two cores of a shared machine.

## What was run

| Part | How | Result |
|---|---|---|
| Deployment guide | A wheel installed in a Debian 12 container with systemd 252: two banks, three coordinators and three etcd members as 13 units | `systemd-analyze verify` and `preflight` passed. Load, round, renewal and reload worked. A round completed without the leading coordinator and one etcd member. |
| Rolling restart | `rolling-restart` of 5 units; `cluster restart` of 21 processes | 0 of 466 and 0 of 2,846 searches failed or missed a site, without retries. No write failed. |
| Killed node | SIGKILL under systemd | Restarted by its unit; 0 of 319 searches failed |
| OIDC | The documented configuration and a mock issuer | Valid tokens worked and were audited. A wrong issuer, audience, expiry or role was refused with its cause. |
| Late site | One of four sites down through a round and a cutover | The cutover followed `rollout_timeout_s`. Searches named the site. It served the new version once its processes had started. |
| Alerts | Prometheus 2.42 with the unchanged durations | 9 of 22 fired for real faults: SearchesFailing, SiteMissing, ProcessDown, NodeDown, ShardWithoutLeader, DiskSpaceLow, ReloadFailed, SiteUnreachable, RoundFailed |
| Runbook | The sections on a missing site, a stopped gateway or node, a lost quorum, a failed reload and a failed round | Each led to the cause. The disk of DiskSpaceLow was not enlarged. |
| Dashboard | Its 23 queries, sent to that Prometheus | All returned data; two only while a version is building |
| Console | Chromium at 1,120 and 390 pixels, light and dark | Search, access request, review and the consortium view during a build worked |
| Loader | 136 variants of a CSV, a JSON Lines and a text file | No misread. The 13 rejection messages that were read name the cause. |
| LangChain | The documented example, `batch`, a chain and a retriever tool | Worked |
| Term index | Its directory removed on one node of 250,000 documents | Rebuilt in 8 s |

## Found and fixed

| Finding | Change |
|---|---|
| Searches failed during the first cutover to a transformer | A child process ([transformer-encoder.md](transformer-encoder.md#searches-during-the-first-cutover)) |
| With a transformer on a CPU, a load of 2,500 documents saved nothing | The SDK sizes its batches ([transformer-encoder.md](transformer-encoder.md#loading)) |
| The retriever returned an empty list, documented as "every site was searched", when sites withheld a filter's field | It raises, and reports `withheld_sites` |
| The command line printed "4 of 4 sites searched" above three `NOT SEARCHED` lines | Withholding sites are not counted |
| The console had no filters or grouping | Added, with withholding banks in the amber banner |
| An OIDC user with two roles got the console pages of one | `/v1/identity` lists all roles |
| A URL or header above 8,190 bytes got a plain-text 400. An OIDC token with 400 groups has 14,312. | The limit is 64 KiB |
| A term index rebuild was invisible, so a rolling restart did not wait for it | It makes the site unhealthy |
| A kit copied as root was unreadable, and `systemctl reload` still succeeded | The guide has the `chown`, and `tenbridge status` shows a failed reload |
| Copying a kit overwrote the OIDC settings made on the host | The guides say to edit the provisioning directory |
| etcd refused members whose source address differed from their certificate | Stated in the guide |
| The guide lacked the commands to install, and a first request | Added |
| A client's oversized searches counted towards the critical SearchesFailing | Excluded |
| The runbook promised exit code 2 for a bad configuration file, which gives 1 | Corrected |
| `systemd-analyze security` rated the units 8.4 of 10, "exposed" | 3.7. The results above are with the stricter units. |

## Left

- **Grafana has never rendered the dashboard.** The package sources at hand had no Grafana.
- **The GPU path has never run.**
- A URL or header above 64 KiB still gets plain text. Changing that needs aiohttp's private classes.
- A site without a quorum shows its active index as "0% built", beside the lines that name the real cause.
- `tenbridge round` retried silently for two minutes when a majority of the sites was down. Since then, the SDK logs the cause of a long retry.
- The console has no redirect to an OIDC provider; users paste a token.
