# Manifest streams

**Problem.** Manifests were keyed by time, and a restored or restarted replica read those from a minute before its last one. Wrong clocks hid
manifests, and seven patches (median keys, restore sequences in frames, a sweep of all manifests after each start) still left
[a wrong answer](bugs/fast_clocks_hide_manifest_from_restore.md). Servers that served while the archive was down could
[reuse ordinals](bugs/old_hosts_return_stale_versions.md), which three more patches only narrowed. A study of 0.2.1 measured 1.03 manifests per file at
3.1 files/s, 38 GETs/s per server for the sweep, and uploads that stopped for 42 to 45 s when three of nine servers restarted beside a slow archive.

## Design

- Each process writes `.haul/index/CLUSTER_ID/s/STREAM/THOUSANDS/NUMBER-SHA256`, with a random stream id and one PUT at a time.
- The writer commits each entry **after** its PUT, and its frames announce the highest number up to which all are committed. A checked disk stores
  announcements as cursors, one metadata key per stream, and receives those of finished streams with its merges. A backup with a cursor is therefore
  later than those commits, and no clock is involved.
- A failed PUT leaves a gap. Nothing is committed for it, so no reader waits for a number. A failed commit may still take effect, so its stream
  announces nothing more; a new stream starts, at most once a minute.
- `RecoveryState` owns the standing: unverified, unchecked or checked. An unchecked replica reads beyond its cursors unless **two** others are checked.
  Meanwhile it grants no name ordinal and no epoch to an agent without state, and suspends nothing. Ordinals are never reused, so the code that
  detected reuse is gone, with the 5 s timeout, the estimated ordinals and the writing of superseded markers. Stored markers still apply.

| Option | Verdict |
|---|---|
| Announce after the PUT, with the commit before it | A writer that spans a restore announces a state that the restore has lost (`COMMIT_AFTER_PUT=false`) |
| One stream per server name, continued after a restart | No finished streams, but a new disk must list the stream's end before it exports, and an archive that has lost that end makes it reuse numbers below other disks' cursors |
| Retry a failed commit within the stream | Needs a bound on memory, and then a new stream anyway |
| Adopt a cursor only after merging from every peer | Sound with one checked source, but delays cursors by an anti-entropy cycle, 40 s with 40 servers |
| Read the archive after every restart of one server | The study's simulation does this. A rolling restart would then need the archive |

## What the models changed

The study's simulation had every replica read, and no handoffs. `models/manifest_streams.m` and `models/rebuild.m` found three more rules:

1. **Two checked sources** (`CHECKED_SOURCE_COUNT=1`). A replica that missed a commit still stores its cursor. If the other two are restored and it
   finishes first, they would skip their own reads. This also removes the manual's case "two replicas are old, and the third had missed commits".
   Its cost: two simultaneous restarts during an outage of the archive make `send` and queries wait, where it took three.
2. **The reader stores what it reads** (`READER_STORES_ENTRY=false`). My first design only committed it. The commit can miss the reader, and after a
   second restore two checked replicas lacked the entry.
3. **A handoff fills a disk only from checked sources** (`FILL_ONLY_FROM_CHECKED=false`). A new replica's cursors say nothing about its new partition.

A read commits the entries of other servers' trucks too, since cursors travel between servers. If such a commit fails, the check still ends, but that
stream's cursor stays. `rebuild.m` also holds with `OLD_HOSTS=true` and two faults (389,990 states), and with `EARLIER_MAPS=true FAULT_LIMIT=1 FILE_COUNT=2`
(158,382); `checks.txt` omits both for their time.

## Batches

A token bucket allows one manifest a second, with a burst of five, so an idle server does not wait. A manifest is written at once with 64 entries,
or when half of the multipart slots wait for it; without that rule, large files would be limited to `concurrency` a second. A tombstone waits at most 100 ms.
Under load, an event and an eviction come up to 1 s later than before.

One server with a webhook, an S3 stub that takes 20 ms, 10 kB files for 60 s; two runs each on a loaded machine, medians of five for the times:

| | 0.2.1 | Streams |
|---|---|---|
| Manifests per file at 30 files/s | 0.339, 0.332 | 0.035, 0.036 |
| Idle: from the end of `send` to its event, ms | 67, 65 | 64, 61 |
| Idle: `remove`, ms | 240, 251 | 257, 272 |
| At 30 files/s: `remove`, ms | 365, 400 | 234, 234 |

## The upgrade

Time-keyed manifests are stream 0, whose numbers are their times. The study reads them whole, but uploads must not wait for that.

| Disk of an earlier release | Reads, once |
|---|---|
| A single server | From its last key; its times always ascended |
| A member | From a minute before its last key; then uploads and exports run, while queries wait for all the rest |

At first, a member that was only restarted read just that minute, as 0.2.1 did, and after a reboot `send` waited too: with a million manifests, three
servers read 2,900 a second together, the stub's limit, which is 17 minutes. Both were wrong. Hosts that were never rebooted can be old, and nothing
cheaper than a listing of every key shows a manifest that a wrong clock has hidden.

- **Every member reads every old manifest.** The position survives a restart.
- **Grants skip instead of waiting**: a name gets an ordinal above 3 * 2^30, and an agent without state an epoch above 2^19, which 0.2.1 cannot have
  reached. A hidden version of an agent still has a higher ordinal than such a `send`, so `get` ranks the time-keyed versions below it. A name whose known
  ordinal is in an agent's epoch has only 16,383 steps, so its `send` waits.
- **An ordinal that 0.2.1 reused and had not compared** gets 0.2.1's comparison and its marker. My first version skipped only the tombstone. The live
  entry before it then lowered the completion's date, which is the only evidence, and the file was lost on three servers but not on one.

| Rejected | Why |
|---|---|
| Skip by the archive's `LastModified` | Another clock; a directory has the writer's own, and a copy of the archive has none |
| Raise the `send`'s ordinal when a hidden version appears | It misses a `send` that has its grant and no record yet |
| A release number in `Attempt` | Exact, but in every record for ever, and no help for what 0.2.1 has stored |

For a while, a member that was only restarted skipped the manifests whose SHA-256 one of its records named, as preceding its disk. Three servers without a webhook then
needed one LIST per 1,000 manifests and hardly a GET; of N servers each still read (N - 3) / N of them. That inference is wrong. A newer disk of a peer can supply one entry of
a manifest and have missed another, which two replicas on old hosts then never read. Ignoring the records that had changed since the upgrade left the disks that had already served together
under 0.2.1, which stored no evidence of that, nor of the end of its own sweep. A key does not show how many entries its manifest has, so the skip is deleted
(`AManifestThatARecordNamesIsReadToo`). Three servers pay with the 17 minutes above for each million manifests, during which queries wait; large clusters hardly gained from it.

## The checkpoint (the draft)

The streams are the log, and catalog segments with their roots are its checkpoint. [catalog-segments.md](catalog-segments.md) says where
they differ from this draft.

- A check costs one LIST for stream 0, and at most one for each stream **that still has objects**, in 16 concurrent ranges from eight streams on. It
  skips from key to cursor and never iterates over the cursors, so deleted streams cost nothing. Until then, 40 servers with weekly restarts add 2,000
  requests a year to a check, 130 in each range. Nothing depends on consecutive numbers or on a stream's first manifest.
- A manifest is *covered* once the root of each of its entries' trucks includes that entry, or a later manifest does. The writer knows its trucks; for
  a finished stream, the first replica of the partition that its id hashes to reads them. Whoever deletes must go in ascending order, and first copy the
  few uncovered entries, such as undelivered events, into its own stream. That also bounds how long an erased name stays.
- A backup's cursor can lie below deleted manifests. So the deleter first writes `.haul/index/CLUSTER_ID/horizons/STREAM-NUMBER`, and a check lists
  the horizons **after** the streams: with a cursor below one, it reads the roots of its trucks. A manifest that vanishes between LIST and GET is then covered too.
- Horizons of wholly deleted streams are folded into one numbered summary object. A disk stores the highest summary that it has checked, as one more
  cursor, and drops the cursors of the streams in it. A disk with an older summary reads its roots. This bounds the cursors, now limited to 100,000.
- A record's `ManifestReference` may then name a deleted manifest, so the scrub must accept a root that includes the record.

`models/root.m` checks the order of horizons, deletions and reads ([holds-and-segments.md](holds-and-segments.md)). The rest of this section is not model-checked.

## Batches on a full disk

The first batching stopped eviction on a full disk. A refused `send` that is repeated several times a second completes its saved files again, each
completion needs a new manifest before the eviction, and the manifest was always a second late. `test_eviction_lets_a_small_disk_pass_on_more_than_it_holds`
went from 2 s to its timeout. While the store refuses uploads for space, entries now take the 100 ms interval of removals.

## Starts and rebuilds, case by case

Twice per `catalog_delay`, and at least every 12 hours, each truck's first replica writes its exported and removed records to immutable
**segments** below `.haul/catalog/`. A **checkpoint** then replaces the manifests, which are deleted, and records of that age leave the index.
Refills, handoffs and rebuilds therefore take the time of a day's files, whatever the history. Without eviction, records stay in the index. Queries keep up to 256 MiB of segments in memory.

The checkpoints and the later manifests restore exported uploads, their order, removals and undelivered events. Each server process appends manifests to its own numbered
stream, about once a second under load, and each disk stores how far it knows every stream. After a start, a replica catches up from the
two others. If one of those has just started too, and it cannot continue as its last process, it also reads the manifests beyond its positions:

| The replicas have | Until that read has ended |
|---|---|
| Restarted, with at least one on its disk and without a reboot, as `/dev/shm` shows; or rebooted while half of the voters ran | Agents with state upload. `send`, an agent without state and queries get exit code 75, except `get` of the last 50,000 uploads since the start |
| Otherwise: all rebooted, or have backups or empty disks | Every server answers 75 |

A data directory keeps its cluster id. Empty ones take the archive's if they keep the members' names and peer addresses, or the map's id; so
never give two single servers one `prefix`. `.haul/cluster-id` and the directories below `.haul/index/` have the ids.

| Situation | Action |
|---|---|
| `haul status` names candidates, or all members have new names | Set `cluster_id` |
| Replacement servers have started without `[export]`, or with a wrong `prefix` | Download their uploads, correct the table, empty their data directories again and delete the map in etcd. Or set `cluster_id` as `haul status` says, and move from a wrong `prefix`, to continue as a new cluster |
| A new installation resembles one in the archive | Set `cluster_id` to 32 random hexadecimal digits |
| `haul status` names a damaged manifest or checkpoint | Restore it, or delete it to accept that its uploads and removals may be missing |
| The backups are from release 0.1 | Set `rebuild_index` for one start, which reads every manifest, and `cluster_id` if a later release has continued them |

After the upgrade of a cluster to 0.3, each server reads the earlier manifests once.
Meanwhile files are saved, but queries wait as in the first row, and so does a `send` of a name that an agent has used.
