# A locked object that 0.2.1 removed fails the verification

**Found by** an independent test of the upgrade.

**How it shows.** Release 0.2.1 removed a version whose object is under Object Lock. After the upgrade, `haul archive verify` exits with 1 and calls the
complete archive incomplete. By the code, the location then stays unconfirmed until the lock ends or `--accept-loss`, so a real loss gives exit code 75.

**Cause.** The verification repeats each purge, and `RecordVerification::record_outcome()` counts the refused DELETE as a defect.

**Fix.** The object of a removed version is surplus, not missing, so a refused DELETE is a warning in the server's log. The scrub repeats it.

**A smaller find of the same test,** which remains: the verification does not repeat the removal of a file that was sent again, so a copy of the
archive from before that removal keeps the old object as a duplicate until the next `remove`.

**Test.** `test_upgrade_verifies_after_removal_of_locked_version`.
