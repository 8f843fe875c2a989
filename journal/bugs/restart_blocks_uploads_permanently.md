# Two prefixes filled a disk, and neither upload could finish

**Found by** an independent test of the core, `core/restart_blocks_uploads_permanently.py`: after a restart two uploads were admitted
to a disk with room for one. Their prefixes filled it, and every truck was refused for 7 days.

**Cause.** Only a reservation kept the second upload out, and it ends with a restart or a pause of 5 s. After admission, each byte was
accepted if that byte fitted, whereas a resumption needs room for the whole rest.

**Fix.** Bytes are accepted only while the whole rest of their upload fits, with 1/128 for padding and the index. This is the banker's
algorithm for one resource: the upload that grew last can finish, and its eviction returns the disk to an earlier state, in which the
same held. Restoring reservations at a start was rejected: they must expire, so a pause would cause the same deadlock.

Prefixes whose trucks never return can still fill a disk. For 30 minutes after a refusal for space or quota, a server that evicts therefore
exports prefixes after 5 idle minutes, and evicts them. Streams are exempt, since a slow resumption would end them.

**Cost.** Resuming such a prefix reads it back from the archive. An upload that cannot finish is refused earlier. One that would fit with less than 0.8% to spare is refused.

**Tests.** `AdmissionTest.OneOfTwoUploadsCanFinishAfterARestartHasEndedTheReservations` and
`ExportTest.EvictsAnIdlePrefixEarlyOnceAnUploadIsRefused`.

The steps of the first observation were not kept. [A new store that was never recorded](second_restart_refuses_new_directory.md) also
refused uploads for good after a plain restart.
