# Commits through the archive

**Problem.** Every byte crosses two zones and is written to three disks, and is exported and evicted seconds later. At list prices the traffic
is $40 of $43 per TB. A study compared six designs; the others either cannot bound the resent bytes (one staged object), commit every 84 s at
0.5 Mbit/s (multipart parts of 5 MiB), save only half (a witness, an erasure code), or make `erase` rewrite shared objects (one log for many trucks).
[The model](blocks-and-chunks.md) has the rules of the remaining one: the entry server keeps the only disk copy, writes a chunk object every 8 MiB or
30 s, and two replicas record it.

**Decision: built, and off by default.** It weakens two things that users have today, whatever the measurements say. A wiped entry server and one
lost chunk together lose bytes that three disks would keep, and while that server and the archive are both down the file cannot be read, so its truck starts again.
P7 promises one fault, so its words hold, but the margin beyond it is gone. P5's deadline also restarts on bytes that are not saved.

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
- **Resent bytes.** At most 24 MiB beyond the commit leave the session's budget, and then flow control stops the truck.
