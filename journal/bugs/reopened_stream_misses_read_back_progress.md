# A stream that reopened during a read-back failed

**Found by** an independent test of [the read-back's progress messages](long_read_back_fails_stream_upload.md). One replica was down, one had completed, and one was reading back when the truck changed servers. `send -` exited with 75.

**Cause.** The new writer cannot open until the reading replica sends a status, so it has no Seal to forward. The finished replica therefore never reported completion, counted with a checked size of 0, and the quorum's size did not rise.

**Fix.** While a writer opens, a replica that may commit and has reported the longest prefix counts as finished, since the writer does not wait for it.

**Cost.** None. The truck's deadline still restarts only for a new maximum.

**Test.** `SlowReadBackTest.AWriterThatOpensDuringAReadBackLearnsItsProgress`.
