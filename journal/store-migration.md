# Migrating the store from format 1

## Problem

Format 2 changes every record's key and every value's encoding. An index can have 200 million records,
the process can be killed at any point, and three replicas must arrive at equal records without talking.

## Options

| Option | Fault |
|---|---|
| Convert each record when it is read | Keys change their order within a name, so every scan would merge two key spaces for ever. |
| Rewrite in batches through the journal | Each record is written twice and its old key erased, and old tables above the merge limit never shrink. After a failure halfway, neither release can use the directory. |
| **Write new tables beside the old ones, then replace `index-format`** (chosen) | Needs space for a second index, and a crash repeats all of the work. |

A table's frames carry their format version, so recovery deletes the tables whose version is not the
directory's: the input of a finished migration or the output of an interrupted one. Entries keep their
sequence numbers. With new ones, every peer's change cursor would have made it merge all records again,
at 100 s per million.

A replica's copy could be verified without a completion. Format 2 has no Seal for it, and format 1 had
discarded its hash state. It becomes a `DamagedCopy` with no intact byte, which the first repair pass
hashes into an ordinary prefix, so the migration reads no data.

## Result

1.11 million records that 0.1.1 wrote: 6.3 s to start, 235 MiB of memory, and 899 MB of index became
779 MB (one run, busy host). 200 million would take about 19 minutes.

`test_released_data.py` compares with what 0.1.1 itself answers and exports from the same directories.
Its first run found one difference: a file that was saved, removed and saved again got a suffixed export
key, although its migrated tombstone keeps objects.
