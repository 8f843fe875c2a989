# After a power loss, damage to the journal's end made a saved file absent

**Found by** the developers, as a limit of [an earlier fix](damaged_journal_tail_loses_saved_files.md); `recorded/damaged_tail_after_power_loss_denies_file.py` shows it. The server was ready, and `get` exited with 3.

**Cause.** `index-sequence`, the only evidence of the last record, was synced at every 256th write.

**Fix.** A single server writes and syncs it after each record's sync, before it reports the record. A replica keeps the old way: it regains lost records from its peers, like an old disk.

| Rejected | Why |
|---|---|
| Sync it beside the next record | A power loss right after a report still leaves no evidence |
| Write it together with the record | A power loss between the two would look like damage |
| Answer "unavailable" after an unparsable tail | A torn write leaves one too, and zeroed blocks leave none |

**Cost.** A commit on a single server waits for three syncs instead of two. Three alternating runs of `haul send` over loopback, with the development build on three
processors of a heavily loaded machine, so the spread hides most of the difference:

| | Before, ms | After, ms |
|---|---|---|
| One file of 10 kB, median of 40 | 60, 57, 63 | 59, 61, 76 |
| 2,000 such files | 775, 1,200, 697 | 764, 849, 1,177 |
| One file of 300 MiB | 1,573, 1,538, 1,733 | 1,559, 1,971, 2,495 |

A first measurement was void, since the harness keeps its data on tmpfs.

**Test.** `SingleServerTailTest.NoticesDamagedRecordsAfterAPowerLossRightAfterACompletion`.
