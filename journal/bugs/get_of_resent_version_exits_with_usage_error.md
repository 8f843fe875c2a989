# `get` exited with a usage error if its version was sent again

**Found by** an independent test under faults.

**How it showed.** A version was removed during a download, and its truck started it again. `get` exited with 2: "the range has none of the N committed bytes". 0.2.0 does so too.

**Cause.** The client passed on the server's status 416 as an invalid argument, although it had chosen the range itself.

**Fix.** That answer counts as unavailable, so the client looks up the version again, and exits with 3 or 75.

**Cost.** None.

**Test.** `test_get_is_unavailable_if_its_version_is_removed_and_sent_again` failed without the fix.
