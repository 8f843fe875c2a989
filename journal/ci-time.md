# The time of CI, and of one edit

## Problem

CI took 42 minutes on 32 cores. Its seven stages ran one after another, although the system tests mostly wait, and it compiled two old releases.
This continues [Fitting CI on two cores](ci-cost.md).

## What each change gains

All times are from a 32-core machine that other builds loaded, so they are rough.

| Change | Before | After |
|---|---|---|
| `HAUL_FIELDS` as templates: CPU time of seven files at `-O1` | 39.6 s | 28.9 s |
| A precompiled header of the libraries alone: `replica/repair.cc` | 6.5 s | 5.7 s |
| `extern template` for `fmt::detail::vformat_to` in it: `loss_reporter.cc`; `document_service.cc` | 5.1 s; 8.4 s | 1.8 s; 6.1 s |
| Four shards for each unit test program: the agent's I/O tests | 70 s | 36 s |
| A private `/dev/shm` for each test worker: one test of a stored sample, with its wait for the lock | 50 to 80 s | 4 to 8 s |
| Stored samples in place of the programs of 0.1.1 and 0.2.0 | two old builds | one, of 0.2.1 |

The stages now run at once. Compilers, linters and models have the scheduling policy `SCHED_IDLE`, so they take only time that no test wants. The
fuzzers run for a fixed time and the sanitizers' tests have timeouts, so those keep a normal priority. The two overload scripts need an idle machine, and wait
for a lock that the other stages share. A first run with eight builds beside it took 23 minutes, and no test failed for the load.

## From 27 minutes

CI grew back to 1,635 s: 1,170 s in which the processors were nearly always busy, then 453 s of five `exclusive` tests. Another order cannot shorten the first part, so it needed less work.
The figures are CPU times of single runs on a loaded host.

| Change | Before | After |
|---|---|---|
| Tests in unity sources: clang-tidy on eight files of the cluster | 99 s | 22 s |
| The same files under ASan | 157 s | 77 s, and 1.1 GB in place of 0.6 |
| Distinct names in unnamed namespaces | Nine unity sources of the product were compiled twice, in up to four stages | Not timed |
| Exclusive tests three at a time, each on ten processors of its own | 453 s | About 190 s, estimated from single tests |

All 210 files of tests and fixtures had been compiled singly, by accident: CMake excludes a file with its own `COMPILE_DEFINITIONS` from unity sources. In a unity source, clang-tidy no longer sees
unused using-declarations, so `scripts/lint.sh` now searches for them, in the product's files too.

`make check LAYER=server/cluster` takes 23 s after an edit of `replica/repair.cc`, at a load average of 234 (one run).

Ten processors are one for each busy thread of the largest exclusive test, which uses 3.1 on average. Two of the memory tests also passed side by side on four each, in 122 s.

## Wrong guesses and options not taken

- The library headers seemed to be the cost of compilation. A trace showed the project's own: `messages.h` alone took 2.4 s, most of it in tuple
  types for structs that the file never encodes. And each file that logs compiled fmt's whole formatter again, since fmt 9 declares no
  `extern template` for it.
- `-O0` was slower than `-O1` for one file (8.5 s against 5.7 s), and `-Og` no faster.
- The precompiled header serves only `make check`. The release build must show that each file has its includes, unity builds already share their headers, and
  the `extern template` relies on a symbol that libfmt exports without promising to.
- Starting the longest system tests first could gain at most 100 of 600 s, and needs a private interface of pytest-xdist.
- The first lanes put the linters behind the models, whose three largest checks are single-threaded. The models now have their own.
- The models' verifiers gain little from other flags. `commit` runs for 23 s at `-O1`, 25 s at `-O2`, 21 s at `-O3`, 23 s with `-DNDEBUG` and 23 s with `--pack-state off`; `handoff` for 29 s, and 26 s at
  `-O2`, which compiles 1 s longer for each of about 500 lines. Clang's `-O2` gains 4 to 6 s on those two, and compiles 3 s longer.
- The stage `test` seemed to use 29,500 s of CPU time. Bash's `time` had added every other stage that ended meanwhile.
- Building TSan's program before the linters run would fill the end better, but would move its timed tests into the busiest minutes.
