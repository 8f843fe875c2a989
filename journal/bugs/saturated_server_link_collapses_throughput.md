# Fast trucks collapse the throughput of a saturated server link

**Found by** the full-size run of the fleet, whose servers' links carried both the trucks and the replication.

**How it shows.** Three servers and their trucks share one token bucket of 900 Mbit/s with 100 ms of queue. Each truck may send 50 Mbit/s. 30 trucks commit 271 Mbit/s,
200 commit 252, and 1,500 commit 78 (one run each, on a busy host). Nothing is lost.

**Cause.** The trucks tolerate loss, and the kernel's TCP between the servers does not, so replication starves, and commits come in bursts. The packet threads are idle, so
[admission](../admission.md) limits nothing.

**Failed attempts.** A second limit halved the admitted pools while they spent over 40% of their time in commit gaps above 1.5 or 2 s. Trucks whose own links are slow look the same,
so each variant needed a way back.

| Variant | Mbit/s | Why |
|---|---|---|
| Undo a decrease that lowers the rate | 53 | On a shared link, the thread that decreases first loses its share to the others, and undoes it |
| Decrease to an eighth of the pools, and undo that only if the rate has halved | 156 | A starved pool has no commit, so it gave no sample, and the limit grew back |
| Also count the gap at the end of a slice | 89 | With 65 pools on each server the rate stayed at 50 to 130, although 67 that never change reach 252 |

None was kept. The last row suggests that each new slice starts with a burst at an outdated rate; that was not traced.

**Wrong test.** All the figures above come from connections that shared one truck's name, and so contended for its epochs. Distinct trucks collapse too, to 54 Mbit/s.

**Partial fix.** Each pool gets [a share of the bytes that may await a commit](../pipeline-limit.md). Its test passed ten times alone on eight reserved processors, and then failed in CI.
With three at a time, on ten processors each and a load average of 45, committed bytes and their copies were 4, 9, 10, 16, 27, 34, 50, 58, 61, 75, 81 and 84% of the link's bytes, where it asks for 50%.
A build from before the limit, at `-O1`, had 2 to 4% in nine such runs. So the limit helps, but the collapse can still happen. In the worst runs most trucks committed nothing for all 20 s.
The cause is not traced; the limit takes its samples from commits, so it may never start without them. The test is an expected failure again, and passes in about half of its runs.

**Fix.** [Few large uploads send at once](../link-admission.md), and the limit starts without a commit. The test is an ordinary one again, with its load and measure: 89 and 92% in two runs.

**Test.** `tests/test_overload.py::test_fast_trucks_keep_half_the_rate_of_a_saturated_link`.
