# On saturated links, a followed log waits with its truck's clip

**Found by** an independent test of admission and backoff.

**How it shows.** Three servers of 40 Mbit/s have 30 to 100 busy trucks. Beside a clip of its own truck, a followed log lags by 5 to 8 s at the median, and up to 45 s. Release 0.3.0 had 1.5 to 2 s, and up to 20.
A lone file of 300 kB took 4 to 30 s instead of 2 to 5.

**Cause.** [A pool with a large upload waits as a whole](../link-admission.md#costs). `Admission` names only a priority, so the server cannot let the small uploads of that pool pass.

**Open.** No fix was tried. It needs a size in `Admission`, which older trucks would ignore. A `priority` for the log avoids the wait. The change stays, because the same links used to collapse.

**Test.** `tests/reproductions/overload/log_waits_beside_own_clip.py`.
