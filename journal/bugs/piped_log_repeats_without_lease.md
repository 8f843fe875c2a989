# Without a lease, each line of `haul log` saves the whole log again

**Found by** an independent test of the agent's clients.

**How it shows.** The agent lacks `CAP_LEASE`, as in a container by default, and `haul log` runs as another user. After 2 s without a line,
the open log is sealed. The next line starts a version with the whole file again: a log of 100 kB and four lines became five versions of 100
kB. Joined versions repeat lines, and a part of 64 MiB would be sent again for each line.

**Cause.** `RuleSet::add_piped_log()` (`src/truck/agent/core/rules.cc`) keeps the settle time of 2 s, and `update_content()`
(`src/truck/agent/capture/log_reader.cc`) takes a refused lease for a closed file. The marker's `flock` shows that the writer is alive, but
the agent does not test it.

**Fix.** `haul log` holds an open file description lock on one byte of each file that it writes, at offset 2^62, and `probe_writers()` tests it with `F_OFD_GETLK`. That needs no
privilege, follows a rename, and also works with `detect_writers = false`, where the agent deleted the open log.

**Rejected.** The marker's `flock`: a test has to take it, which could refuse a starting `haul log`, and it does not tell which file is open. Any write lock as evidence: a
database's locks would override `detect_writers = false`.

**Test.** `test_idle_piped_log_is_saved_once` in `tests/test_piped_log_without_lease.py`.
