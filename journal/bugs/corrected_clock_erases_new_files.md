# A server kept the wall clock of its start

**Found by** an independent test of the core, `core/corrected_clock_erases_new_files.py`: after a clock that was 100 days behind had been
corrected, `erase --older-than 90d` removed a file that had just been saved.

**Cause.** The store read the wall clock once, and added its run time. Completions, manifests, idle prefixes and the archive's scrub all
take their time from it.

**Fix.** `Store::open()` takes a function, which the store calls at each use. The simulation keeps a clock in virtual time.

**Cost.** None. A file that completes while the clock is wrong still has the wrong time.

**Test.** `test_a_completion_is_dated_by_the_corrected_clock`.
