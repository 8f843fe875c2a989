# A request uploads a later file under a slow clock

**Found by** a check of the recorded bugs on the real programs.

**How it showed.** A file that was created 15 s after the request, while the agent was stopped, was uploaded and deleted.

**Cause.** Only dates excluded later files.

**Fix.** After the first complete scan only the stored matches count. See [the design](../waiter-identities.md).

**Test.** `tests/reproductions/recorded/request_uploads_later_file.py`.
