# send hung with a closed standard input

**Found by.** Independent test of the clients (`clients/send_hangs_with_closed_stdin.py`).

**How it showed.** `send - <&-` ran for ever.

**Cause.** The event loop's epoll descriptor took number 0, and `send` polled it for input. With `>&-`, output went to whichever
descriptor took number 1.

**Fix.** `main` opens `/dev/null` with the opposite access mode on each closed standard descriptor, so each use fails with
`EBADF`. Every command also exits 1 if any buffered write to stdout failed, not only the last flush.

**Cost.** None.

**Test.** `test_send_sources.py::test_closed_standard_input_fails` and `::test_events_that_cannot_be_written_fail_the_command`.
They fail without the fix.
