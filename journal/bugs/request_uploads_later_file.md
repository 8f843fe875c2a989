# A request uploads a later file under a slow clock

**Found by** a check of the recorded bugs on the real programs.

**How it showed.** A file that was created 15 s after the request, while the agent was stopped, was uploaded and deleted.

**Cause.** Only dates excluded later files.

**Fix.** After the first complete scan only the stored matches count. They were at first stored only with the next report, and the script, which stops the agent at once, failed 13 of 16 runs under load; storing them at once left 20 of 40, since the first uploads keep the spool unsettled. The end of the scan is now stored too, and a restart treats it as final. A stop before that still leaves the dates to decide. See [the design](../waiter-identities.md).

**Test.** `tests/reproductions/recorded/request_uploads_later_file.py`.
