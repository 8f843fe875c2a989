# limits.memory omits connections and open uploads (open)

**Found by.** Independent test of overload (RS26).

**How it showed.** Under a limit of 64 MiB, 6,000 trucks grew a server by 208 MiB.

**Cause.** Connections and open uploads have limits of their own, which do not follow `limits.memory`.

**Failed attempts.** Commit 29d18a2 charged both, but starved another truck, and adb9f4b reverted it. It was then ported to 0.2.1 and
run once on a busy host:

| Check | Result |
|---|---|
| 2,000 striping trucks, strict limit of 67.1 MB | Grew by 68.1 MB |
| Another truck beside 2,000 slow connections | The test's starting condition was not reached in 240 s |
| The script | The server refused all but 4,233 of 6,000 idle trucks, so `haul load` did not start. Without the port: 214 MiB, with 23,334 connections |

The port was discarded. It misses the limit even so, halves the buffers of every configured limit, and keeps trucks out for as long as others
stay connected. A fix needs idle connections to yield to new ones, and buffers that shrink only as the state grows.

**The weakened check (RS41).** Since adb9f4b, `tests/test_server_memory.py` passed with 5 kB per connection and 10 kB per upload above
the limit. Growth above the limit is now an expected failure there, and growth above that allowance still fails.

**Test.** `tests/known_issues/overload/resident_memory_exceeds_limit.py`.
