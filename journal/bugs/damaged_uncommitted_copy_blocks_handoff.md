# The damaged only copy of uncommitted bytes blocked a handoff (open)

**Found by** a sweep of new seeds, `haul stress cluster --seed 91001163`.

**How it showed.** A drain did not finish. The new replicas reported that no copy of one upload could be read.

**Cause.** One replica had stored bytes while the other two were down, so they were never committed, and then a bit flipped in them. A
handoff skipped damaged bytes only once two replicas had stored them, which could no longer happen.

**Failed attempt.** Requiring only the version's state on a quorum once every source had answered with no copy or a damaged one. It
[shortened a committed prefix](drain_of_damaged_last_copy_shortens_prefix.md) and was reverted: the disks
[do not show](damaged_uncommitted_tail_blocks_partial_get.md) whether such bytes were committed.

**Rejected.** Letting the simulation's audit replace the disk: that would have hidden the stall.

Also, storing the evidence that the bytes were never committed. Only a replica that has run since before the append has any; after a restart
it cannot exclude that its disk is a backup. In the test and in seed 95000099, the replicas had restarted.

**Fix.** The handoff preserves the uncertainty instead. Once every source has answered, the receiver commits the ids and sizes of the leaving
servers' longer copies in the version's state (`former_holders`), and then skips it. Queries count those sizes until the server itself reports less,
and repairs read from it. So `get` fails after the handoff exactly as before it, and recovers in the same ways.

`models/only_copy.m` refuted two simpler rules. Recording nothing while a remaining replica stores the bytes fails if that replica is then restored.
Using a former holder's answer with earlier answers of the replicas fails if it has handed its copy over in between. A size without its server's id was
rejected because replacing the damaged disk would no longer make the committed prefix readable.

**What remains.** A handoff still waits, on purpose, for a complete version whose only copy is on a leaving server: its truck may have deleted the file, and
a finished `cluster remove` invites discarding that disk. It also waits for a leaving server's prefix while a server runs 0.2.0, whose queries ignore the field.

**Cost.** One field in the state, absent unless a copy was skipped. If a former holder never answers again, `get --partial` of that version fails until it is
sent again or removed, even after `remove --lost`.

**Test.** `HandoffTest.DamagedOnlyCopyOfUncommittedBytesDoesNotBlockADrain`, `LastCopyOfTailTest`.
The remaining wait is the expected failure `UnreadableOnlyCopyTest.UncommittedCompleteVersionDoesNotBlockTheDrainOfItsServer`.
