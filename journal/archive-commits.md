# Commits through the archive

**Problem.** Every byte crosses two zones and is written to three disks, and is exported and evicted seconds later. At list prices the traffic
is $40 of $43 per TB. A study compared six designs; the others either cannot bound the resent bytes (one staged object), commit every 84 s at
0.5 Mbit/s (multipart parts of 5 MiB), save only half (a witness, an erasure code), or make `erase` rewrite shared objects (one log for many trucks).
[The model](blocks-and-chunks.md) has the rules of the remaining one: the entry server keeps the only disk copy, writes a chunk object every 8 MiB or
30 s, and two replicas record it.

**Decision: built, and off by default.** It weakens two things that users have today, whatever the measurements say. A wiped entry server and one
lost chunk together lose bytes that three disks would keep, and while that server and the archive are both down the file cannot be read, so its truck starts again.
P7 promises one fault, so its words hold, but the margin beyond it is gone. P5's deadline also restarts on bytes that are not saved.

## Measured

`benchmarks/commit_cost.py`: real agents, three servers built with -O1, and a versioned MinIO bucket behind a proxy that counts and delays requests. Every figure is **one run**, and
only the 60 s queues had processors of their own; the host's load was 80 to 190 on 32 cores. CPU time is mostly idle cost at these rates. Each cell is replication; chunks.

| Trucks (Mbit/s); queue; added latency | Zone bytes | Disk bytes | Dollars per TB | Mean drain, s | p99 saved, s |
|---|---|---|---|---|---|
| Target | 0.15 | 1.3 | 5 | 1.01 times | |
| 50 at 0.5, 5 at 2, 1 at 10; 600 s; 100 ms | 2.03; **0.069** | 3.43; **1.32** | 44.5; **8.2** | 642.4; 642.6 | 647; 644 |
| 18, 6 and 3 of those; 60 s; 100 ms | 2.02; 0.051 | 3.45; 1.35 | 43.5; 7.0 | 63.87; 64.36 (**1.008**) | 64.0; 64.9 |
| The same without latency | 2.02; 0.051 | 3.45; 1.36 | 43.4; 7.2 | 63.87; 64.12 (1.004) | 64.1; 64.5 |
| 1 at 400; 20 s; 100 ms | 2.01; 0.033 | 3.07; 1.10 | 41.7; 3.5 | 21.8; 22.1 | 20.2; 20.4 |
| 18, 6 and 3; 100 s; 100 ms; a server is wiped | 2.58; 0.122 | 3.82; 1.54 | 54.8; 8.7 | 108.1; 114.2 | 110; 128 |
| The same, but the archive hangs for 30 s | 2.02; 1.51 | 3.52; 2.87 | 43.4; 35.7 | 106.9; 107.4 | 107; 109 |
| 125, 12 and 3; 300 s; none; chunks only | 0.42 | 1.58 | 14.8 | 323.4 | 325 |

The wipe raised the links' bytes per byte from 1.123 to 1.174. The worst truck sent 22 s more than in the fault-free ratio (39.6 s of excess against 17.1), and the fastest 7 MB more; the target is 35 s or 32 MiB.

**The bill falls 5.4 times on the fleet's mix, not 8.6.** The $8.22 are traffic 1.39, processors 0.90, chunk requests 3.19, the export's 1.16 and metadata 1.59. Replication pays the last two as well; the study left
them out, and without them it is 5.48. The chunks' PUTs alone are $2.00, and cannot fall while 0.5 Mbit/s must commit every 30 s. The study overlooked that each file also needs three listings and a deletion ($1.19). The
holder could reuse the completion's listing for the deletion, which would save $0.30; that is not built. A deletion by single keys would have cost a listing per chunk, so chunks always go through the batch.

**Disk bytes miss by 0.02 to 0.06.** I attribute that to the index's journal, which 19 slow writers per server share poorly: the fast truck has 1.10. I did not separate it. Holding staged bytes for 2 s is the untried remedy.

**The last row is the open risk.** It had about 190 listings beyond three per file, which fits trucks that change their server on an overloaded host. The new server restores the prefix from the old one,
across zones, before it tries the chunks. Reading the chunks first needs a hedge, since the fallback uses the same repair while the archive hangs. I did not confirm that cause.

## How it fits the write path

- **One new field in the state.** A `ChunkSet` has the attempt and the hash state of its chunks. It counts as stored bytes, as an exported object does, so
  queries, fences, catch-up and ages needed no rule of their own. It does not count as intact, so a leaving server keeps its copy until the replicas have it.
- **Staged bytes are local.** I first put them into the state, beside the synced prefixes. Every batch would then have changed the state, and anti-entropy
  would have written it on two more disks. The record now names the owner of its copy instead, and a **promotion** merges the size into the state.
  A query counts a staged copy only up to the known size; otherwise it would report a size that the next query cannot find.
- **Three roles.** The entry server is the stager and the others are witnesses. A fallback opens the same subscriptions again as replicas, and the existing
  repair copies the prefix. Once the Seal is sent there is no fallback: two witnesses that complete late would count as two copies. The truck reopens instead.
- **Chunks form a chain.** A key has the hash of the prefix at both ends, so a reader walks back from the record. Two servers may write overlapping chunks of one attempt.
- **A new attempt replicates.** The study had it write its own chunks first. That needs an adoption of staged bytes and several chunk sets per version, for about
  one file per outage of more than 60 s. The metric's cause `resumed` shows what it costs.
- **No state lasts.** After 60 s without a commit or an export, the stager promotes its bytes and the witnesses copy. That one timeout covers a truck that
  has left, a wiped holder and a stuck export, and idle prefixes then take the path that they always had.
- **The export of a prefix** deletes only the chunks that end within it. Deleting all would race with a record in flight and need a fence. The model has no partial exports;
  the simulation checks this rule.
- **Handoffs** copy up to the known size. The model had demanded every staged byte, because a record in flight could commit afterwards. Servers refuse messages of an earlier map,
  and with that (`HANDOFF_DROPS_RECORDS`) it holds in 29,430 states.

## Bounds

- **The fallback's burst.** Four uploads per server copy their prefix at once, each with one read of 4 MiB per replica in flight; those whose trucks wait go first. The rest continue to stage, and leave
  the queue if the archive returns. Uploads notice an outage only at their next chunk, which spreads them over 30 s. New uploads replicate at once, except for one trial after 5 s, doubling to 160 s.
  I rejected a probe object, since a small PUT succeeds on an archive that is too slow for chunks.
- **Failover.** `Opened` needs only the record. The truck's bytes wait in the window while the new server restores the prefix, 8 MiB of chunks at a time. If the old server is alive, it supplies the
  prefix, cut at the record: one byte more would raise the known size and make every replica copy the file.
- **A server that the truck has left** writes a last chunk, for which the new one waits up to 700 ms. I added that after a truck had sent 14 s again without any fault.
- **Resent bytes.** At most 24 MiB beyond the commit leave the session's budget, and then flow control stops the truck.

## What went wrong

- The idle writer on a server that the truck had left took the new server's Seal for a conflict, and replicated its prefix: 0.4 to 1.1% of the bytes. It now ends instead.
- An independent test found that `erase` succeeded and left chunks, directly after a rebuild and after a second copy of a moved archive. I had left both to the hourly scrub. A rebuild now records the
  attempt of every chunk before it ends, if the switch is on, and removals and verifications always list.
- A new attempt opened at offset 0 beside a full disk, with the holder down: the opening counted replicas that hold bytes, and a witness holds none. It now waits for the restoration. The fix passed the
  failing seed on its original schedule; the scripted test of that situation passes without the fix too.
- The checker took 11 of the first 60 seeds for losses. In each, the archive had lost an object after the holder's eviction and the chunks' deletion. That deletion now counts as the second eviction.
  So the object is the only copy after two checks by one or two servers, where replication has three.
- The simulation loses chunks too. It accepts a loss only if a server with bytes of that version has had a disk fault, and no other stores them. With that stricter check 63 of seeds 1 to 64 pass; [one stays open](bugs/chunks_repair_pending_after_restore.md).

## Not done

- 10,000 seeds. Only 150 ran on the final rules, from 4000 on, and passed; of 120 before them, two failed and are fixed (the opening above, and an audit that missed the limit). One (1029 of the first version) showed an agent that opened an older generation of a log after a newer one; it involved no chunk, and I did not trace it.
- A rebuild recovered no bytes from chunks, even those of a complete file. [It does now](bugs/rebuild_denies_file_in_chunks.md).
- The fallback's bound ran with 27 trucks, not with 15 GB per server. Real S3, and docks above 400 Mbit/s, where 24 MiB per round trip of a PUT will limit one file, were not measured.

## When an upload is replicated instead

An upload continues by
replication once the archive fails or takes 5 s, four at a time on each server. A file without a commit or an export for 60 s is replicated too.
`haul_cluster_replicated_bytes_total` has the `cause`: `size`, `urgent`, `growing` (logs and streams), `old_truck`, `resumed` (by a new attempt),
`placement` (a handoff), `archive`, `disk` or `disabled`.
