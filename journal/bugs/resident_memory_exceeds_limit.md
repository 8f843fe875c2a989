# limits.memory omits connections and open uploads (open)

**Found by.** Independent test of overload (RS26).

**How it showed.** Under a limit of 64 MiB, 6,000 trucks grew a server by 208 MiB.

**Cause.** Connections and open uploads have limits of their own, which do not follow `limits.memory`.

**Why it stays open.** Commit 29d18a2 charged both, but starved another truck, and adb9f4b reverted it. No second attempt was
made. `tests/test_server_memory.py` still allows for them (RS41).

**Test.** `tests/known_issues/overload/resident_memory_exceeds_limit.py`.
