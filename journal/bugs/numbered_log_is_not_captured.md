# A numbered log was not captured for a minute

**Found by:** an independent test of the agent

**How it showed:** A new `can_1.csv` beside an idle `can.csv` with the same header lost 12 s of lines at a truncation, without a gap record.

**Cause:** It stayed a possible copy while it was open and started with all bytes of the other log.

**Fix:** A file that is longer than the unchanged source is no copy. Nor is a followed file that still grows after the generation has lost its source, since a rotation finishes its copy first.

**Rejected:** Capturing before naming, which would upload every real copy that a rule follows.

**Test:** `FollowTest.NumberedLogWithTheHeaderOfAnotherIsCapturedAtOnce`, and the reproduction `numbered_log_is_not_captured.py`.
