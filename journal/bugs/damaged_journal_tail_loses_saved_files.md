# Damage at the end of the journal looked like a crash

**Found by** the developers, and reproduced by `recorded_server/damaged_journal_tail_loses_saved_files.py`: after 64 KiB of damage the
server was ready, and called 4 of 20 saved files absent.

**Cause.** Recovery takes the last readable record for the last one. Only a gap before a later record showed a loss.

**Fix.** Right after each record's sync, its number is written to `index-sequence`, and a clean stop waits for that. A start that reads fewer records
gives no answer and changes nothing, until the directory is restored or that file is removed.

Rejected: a marker at a clean stop, which leaves every crash uncovered; and treating unparsable blocks as damage, since a torn write
leaves them too, and zeroed blocks leave none. The first version wrote the number before the record was reported, which delayed every commit.

**Cost.** Up to one more direct write of 8 KiB per journal record, seldom synced. After a power loss, or a crash during that write, the number
can be lower, and damage to both copies of the very last records is then unnoticed, [except on a single server](damaged_tail_after_power_loss_denies_file.md). Release 0.2.0 ignores the file.

**Tests.** `LostFilesTest.GivesNoAnswerAfterTheLastRecordIsDamagedUntilTheLossIsAccepted` and
`test_no_file_is_denied_after_the_end_of_the_journal_is_overwritten`.

`test_flipped_bits` had been weakened to spare one copy of each index frame. Its flips are uniform again. If the server then reports a
damaged index, the test empties its disk, as the manual says, and checks the history as before.
