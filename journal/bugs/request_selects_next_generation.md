# A request selected the generation that follows a truncation

**Found by** `RequestedLogTest.LogThatIsTruncatedWithoutACopyIsSavedFromItsCapture`, in 4 to 31 of 100 runs, when it truncated the log after 100 kB had been committed.

**How it showed.** A log was truncated just after a request arrived. The request saved the requested generation, but also matched the next one.

**Cause.** The first guess was that no read had seen the log intact since the request. But a request starts such a read at once. The agent dates the next generation by that
read, on the precise clock, and the request then took the earlier of this date and the modification time, as it must for a copied file. The kernel dates a write by its last tick,
so a write within 4 ms of the request looked older than the request. On FAT that window was 2 s.

**Fix.** A log's modification time counts only if it is more than 2 s before its creation. A truncation between the request and the end of its first read still selects both
generations, since it may have preceded the request.

**Tests.** `RequestTableTest.GenerationAfterTheRequestMayHaveAnEarlierCoarseModificationTime`. `truncate_requested_log()` waits for 100 kB again.
