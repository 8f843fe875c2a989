# A scrub that was disabled during a read stayed off

**Found by** an independent test of the core, `core/reload_stops_scrub.py`.

**Cause.** The pause after a read was computed once, and a rate of 0 counted as 1 byte/s. A reload did not shorten it. The scrub of the
index had the same fault.

**Fix.** Both keep the byte count, and derive their deadlines from the current rate.

**Cost.** None.

**Test.** `CopyRepairTest.ScrubContinuesAfterItWasDisabledDuringARead`.
