# The largest progress_timeout expired at once

**Found by.** Independent test of the clients (`clients/maximum_progress_timeout_fails_at_once.py`).

**How it showed.** `milliseconds::max()` gave an immediate timeout.

**Cause.** Its conversion to nanoseconds overflowed.

**Fix.** The library limits the timeout to 100 years, and refuses one that is not positive.

**Cost.** A timeout of 0, which always failed, is now a usage error.

**Test.** `ListenerTest.TheTimeoutHasNoUpperLimitButMustBePositive`. It fails without the fix.
