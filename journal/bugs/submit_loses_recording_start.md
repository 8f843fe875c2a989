# `submit` from another file system loses the start of a recording

**Found by** a test after public reports about other products.

**How it showed.** A recording of one hour counted as 15 minutes, and `get` for its middle exited with 3.

**Cause.** The copy has a new birth time.

**Fix.** The submission carries that of its source. See [the design](../waiter-identities.md).

**Test.** `tests/reproductions/field/submit_loses_recording_start.py`.
