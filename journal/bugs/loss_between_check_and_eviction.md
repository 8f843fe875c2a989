# The archive loses an object between its check and the eviction

**Found by** model checking (L3 in `../model-checking.md`).

**Cause.** A server deletes its copy after some last reply from the archive. Take one run in which the object is lost just after that reply,
and one in which it is never lost. The server has received the same messages in both, so it deletes in both, or it never evicts. A further
check or a delay only moves the last reply.

**Fix.** None is possible. The result equals a loss just after the eviction, when the archive holds the only copy, which the guarantees
assume to survive. Only `evict = false` avoids it. The loss is detected and reported.

**Test.** `evict last_copy_survives CHECK_EVIDENCE=false ALLOW_LATE_LOSS=false` in `models/checks.txt` has the counterexample.

An independent review found this argument sound.
