# A repeated `cluster add` ignored `--replace-lost`

**Found by** an independent test of the operator tools: operations/replace_lost_is_ignored.py. After an addition had stalled for a dead member, repeating it with the option changed nothing.

**Cause.** `plan_addition()` returned the map as soon as it found the added server to be a member, and likewise after a change of its addresses.

**Fix.** Both paths declare the server lost. A server that is already lost or drained is left as it is, so the command can be repeated. A server cannot replace itself.

**Cost.** None.

**Test.** `FenceTest.RepeatedAdditionDeclaresAMissingMemberLost`.
