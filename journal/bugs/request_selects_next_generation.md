# A request can select the generation that follows a truncation (open)

**Found by** `RequestedLogTest.LogThatIsTruncatedWithoutACopyIsSavedFromItsCapture`, in 4 of 100 runs on a loaded machine, when it truncated the log after 100 kB had been committed.

**How it shows.** A log is truncated just after a request arrives. The request saves the requested generation, but also matches the next one, although
`docs/fleet.md` says that a later generation does not count. Nothing is lost.

**Cause,** from the code. A generation's creation time is the last time at which a read saw its predecessor intact (`intact_system_time`). Without such a read since the
request, the new generation looks older than the request.

**Test.** None now. `truncate_requested_log()` waits for 2 MB, which avoids this window in four tests; an independent check judged that weaker. The fix should restore 100 kB.
