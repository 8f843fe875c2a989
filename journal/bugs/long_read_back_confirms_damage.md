# A read-back that timed out counted as a success

**Found by** an independent test of the core, `core/long_read_back_confirms_damage.py`: a resumed upload with a damaged prefix was
reported saved, and `get` failed.

**Cause.** The read-back before a completion stopped after 20 s, to stay within the truck's timeout, and marked the rest as checked.

**Fix.** It reads every byte. It continues while the truck reopens the upload, and after the truck has given up. So that the next try does
not time out in the same way, a check of 20 s or more is remembered for an hour, and spares the next check of that copy, once.
The first version remembered only the bytes that it had read, so the next `send` still read back the rest, for 38 s in one run.

**Cost.** `send` exits with 75 if the read-back outlasts its timeout, about 6 GB at 100 MB/s, and succeeds when it is repeated afterwards.
The agent retries by itself. [A later fix](long_read_back_fails_stream_upload.md) ends that timeout. Changes of that version, such as its removal, wait for the read-back.

**Tests.** `CopyRepairTest.FindsDamageAtTheEndOfALongReadBack`, `DoesNotRepeatALongReadBackForTheNextAttemptAlone` and
`DoesNotReadBackTheBytesThatArrivedJustBeforeALongReadBack`.
