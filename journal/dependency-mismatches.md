# What the code assumed about its libraries

A review compared the code with the source of uvloop, rocksdict, msgspec and aiohttp. It found seven wrong or unguarded assumptions.

## One slow name blocked every connection by name

A connection attempt is cancelled after 3 s and repeated, but libuv cannot cancel a running lookup and runs only two at once. The retries of
one name therefore filled the queue that every other bank's name, etcd and the OIDC issuer share.

| Option | Result |
|---|---|
| A larger `UV_THREADPOOL_SIZE` | Not tried. Retries fill a pool of any size. |
| `aiodns` | Not tried. It bypasses NSS, so it resolves differently from the bank's other software. |
| One thread per lookup, at most one lookup per name, and the last addresses as a fallback | Chosen. With 40 hanging names, each tried three times, a healthy name connects, and each hanging name has one lookup. |

uvloop's `create_connection` does not call the loop's `getaddrinfo` method, so overriding that covers only aiohttp, and peers resolve explicitly.
A wrong guess: that only names reach the override. `sock_connect` passes it IP addresses, which now bypass the threads.

The last addresses are used while the name server is silent or reports a temporary failure, and dropped after any other answer.
TLS verifies the peer, so an outdated address cannot reach another party.

## Snapshot installation held the event loop

Opening a shard reads every id. The database cannot be opened in a thread and then renamed, because RocksDB keeps its path, and it cannot be
renamed first, because the snapshot may become unnecessary meanwhile. So a thread opens the download read-only and builds only the row table, in
slices of 0.3 ms. The event loop then renames the directory and opens it with that table.

3.75M rows in entries of 125, three alternating runs on a busy machine:

| | Total, s | Longest pause of the event loop, ms |
|---|---|---|
| In the event loop | 1.97, 1.60, 1.36 | 1,971, 1,600, 1,360 |
| Row table in a thread | 3.62, 3.04, 3.13 | 280, 33, 36 |

The pauses between slices double the total. The 280 ms were not investigated. The records had 20 bytes, so a real shard has more table files to open.

## The others

- **msgspec ignores surplus array fields.** Log commands, replication messages and search options now refuse them. Maps still ignore unknown
  fields, because stored maps may hold removed ones. An unknown replication message is dropped alone, instead of with the payload of all shards.
- **A Rust panic is no `Exception`.** It ended a scan thread, and would bypass about twenty other handlers. `translate_errors` turns it into `OSError`
  at the boundary, and the scan threads survive any exception. No real trigger is known.
- **`scan_row_ids` suppressed every error,** so the placement check could pass without reading an id. Only corruption, which opening the shard repairs, is suppressed now.
- **rocksdict and aiohttp are pinned exactly.** Erasure needs RocksDB to write a new MANIFEST at every change, and the HTTP protocol uses seven
  private attributes, which are checked at import.
