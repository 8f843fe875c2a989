# Check simulated logs against the exact guarantee

## Problem

The first check of followed logs passed seeds that broke `docs/guarantees.md`:

| It accepted | `LogChecker` requires |
|---|---|
| The loss of a byte unless the log kept its name for 1.5 s and the agent ran for 4.5 s | 250 ms (750 ms without watches), and 3 s before a power loss. Both add 11 times the seed's longest job delay |
| The loss of anything written while the agent was stopped | Those bytes, once a new process could read them |
| Any loss from a log that appeared before the end of any full disk | Only the bytes that a shortage keeps out of a capture, or takes from it |
| Any loss from a log that was ever updated in place | Each byte, with its value or a later one |
| Any sealed bytes for such a log, once any gap record existed | A value that the log had at each offset, and that log's own gap record |
| A loss without a gap record | The record, if any version has bytes of that log |
| Any version of a log as its latest | One that agrees with the deleted file |

It reads the bytes that the servers received, and runs once the spool has drained. A first form required gap records for 11 of 1,500 seeds in which only an empty version,
of the next generation, shared the log's time. Those logs were never read, which the guarantee exempts. So are bytes that a writer adds, during a stop, to a log that
had been idle for its settle time (seed 63004690): that generation had ended, and a record for each finished log that vanishes would mostly be false.

## What it found

| Seed, at db1761de | Fault | Fix |
|---|---|---|
| 63000137 | The scan for updates spent its budget on bytes appended since, and never wrapped around to the update | The pass grows with the capture |
| 63002300 | After a full disk had refused a capture, the log had none for 30 s, although space was back | The end of a shortage ends the backoff |
| 63002353 | A start on a full disk could not replay the journal into a capture, and dropped those synced bytes for good | They stay in memory (512 KiB at most), and the journal is kept until the capture has them |
| 63001893 | A later generation completed, and the state was lost before the earlier captures were marked as superseded, at its removal. An earlier one then became the latest version | The marks precede the Seal |
| 64000152, at e4919494 | The agent learned of a new log before the result of an earlier read of the deleted one, and took that for a reused file, which then ranked last | A read counts as evidence only against generations that preceded it |
| 64000823, at e4919494 | A kill left a header unsynced that gave up the captured bytes. The next start freed them, and a power loss brought back the old header over torn bytes, which were uploaded | A start syncs each capture first |
| 65000375, at about b205052a | A power loss undid half of the truncation of a saved capture that could not be unlinked, and its zeros were uploaded | Every slot is first marked as erased |
| 65001583, the same | On FAT, an update within 2 s of the previous write left the stat unchanged, and started no comparison | A notification starts one, and so does each poll within that timestamp |
| 65001880, the same | On FAT, a log took the record, and so the name, of another rotated log, since both had the stored inode number 0 | That number identifies nothing |

`capture_schedule_test.cc` has a case for each but the first and the last, which is in `state_store_test.cc`.

**A wrong fix.** That of 64000152 first counted a rotated file that was found late as a successor. The live log then had no order, and earlier generations completed after it
(seed 67001247). Only that seed, replayed with and without the correction, has checked it.

## Failed cluster seeds

Each was replayed at its commit, with every open, Seal and completion printed.

| Seed | Cause | Evidence |
|---|---|---|
| 7101293, 7200224 | [A retained log had no watch](bugs/retained_log_is_not_watched.md) | A scripted test |
| 7102639 | [A log passed for its own copy](bugs/rotated_log_is_not_its_latest_version.md) | A scripted test |
| 7110309, at 705f74a1 | That of 65001583 | It passes with that fix alone |
| 7101040, at d8224dd2 | That of 63002300 | The trace; the commit lacks the fix |
| 7101409, the same | That of 65001880 | The same |
| 7101362, the same | The allowance of 63004690 | The same |
| 7101373, the same | A removal failed at 19.98 s while the archive refused requests, and took effect after the audit's list at 22.03 s. Since 9f900267 the audit first waits for such removals | The same |
| 7310070, at 19774ade | The checker. A log had finished, and was truncated, rewritten and deleted during a stop. The allowance of 63004690 required unsaved bytes in the very next state, which was the empty one | A scripted test |
