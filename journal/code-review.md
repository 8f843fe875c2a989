# Code review before 0.1.0

A reader who had written none of the code looked for lost data, wrong answers, files with several
jobs, layers that reach upward, repeated logic and dead code.

## Method

| Aid | Result |
|---|---|
| Reading: nearly all of `storage`, `exporter`, `agent`, `base` and `cluster`; the main paths of `upload`, `server`, `tls`, `mptcp`, `wire`, `cluster_runtime` and `library` | Every defect below |
| The include graph against the CMake targets | Two undeclared dependencies; now `tests/test_layers.py` |
| A search for six repeated lines | 98 pairs, nearly all lists of fields or constants. It missed the real duplicates, which were worded differently. |
| A search for the same function name or system call in several files | The duplicates below |
| Names that occur once, and symbols that no object file imports | Nine unused functions or fields, all removed |
| Test bodies without an assertion | 20 candidates, which delegate to a fixture or a function that raises; none was changed |

`congestion`, `tcp`, `emulator`, `emulation`, `simulation`, `history`, `load` and the packet I/O of
`runtime` had only the mechanical checks.

## Defects

| Defect | Effect | Fix |
|---|---|---|
| An export directory on tmpfs, or an empty mount point, allowed eviction | The only durable copy was deleted | See [export](export.md#two-wrong-defaults-found-in-review) |
| A cluster answered during an index rebuild | "Not found" for a saved file | The same |
| A replica's data directory started without `[cluster]` | It committed after one sync and called other replicas' uploads absent | Refused with exit code 2. The key for this check was public and documented, but nothing read it. |
| A former replica compared only its stored bytes before erasing a record | The last record of an evicted upload could be erased | It compares the exported size too |
| A truncated S3 listing without a continuation token ended the listing | An incomplete rebuild was reported as finished | A temporary error; no test, since MinIO never sends one |
| `disk_errors_total` claimed to count failed reads, and did not | A bad sector raised no alert | Counted; the simulated disk can now have one |
| A failed read of one upload counted as an outage of the target | All exports waited up to 30 s for each of its retries | Only that upload waits |
| A wrong bucket or secret showed only at the first upload | A broken deployment looked ready | A probe at start-up |
| The library logged through spdlog's default logger | Warnings on the host program's stdout | They go to stderr |
| `haul send` had its own escaping, for ASCII control characters only | U+009B in a name reached the terminal | It uses `escape_unprintable()` |

## Structure

| Finding | Change |
|---|---|
| `load` and `local_cluster` linked the whole server for its admin client | A new layer, `admin` |
| `exporter` depended on `runtime` for `FileDescriptor`, and lower layers closed descriptors by hand | `base/file_descriptor.h` |
| `tls` used `mptcp`, and `upload` used `storage/ingest.h`, undeclared | Declared; the second through a header-only target, so a truck does not link the store |
| Seven exponential backoffs, two directory locks, two directory syncs, two write loops, two byte formatters, three escapers, seven JSON calls | One of each in `base` |
| Three lists of the networks' names | `list_network_kinds()` |
| Two copies of the test file and the reply log | `storage/testing/test_upload.h` |
| The upload client also built and scheduled the truck's report | `ReportSender` |
| `ConnectionSet` also summed traffic and kept the commit timeout | `PathTotals`, `CommitTimeout` |
| `Lane` also kept the suspension and its probe | `LaneSuspension` |

## Left as it is

- `LinkController` is the largest file, with about 520 lines. Its modes share most of their state, and
  any split needs the fairness measurements again.
- `mptcp::Connection`, `tls::Session` and `ConnectionSet` are each one class in several files.
- `tls` protects records itself with OpenSSL's keys and ciphers, which is more code to trust than
  `SSL_write()`. Its tests interoperate with OpenSSL.
- The three libcurl clients (S3, etcd, admin) differ in TLS, timeouts and reuse of connections, and
  share about ten lines.
- `get --partial` of an evicted prefix checks only its length. No hash of a prefix is stored, so a check
  would change the stored format.
- A read error such as `EIO` counts as temporary and never marks a copy as damaged, so a cluster does
  not replace a copy on an unreadable sector; reads use the other replicas, and an alert
  fires. Marking it would stop the
  export of a single server's only copy after one transient error.
