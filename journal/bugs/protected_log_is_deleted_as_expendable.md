# A protected log was deleted as expendable

**Found by:** independent test of the agent

**How it showed:** agent/protected_log_is_deleted_as_expendable.py. An expendable log that was moved to `incidents/` was
deleted there unsaved.

**Cause:** `SpaceReclaimer` combined the present path with the rule of the former path. An unidentified copy of a protected
log likewise had only its own path's rule, and a moved log kept its old priority and links.

**Fix:** A file is expendable only under the rules of both its record's name and its present path, and never while it is
unidentified. A log that is moved, rather than rotated, takes the rule that matches its new path (`find_log_rule`).

**Rejected and remaining:** Requiring a rule for every rotated name would let `*.log` alone fill the disk with
`engine.log.1`, so a rotated name in the same directory that matches no rule keeps the log's.

**Cost:** None.

**Test:** `SpaceTest.LogThatIsMovedToAProtectedPathStays`, `SpaceTest.CopyOfAProtectedLogStaysWhileItIsUnidentified`,
`FollowTest.MovedLogTakesTheRuleOfItsNewPath`.
