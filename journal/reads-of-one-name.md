# Reading one version of a name that has thousands

**Problem.** Every read of a version listed its whole name: for each export step, eviction, purge, event, lock check, audit and `get`. Hundreds ran at once on the ingest thread,
so N versions cost N² records, and hundreds of copies of the name in memory.

**Decision.**

- A read by key is a page of one record, after the key's predecessor. It keeps the quorum, write-back and segment logic of a listing. Most callers need nothing else.
- Three rules for object keys need the versions with the same hash, and events need the other completions. Such a request first reads a page of 8 records, so an ordinary name still
  costs one round trip. For a longer name it reads its own version by key, and then shares a listing (`ReadBatcher`).
- A request never joins a running listing, but the next one. Eviction and purge need a read that starts after their own step.
- The shared listing asks only for states. With the former goal, committed bytes, one version's repair would have delayed every request for its name.
- `ContentGroup` answers the three rules without visiting the siblings. An agent gives equal files different ids, so a group can have thousands of members.
- Equal searches for the latest version share a listing in the same way.
- A read of several keys skips to the next key after each page.

**Rejected.** A cache, and joining a running listing: both can miss a commit. An index by hash changes the format. The test for a batch's sole versions stays, against the first
proposal: it spares the purge of an ordinary file its read, and now stops after one page of a long name.

**Measured** with a limit of 1 GiB, on five processors of a heavily loaded host; one run each. The fixed build has `-O1`. "Send" is the slowest 1 kB file of another truck.

| Case | 0.3.0: peak, send | Fixed: peak, send | Fixed: duration |
|---|---|---|---|
| Export of 3,000 versions, three servers | 2,990 MiB, 15.0 s; 164 objects after 45 s | 120 MiB, 0.2 s | all within 45 s |
| The same with 29,800 | not run | 210 MiB, 0.5 s | 128 s |
| Retention of 1,200 versions, three servers | 2,204 MiB, 15.5 s | 120 MiB, 0.2 s | 2 s, against 45 s |
| The same with 11,800 | not run | 293 MiB, 1.0 s | 45 s |
| Retention of 2,000 versions, one server | 2,353 MiB, 30.4 s | 97 MiB, 0.5 s | |
| Events of 3,000 versions, without an archive | 178 MiB, 0.3 s; 830 events after 61 s | 67 MiB, 0.2 s | 25 s |
| The same with 29,800 | not run | 143 MiB, 0.2 s | 886 events after 60 s |

That made memory linear, but left one listing per batch of concurrent requests, so a backlog of N versions read N² / batch records. The 29,800 versions were exported at 230 a second, and their
events went at 15.

## Surveys

An export or an event needs a listing that starts after its own version's commit, and both models let it act on that listing any time later. So one listing can serve a whole backlog, once the
versions are known to be committed before it. `NameSurveys` lists a name twice when 8 requests within a second need a listing:

1. The first pass keeps a fingerprint of each committed version with pending work.
2. The second notes which of them share a hash, and whether the name has a repeated save.

A request then reads only its own version. It uses the survey if its completions and tombstone are unchanged, and lists as before otherwise. A survey keeps no other version's state, so a name
with a repeated save still lists for its events: an old state could announce a removed version. Exports use no survey while the index is incomplete. A survey takes about 100 bytes per version, up to a
tenth of the replica's buffer, and lasts for a minute or 20 times its own duration.

**Rejected.** One pass: pages are no snapshot, so it can pass a sibling's key before either version is committed. A suffix on every key of a long name changes documented keys.

**Measured** with release builds, three servers on four processors of a loaded host, and a directory target; one run each, on 29,933 versions of up to 30 kB.

| | Shared listings | Surveys |
|---|---|---|
| Exports per second | 616 | 2,331 |
| Their processor time | 117 s | 39 s |
| Events per second | 32, in the first minute | 871, to a receiver in Python |

**What remains.** Purges still share listings by batch, since each needs one that follows its search of the archive. A single new version costs one listing of its name. `haul send` also slows down
with the versions of its name: 7,350 commands took 14 minutes, with each server using most of a processor. That was not profiled. The 29,933 versions, whose ordinals the client supplied as an agent does, were
saved at 1,000 a second.

**Tests.** `VersionReadTest` counts the records that a replica sends. `ExportTest.ReadsTheSiblingsOnlyToChooseTheKey`.
