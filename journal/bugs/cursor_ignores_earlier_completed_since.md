# A cursor ignored an earlier `--completed-since`

**Found by** an independent test of dates as found in the field. The call printed none of the files that the earlier time adds, and exited with 0.

**Cause.** The cursor had passed those completions without printing them.

**Fix.** The command refuses an earlier time, as it does any other change of the selection. Listing again from the start would repeat what the cursor has printed.

**Test.** The reproduction of this name.
