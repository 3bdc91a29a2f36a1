# Web console

## Problem

An analyst's worst outcome is "no matches" while the relevant bank was down. The console also shows other banks'
ids, metadata and justifications, which must stay text.

## Decisions

**Coverage comes before hits.** Each search clears the old list and shows one of three banners. An empty list repeats
the missing banks in its own sentence, and a failed search has no list.

**No framework.** One function builds elements from text nodes. The Content-Security-Policy requires Trusted Types
and allows no policy, so a later `innerHTML` fails in the browser test.

**The overview goes through the gateway.** The coordinator's HTTP API needs the operator's token, which can also start
rounds. Gateways use their certificates and ask all coordinators at once. The answer is not cached, because a cached
`active_version` could be older than a search that has already been answered. Build blockers are removed: they name
nodes and count documents.

## Measurements

Four sites on one shared machine.

| Operation | Time |
|---|---|
| First page load in a new browser context (3 loads) | 0.16 to 0.9 s |
| Search with 100 results, from typing to the first hit, with the browser driver (1 run) | 54 ms |
| `GET /v1/consortium` (median of 30) | 3.0 ms |
| `Client.search` and the LangChain retriever, k = 4 (medians of 30) | 2.0 and 2.3 ms |
| The same, k = 500 | 6.6 and 10.5 ms |

## Found in review

The browser tests had passed before these were noticed.

- A document with the query's identifier appeared in both lists, with two "Request access" buttons.
- "Decline" is the review dialog's first submit button, so Enter on a checkbox would have declined the request.
- "-0.056 on 5" did not read as a change on five queries.
