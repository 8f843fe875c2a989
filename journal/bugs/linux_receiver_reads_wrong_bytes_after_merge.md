# A Linux receiver reads wrong bytes behind a middlebox that merges segments (open)

**Found by.** An independent test of the transport.

**How it showed.** `pipe --plaintext` sent to a Linux 7.3 socket over two paths with `merge`. `recv` returned the bytes of
offset 3,416 at offset 2,208, with no error before them. Release 0.2.0 does the same. A haul receiver reads the right bytes.

**Cause.** The kernel delivers bytes that no mapping covers. In a capture at the sender, all 331 data segments had the right
mapping, DSS checksum and payload. One subflow carried offsets 1,000 and 3,416 in consecutive segments of 1,208 bytes, which
arrived as 2,416 bytes with only the first mapping. `validate_data_csum` (net/mptcp/subflow.c) sums the mapped bytes, which
are intact. `__mptcp_move_skbs_from_subflow` (protocol.c) then queues the whole segment for the application, and only afterwards
compares its length with the mapping's, counts `DSSCorruptionReset` and resets the subflow. The source that was read is of
earlier kernels; the counter and the resets in the capture agree with it.

**Attempts.** Each was built, measured and removed. Wrong bytes were counted behind `merge`, for at most 10 s. The times are
for 20 MB to Linux without a middlebox, over two paths of 50 Mbit/s and 20 ms.

| Sender | Runs with wrong bytes | Time |
|---|---|---|
| Unchanged, which always sends checksums | 8 of 8; 0 of 4 if the merge keeps the last option | 1.75 s |
| Mappings of 4 segments, repeated in each | 9 of 12 | 1.76 s |
| Mappings of 48 segments | 9 of 12 | 1.76 s |
| A pure ACK before each segment that does not continue the subflow's data offsets | 0 of 8 without loss; 14 of 84 with 2% or 5% | 1.78 s |
| Such a segment waits until the subflow has nothing in flight | 0 of 52 | 2.6 s |

Long mappings still have boundaries. The pure ACK can be lost, and relies on a middlebox that ends a merge for it.

**The last attempt, repeated: it breaks P2.** Speed is no reason to remove a fix, so the wait was built again, only for plaintext
streams whose peer does not announce `wire::FallbackRules`, which identifies haul. `DataSender` enqueued new or reinjected data
only on a subflow whose scoreboard was empty or ended at that data offset. This covers retransmissions too.

`pipe --plaintext` then sent to Linux without a middlebox. A path of 10 Mbit/s and 30 ms failed after 8.1 to 8.9 s, and one of
5 Mbit/s remained. Each cell counts the runs, of 5, in which `recv` paused for over 2 s, and gives the longest pause.

| Sender; RTT and loss of the remaining path | 900 ms, 0% | 700 ms, 1% | 500 ms, 5% |
|---|---|---|---|
| Without the wait | 0; 1.46 s | 0; 1.72 s | 0; 1.42 s |
| With the wait | 5; 3.23 s | 3; 5.58 s | 3; 7.60 s |
| Also, copies fill gaps, and an idle subflow sends two before an ACK | 5; 2.31 s | 5; 2.67 s | 4; 6.34 s |
| Also, new data stays on one subflow while it has data in flight | 5; 3.24 s | 5; 5.59 s | 5; 8.32 s |

In virtual time, with the wait forced on toward haul, 300 path failures (60 to 900 ms, up to 5% loss) gave 2 pauses over 2 s
without the wait and 60 with it. None occurred where the remaining path had 60 ms, or 300 ms and at most 1% loss. Seven other
combinations of scheduling and copying rules gave 60 to 83. 20 MB over two paths of 50 Mbit/s took 2.31 s instead of 1.82 s,
and 3.46 s on one subflow at a time. With the wait forced on and P2 checked in plaintext, which `haul stress stream` does not
normally do, 470 of 30,000 seeds failed instead of 455. The test below, limited to 10 s, read no wrong byte in one run of each of
three variants, but only 77 to 94 kB: the kernel still reset 25 or 26 subflows for merged segments.

The likely cause of the pauses, which were not traced: a copy of the failed path's data never continues the remaining subflow's
later offsets. It waits until that flight is acknowledged, which takes a round trip, and another for each loss in it. Exempting
copies, or subflows that have not merged so far, was not built: either allows the wrong bytes again.

**Why it stays open.** A sender cannot detect merging before the first merged segment, which already does the damage. It is
safe only if no subflow ever has two adjacent segments with nonadjacent data offsets in flight, on every path to every Linux
peer. The last attempt does that, but breaks P2 for Linux peers on paths without any middlebox.
It also makes several paths slower than one. With a second path of 20 Mbit/s and 60 ms it took
3.6 s, against 2.5 s before and 3.4 s for the first path alone. Three paths of 20 Mbit/s and 100 ms fell from 47 to 13 Mbit/s.
Sending on one subflow at a time gives up aggregation too. No attempt delivered 3 MB within the 10 s behind
`merge`. The fix belongs in the kernel, which should compare the lengths first.

**Test.** `test_linux_reads_a_prefix_behind_merging_middleboxes`. It may pass on another kernel.
