# A forged DATA_ACK went unnoticed on a connection with one path

Found by a review of weakened tests: commit 6e6fdb2 gave `AForgedDataAckFailsTheStreamSoonAndLoweredOnesDoNot` a second path
instead of fixing the detector.

**Symptom.** A middlebox drops a segment and acknowledges it at both levels. With one path, the stream hung instead of
failing within a second.

**Cause.** `ForgeryDetector` counted a lower DATA_ACK only if its timestamp echo was later than the last current one. The
peer's echo stops at the hole that the forger leaves, so only another subflow could supply the evidence.

**Fix.** On the subflow of the last current DATA_ACK, a higher timestamp value of the peer also shows that a segment is not
reordered. A path that strips timestamps still supplies no evidence.

**Cost.** None.

**Test.** `ResetTest.AForgedDataAckFailsTheStreamSoonOnItsOnlyPath`, the original scenario, which failed before the fix.
