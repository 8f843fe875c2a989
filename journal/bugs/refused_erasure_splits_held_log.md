# A refused erasure split a held log

**Found by** an independent test of the core. `erase --before` selected an idle open log and was refused for its hold. The agent then sent the log again under a new id, and the old version stayed partial.

**Cause.** A conditional removal fenced the running attempt before it read any hold.

**Fix.** It reads the holds first, and leaves a held version out of that request, so no release in between lets it delete an unfenced version. A hold that is added between the read and the fence still splits the log, and loses nothing.

**Cost.** One read of the holds for each fence.

**Test.** `test_refused_erasure_leaves_a_held_log_one_version`.
