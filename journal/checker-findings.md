# Bugs that the checkers found

The simulation, the history checker and the fuzzers were written apart from the code that they check. This
is every defect that they reported, in order, and every case where the checker itself was wrong. Seed numbers
are omitted, because they change with the generator.

## Cluster

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Cluster seeds, 16 of 200 | With every server up again, some trucks never committed | A handoff that replaced a server which was still gaining partitions forgot the replica that left first, so nobody could become current | a1dad9f: the map keeps the sources of an interrupted handoff |
| Cluster seeds, 2 of 600 | Two durable copies 15 minutes after the faults, and a server that reported health | Bits flipped in the index of a running server. It answered from memory, the scrub read only data, and the disk could not have been opened again | d2a18c7: the scrub covers the index |
| Cluster seeds, 3 of 3,000 | No server became current after a drain was interrupted and its gaining server declared lost | The lost server was also the departing one of an earlier interrupted handoff, and was still awaited | 7490315: a lost server is a source of no handoff |
| Real processes, first run | **A completed upload vanished from every server**, with no disk fault and no removal | See below | 636a820 |

### The lost upload

One server was cut off in one direction, and the partition healed as a fourth server joined. A truck had left an
open request on the cut-off server and completed the upload through another. Six seconds later no server listed
the file.

The disks were gone with the test, so the diagnosis came from the code: apart from `remove`, only two branches
write a tombstone. One ends a generation whose completion has no verified copy, as "damaged". The abandoned open
was still settling against the replicas' first replies, which predated the upload. It wrote the completion back
to a lagging replica before that replica had the bytes, saw a quorum with a completion and no verified pair,
and deleted good data. The first guess, that removing another version of the same name had removed this one, was
wrong: that sequence alone passed.

A generation now ends only when all three replicas reply that they neither hold nor expect the bytes. The
general lesson is that an automatic deletion needs positive evidence, never the absence of good news.

600 simulated seeds, with racing writers already added, had not found it. With links that resume one by one
and map changes inside partitions, 3 of 1,500 seeds fail on the old code: one loses the upload, and two list a
complete file with missing bytes. The old condition is kept as the planted bug `completion_before_bytes`.

## Transport and upload

No seed has shown a wrong byte (P1), an attached forged join (P3) or an unsynced commit (P4). All findings
concern time.

| Promise | Scenario | Cause |
|---|---|---|
| P5 | One path forges DATA_ACKs, another is clean; 31 reconnects, then failure | Nothing blamed the forging path. Fixed in 595dd8d |
| P2 | Plain TCP after a 12 s outage: one segment per timeout for seconds | The window stayed at one to three segments, with an RTT estimate above 1 s on a 163 ms path. Gone with 1d2e752 |
| P2 | A path returns with the oldest data, and the other two idle | Its data was not reinjected once it answered again. Gone with 1d2e752 |

Longer runs then found about one P2 miss per 10,000 seeds, with gaps of 2 to 5 s. Each was diagnosed from its
report and capture:

| Scenario | What the capture showed |
|---|---|
| A middlebox shifts sequence numbers but not SACK blocks (3 seeds) | One hole was repaired per timeout. In the worst seed the first hole was never retransmitted while 500 kB of new data followed |
| A path acknowledges segments but loses their mappings (3 seeds) | The reinjections went back onto that path, up to 243% of the file, while a clean one idled |
| The survivor has an RTT of 700 ms and a queue under 40 ms (3 seeds) | The sender overshot, and lost or retransmitted half of what it sent |
| The only path trickles at 0.1 Mbit/s | It never looked stalled, so a ready standby was not used |
| The client switches to the multipath connection after a rate comparison | That stream still held 400 kB of data that was already saved |
| The server pauses during a handshake | A plain handshake was then held for 7 s in the hope of a multipath one |
| The only subflow dies in the first second, and the survivor has 700 ms (5 seeds) | The replacement connection started 0.6 to 1.7 s late |

The count over seeds 1 to 200,000 at each stage is in [long-runs.md](long-runs.md).

## Fuzzers

| Fuzzer | Finding |
|---|---|
| `history` | A time of `1e119` was converted to an integer, which is undefined behaviour. The parser now accepts only integers in range |

## Where a checker was wrong

- **A destroyed server that nobody declares lost.** The cluster stayed unavailable, and the audit called that a
  failure. The server may have held the only copy, so waiting is right. The simulated operator now runs the
  equivalent of `cluster remove --lost`, and replaces a disk whose server reports an unusable index.
- **P2 before the first handshake.** The only connected path died at 0.17 s, and the survivor had an RTT of
  700 ms. No path can carry data before two round trips, so at the start of a run the 2 s now begin after
  those. This excused 2 of the first 15,000 seeds, with gaps of 2.1 s and 3.1 s. The allowance was
  later reduced; see [failover-pauses.md](failover-pauses.md).
- **A repeated offset after a truck's restart.** The monitor counted every `opened` event of a restarted truck as
  progress until data flowed, and so called a failure after 61 s early. It now tracks the offsets that the
  current process has seen, as the promise does. This affected 1 seed in 200,000.

## A copy that was erased and regained

A longer run (seed 6530 of 12,000, after a new fault kind had reshuffled the seeds) left a handoff
waiting for one repair indefinitely. One handoff had erased a copy of generation 2, and the next returned it
within the 12 s of its cache entry. An erased record's open generation is 1, so the entry kept
generation 2 with every byte accepted, and no append was new. The retries kept the entry alive. An
erasure now resets the entry.

## A source that was listed twice

Seed 101990 of `haul stress cluster` stalled one truck and a handoff. Two interrupted handoffs both named the
same departing server, so a read compared its set of four answers with a list of five sources, and never concluded that no
replica could supply the bytes. I first suspected a slow answer from the disk with unreadable sectors; a trace
showed every answer within 4 ms. `list_sources` now lists each server once.
The duplicate could also count twice among the two merges that let a new replica commit.
