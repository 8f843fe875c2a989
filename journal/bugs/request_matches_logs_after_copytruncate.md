# An open request also matched the logs that started after `copytruncate`

**Found by.** Independent test of the requests.

**How it showed.** A log of 0.84 MB was requested over a metered link that was slower than its writer, and rotated every 15 s. After 80 s the
request was still open, and 4.7 MB were sent. 0.2.0 stalls too.

**Cause.** A request selects files by their birth time, which a truncation keeps.

**Fix.** The agent reports each truncation to the requests. One that has seen the log intact since its arrival stores the file's identity,
and matches no later log in that file. A log that had reached its requested size before the truncation counts as saved.

**Rejected.** Relying on the request's progress, which is updated once a second, missed an earlier truncation.
Dating the new log needs a clock that neither steps nor falls back after a crash; a wrong date would omit an existing log.

**Cost.** `RequestRecord` has one more field. If the truncation comes before the agent has looked at the log again, or cannot be told from a write
below the sent length, the request also covers the next log, since that may have existed at its arrival.

**Test.** `RequestOmitsTheLogThatStartsAfterATruncation`, which failed without the fix,
`LogAfterATruncationMatchesOnlyALaterRequestAcrossARestart` and `LogThatIsTruncatedAfterItsCommitCountsAsSaved` of `RequestedLogTest`.
