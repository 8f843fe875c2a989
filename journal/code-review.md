# Code reviews

## Before 0.1.0

A reader who had written none of the code looked for lost data, wrong answers, files with several
jobs, layers that reach upward, repeated logic and dead code.

### Method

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

### Defects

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

### Structure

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

### Left as it is

- `LinkController` is the largest file, with about 520 lines. Its modes share most of their state, and
  any split needs the fairness measurements again.
- `mptcp::Connection`, `tls::Session` and `ConnectionSet` are each one class in several files.
- `tls` protects records itself with OpenSSL's keys and ciphers, which is more code to trust than
  `SSL_write()`. Its tests interoperate with OpenSSL.
- The three libcurl clients (S3, etcd, admin) differ in TLS, timeouts and reuse of connections, and
  share about ten lines.
- An evicted prefix had no checksum, and a copy on an unreadable sector was not replaced. Both were
  fixed later; see [export.md](export.md) and [read-errors.md](read-errors.md).

## The changes after 0.1.0

Again by a reader who had written none of them. The changes to `storage`, `exporter`, `cluster`,
`cluster_runtime`, `admin` and `agent` were read whole, those to `upload`, `mptcp` and `tcp` in part.

### Defects

**An intact evicted prefix could be discarded.** The coordinator ends a generation when two replicas
are unrepairable and hold less locally than the export target does. But the flag has a second cause,
uncommitted bytes *after* the prefix that nobody can supply, and it survived an eviction. A returning
truck then ended the generation with "the exported prefix is missing or altered", and the committed
bytes were lost unless it sent them again. `EvictedPrefixTest` reproduced it. The flag is now cleared
whenever more bytes come to depend on the target, and a read error cannot set it while any do. A
replica of release 0.1.0 still keeps the flag for the 12 s of its cache entry.

**The condition of P7 had become untrue.** If one disk of a committed prefix is wiped and the other
fails its reads for 30 s, `list` gives a shorter prefix until the error ends; release 0.1.0 answered
"unavailable". A restarted replica cannot tell this from bytes that it never acknowledged, and waiting
blocks a truck permanently after one bad sector. The behaviour stays, since nothing is deleted and a
truck that knows its offset waits. A test now holds both properties, and the guarantee states the case.
A durable note of the unacknowledged size would remove it, at the price of a format change.

### Suspicions that were wrong

| Suspicion | Why not |
|---|---|
| The copy id of replaced extents is reused after a crash, and its reclamation frees live data | The totals are in the same journal record |
| An erased key is dropped while an older table holds its value | Every key is in its table's Bloom filter, and a concurrent merge only removes keys |
| The journal's zeros stop removals on a full disk | The write fails, its blocks are freed, and a new file follows; now a test |
| An outage of the target, a wrong secret or a missing mount ends a generation | Only `NoSuchKey`, `ENOENT` on a mounted target, a short object and a wrong checksum are permanent; the outage is now a test |
| Release 0.1.0 misreads files that end in zeros | Three servers were upgraded and rolled back one at a time, with uploads through each server at each step: 154 files, 10 files with zeros, no error |
| The new supervision replaces a server sooner than before | It restarts the timeout in every case in which the old one did |

### Changed tests

One had become weaker: the check of the space that eviction frees had gained a wait of two minutes,
which also delayed the check of the unprocessed set. Both are immediate again, with the old limit, and
only the journal's trailing zeros are subtracted. The progress monitor's new start-up allowance is the
minimum of the old one and another, so it is stricter. The other changes add cases.

### The slow-replica benchmark

The comparison had three biases, all in the product's favour, and one blind spot.

| Fault of the method | Change |
|---|---|
| A connection's first files, with their slow start, fell into the first healthy interval only | Each truck's first three files are omitted, after a warm-up of 15 s |
| The first second of each fault was omitted, so a system that waited until it had detected the slow replica passed | The faulty interval starts with the fault, and the 3 s after it are reported |
| At 55 ms, 71 of the median's 74 ms are spent on the link, so 20% allowed the commit's p99 to more than double | The rise is also given without the ideal time |
| A lasting effect of the first fault would raise the control too | The first healthy interval is reported apart |

`tests/test_fleet_report.py` has a synthetic case for each. To show that the benchmark can fail, a
temporary patch made `try_complete()` wait for three verified copies. Each cell is the p99 in ms,
healthy and with one slow replica, on a shared machine:

| Build | No added RTT | 55 ms | 55 ms, minus ideal |
|---|---|---|---|
| Waits for three, 3 faults | 15.3, 383 (+2,403%) | 86.9, 455 (+424%) | 13.3, 384 (+2,776%) |
| Unchanged, 6 faults, light other load | 13.1, 15.2 (+16%) | 84.8, 85.4 (+1%) | 10.2, 11.8 (+15%) |
| Unchanged, 6 faults, heavy other load | 30.2, 31.2 (+3%) | 100.9, 96.4 (-5%) | 29.5, 24.6 (-17%) |

So no commit waits for the slow replica. The 20% itself is near the method's resolution: without added
RTT, the even and odd healthy intervals differed from their pooled p99 by 3% in one run and by over 20%
in the others. The benchmark slows only `fdatasync()`, not a replica's network or processor.

### Left as it is

- Each read of an evicted prefix fetches its whole checksum list, which is 32 bytes per 4 MiB. That
  doubles the traffic at 512 GiB.
- Zeros that end a segment at a restart, at most 1.25 MiB, stay until the segment is removed.
- `LinkController` has grown to about 580 lines, and `connection_set.cc` to 500.
- The search for repeated lines found no logic that the changes wrote twice.
