# A server that blocked on its configuration or credentials ignored SIGTERM

**Found by** an independent test of [the fix for a blocked start](blocked_start_ignores_sigterm.md).

**How it showed.** With its credentials on a mount that did not answer, a starting server still ran 25 s after SIGTERM.

**Cause.** The signals were blocked before those reads, but the thread that watches them started afterwards.

**Fix.** It starts first.

**Cost.** None.

**Test.** `test_a_blocked_configuration_read_does_not_prevent_a_stop` in `tests/test_storage_recovery.py` fails without the fix.
