# A log that is truncated and rotated between two reads is not captured

**Found by** `haul stress agent --seed 81000300` at dcaba311, with half of the notifications lost.

**Trace.** `copytruncate` empties the log at 8.85 s. It grows at 8.97 s, is renamed at 9.05 s and deleted at 9.10 s, while its writer continues. No capture was created for those bytes.

**Cause.** One read found both the truncation and the rotated name. The agent took that for a rotated file that had changed later, closed it, and left it to the next observation as an ordinary file.

**Fix.** If the generation's last published path is the log's name, the open file starts the next generation.

**Test.** `LogUpdateTest.LogThatIsTruncatedAndRotatedBetweenTwoReadsIsCaptured`.
