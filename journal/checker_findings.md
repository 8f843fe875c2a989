# Bugs that the checkers found

The simulation, the history checker and the fuzzers were written apart from the code that they check. This
is every defect that they reported, in order, and every case where the checker itself was wrong. Seed numbers
are omitted, because they change with the generator.

## Cluster

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Cluster seeds, 16 of 200 | With every server up again, some trucks never committed | A handoff that replaced a server which was still gaining partitions forgot the replica that left first, so nobody could become current | a1dad9f: the map keeps the sources of an interrupted handoff |
| Cluster seeds, 2 of 600 | Two durable copies 15 minutes after the faults, and a server that reported health | Bits flipped in the index of a running server. It answered from memory, the scrub read only data, and the disk could not have been opened again | d2a18c7: the scrub covers the index |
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
  those. This excused 2 of the first 15,000 seeds, with gaps of 2.1 s and 3.1 s.
