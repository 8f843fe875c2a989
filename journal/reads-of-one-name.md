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

**What remains.** Memory is linear, but the work is one listing per batch of concurrent requests: a few hundred exports or purges, and about 20 events. A backlog of N versions
therefore still reads N² / batch records, one page at a time. That slows only its own name: the 29,800 versions were exported at 230 a second, but their events went at only
15. A single new version costs one listing of its name. Linear work needs an index by hash and by completion count, or a listing that serves later events, which
`models/repeated_event.m` would have to permit. Neither was tried.

**Tests.** `VersionReadTest` counts the records that a replica sends. `ExportTest.ReadsTheSiblingsOnlyToChooseTheKey`.
