# The admin API and `haul status`

## Transport

Operators use HTTPS over kernel TCP, with Boost.Beast on the server and libcurl in the client. The multipath stack would need
`CAP_NET_RAW` on a workstation, and would fail together with the thing that the operator wants to inspect.

## From a binary codec to JSON

Release 0.1 used the project's binary codec, because a file name is any sequence of bytes and JSON cannot hold that. Nothing
but `haul` could call it, and its positional encoding could not gain a field. Release 0.2 uses JSON, with `name_hex` for the
rare name that is not UTF-8.

| Question | Decision |
|---|---|
| Names in the path or in the query | The query. curl and browsers normalize `..` and `//` in a path, and a name is data |
| Unknown parameters | Refused. A misspelt `keep_exported` would otherwise delete the objects |
| An unknown path | Status 404, but without the cause `not_found`, so an older server never makes a file look absent |
| Who verifies the SHA-256 | The server for a whole version, since curl does not; it truncates the response on a mismatch. `haul get` joins ranges and verifies them itself |
| An error in mid-response | HTTP can only close the connection. The client requests the remainder, and that request gets the typed cause |
| `get --follow` | The client polls every 100 ms. An endless response would end at each restart of the server, and would need a subscription at every replica |
| Later roles and requests | Routes are one table, each request carries the client's identity, and only methods other than GET change anything |

## One answer from any server

A truck reports only to the server that it is connected to, so at first `haul status` listed a third of the fleet on each of
three servers, and with a fixed map it showed a dead server as `active`.

| Option | Cost |
|---|---|
| The client asks every server | The map has no admin addresses, and an operator may reach only one server |
| Replicate the reports | Constant traffic, for data that is read a few times a day |
| **The answering server asks its peers, on demand** | One message to each server for each page, and 2 s if one is silent |

A merged page ends where the first server's page ends, since that server may know later names. The first call finds the
silent servers, and the pages skip them; otherwise each page would wait for the timeout.

The list was also only in memory. After a restart, the truck that had been silent for a day with a backlog, which is the one
that matters, disappeared along with its alert. It is now a checksummed file. Losing that file loses no upload, so damage
only logs a warning.

A trial in a tunnel showed two wrong answers. A truck counted as in contact while its connection existed, which is 90 s
after its last link fails. And the merge preferred a connected server, so the report on a dead connection hid the newer one.
Contact now means a handshake or a report, and the newest report wins.

## Speed

`benchmarks/admin_cost.py`; the current figures are in `docs/performance.md#operator-commands`.

The following was measured with the binary API. `get` requested one block of at most 4 MiB at a time, so the server's disk read and the transfer took turns. It now fetches
ranges of 16 MiB on three connections. For 1 GB, five runs each on an idle machine: 3.05 s (2.56-3.21) with one connection,
and 2.07 s (2.01-2.22) with three. SHA-256 alone would take about 0.7 s. The rest was not profiled after the change; the
server encrypts all responses on one thread, with one system call for each record.

`list` now requests the next page while it formats the last. That gain was not measured by itself. The client's CPU time was
a fifth to a quarter of the elapsed time; the rest is the server's scan of the index, in small reads.

With JSON, against release 0.1.1, alternately and three times each on a machine with a load average of 33:

| Seconds | 0.1.1 | JSON API and the new coordinator |
|---|---|---|
| `get`, 500 MB | 1.36-1.41 | 1.12-1.17 |
| `list --json`, 50,000 uploads | 0.31-0.42 | 1.56-2.13 |
| The client's CPU time in that | 0.09-0.14 | 0.47-0.65 |

`list` was five times slower. Seconds for 100,000 uploads; the machines' speed varied by a factor of two within the hour, so compare only
within a row:

| Change | Before | After |
|---|---|---|
| RapidJSON writes and reads pages without nlohmann's trees, which took 39% of the server's time; the coordinator moves records instead of copying them | 3.8 | 1.7 |
| Readahead in the index, whose 32 direct reads per page looked like half of the time under strace. They were not, and each block is stored twice, so it read twice the bytes. Removed | 1.7 | 1.8 |
| The server reads the next page while it formats and sends the last | 0.75 | 0.50 |

A cache of pages by cursor would give a later listing an older page. The cursor therefore has a random id, and only that listing gets it.

Alternating with 0.1.1 on files from `haul send`: 0.73 to 0.80 s against 0.40 to 0.55 s. Each such name also has a reservation record;
without those it is 0.46 s. What remains is the decoding and the quorum check of each record on the ingest thread, spread over
many functions.

On three servers, 100,000 files took 2.1 to 2.6 s at `-O2`, above the target of 2 s. A fifth of the ingest thread's samples were in a tree of reply counts, which each page filled with
every partition. With a hash table, and the page's vector reserved, the median of six alternating runs fell from 3.8 to 3.3 s (3.5 to 5.1 against 2.6 to 3.8). That was at `-O1` on a host with a
load average of 600, so the gain is uncertain, and `-O2` was not measured again. The rest is the copying and merging of each record's states.

## A crash in a dependency

The fuzzer of the requests aborted within seconds on an input that ended with the byte 0xD2. The first guess was a bug of fmt
9.1, but a program linked with libfmt alone escapes that byte correctly. Debian 12's libspdlog exports weak copies of fmt's
functions that fail an assertion on it, and they win if libspdlog is loaded first. `haul` did not crash, because it happened
to export copies of its own; a smaller program would have aborted on logging a Latin-1 file name. Every target now links
libfmt first, and the input is a seed of the fuzzer.

## Limits of a request

A server does not begin a change that has waited there for 5 s, or whose client has closed or half-closed the connection. Each line of `access.log` is synced, and a request fails with 503 if that takes over 5 s. A log shipper may move or replace the files. While stderr is unread, messages beyond 1 MiB are only counted.
