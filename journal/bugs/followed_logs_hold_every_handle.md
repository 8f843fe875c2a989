# Followed logs held every handle of a truck

**Found by** the control runs of [a second attempt at admission](slow_trucks_collapse_throughput.md).

**How it showed.** With default limits, 900 active trucks on one packet thread and an RTT of 700 ms, an agent with 8 followed logs saved
none of 200 small files in 90 s. Without the logs it saved all in 76 s (one run each).

**Cause.** The active trucks of a thread share 4,096 handles, so each had four. `Sender::acquire_open_credit()` takes a handle only from a less
urgent upload, or one with nothing to commit. A log that grows before each commit arrives is neither. The fifth and later logs starved too, and
the library's `UploadWriter`s could do the same to each other.

**Fix.** `GrowingUploadScheduler` reserves up to half of the credit, at most 8 handles, for waiting files. Growing uploads that exceed the rest take
time slices in round-robin order; a slice ends when the size at its start is committed, or after 5 s. Up to half of the rest stay with uploads
above the lowest pending priority. With enough credit it changes nothing. A stream takes part only once it has its ordinal, so that versions keep their order.

In the case above, the agent then saved 120 files in 90 s, and all eight logs had a commit in the last 7 s; the old binary beside it saved none, and four logs (one run each).

**Failed attempt.** A slice that started only after the source had checked the server's prefix let a blocked source keep its handle.

**Rejected.** Closing a log after its commit: the next log outranks the file, and so does the first when it returns. Time slices for files: each
reopening would repeat their bytes in flight.

**Cost.** While the credit is short, each slice takes a round trip to open and repeats the bytes in flight, and a log can wait behind a file of a lower priority.
At 60 kbit/s, an independent test measured 25% fewer committed bytes with time slices (one run).

**Test.** `OpenCreditTest`. Six cases fail without the fix, and `ABlockedLogYieldsItsHandle` with the failed attempt.
