# Erasure

An erased truck must leave no file content on any disk. `remove` freed a copy's extents, so the guess was that erasure is only
a loop. Reading the store for every write of file bytes found three places that no removal reached.

| Place | Amount | Fix |
|---|---|---|
| The hash state of each commit, in journals and superseded table entries | Up to 63 bytes per commit, so much of a slowly followed log | `IndexPurger` |
| A batch that was synced but not indexed before a crash | One batch per lane and crash, until its whole segment is free | The index records each open segment's end, and a start frees the rest |
| The part of a batch after a failed base hash state | The rest of that piece | It is zeroed before the write |

Options for the first:

1. Store no partial block, and read it from the segment when a record loads. Scans and the exporter use the state without
   I/O, and what is already stored would stay.
2. Merge every table after a removal. An index may have 200 GB.
3. **Chosen:** a durable marker per deleted record. After 5 s the journal becomes a table, and only the tables that hold a
   superseded prefix state of a marked key are rewritten. Those are the uploads in progress at a table's end, so old tables are
   rarely affected. A rewrite drops all such entries, so a mass erasure rewrites each table about once. Commits cost nothing more.

A former replica never sees the tombstone, so erasing a record after a handoff sets a marker too.

Not covered: what a crash left in a segment before this change, and file systems without holes. Both go with their segment.

## The command

`haul erase` lists and removes from the client, 64 versions at a time. A job on a server would need durable state and a
takeover; the loop needs neither, because repeating it continues it. For that the list gained `hidden`: an ordinary list
omits a version whose tombstone is committed but whose objects remain, so a second run reported success with nothing to do.

With 16 at a time, three servers without an archive erased 3,410 to 3,550 files/s on an idle machine, and with 64, 3,830 to
4,190. With MinIO on a machine at a load of 75, the rates were 72 to 100 and 104 to 175; 16 cannot exceed 160, because a small
manifest waits 100 ms. `benchmarks/erasure_rate.py` measures both.

Age is judged by the completion time. The first idea, the modification time that `list --until` uses, would erase yesterday's
files of a truck that booted in 1970.

A server that is killed during an export leaves multipart parts or a temporary file, which only a lifecycle rule or a day's age
removed. Deleting an object now deletes these too, for one more S3 request per key. Those of a prefix that was never recorded
waited for that day in 0.2.0; the purge now deletes them too.
