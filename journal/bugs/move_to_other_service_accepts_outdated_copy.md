# A move to another service accepted an outdated copy of the archive

**Found by.** Independent test of [the fix for a rolling move](rolling_move_accepts_outdated_copy.md).

**How it showed.** Servers moved one by one from a directory to S3, and exported to both meanwhile. All accepted the copy, although only the directory
had one of the files. A member that was no replica of such a file reported it as lost, and confirmed its removal.

**Cause.** The former target was opened only if it was of the same kind and at the same endpoint. Otherwise only the highest recorded manifest was required,
which a moved member had written to the new target.

**Fix.** A former directory is opened for any new target. Each member also stores the key of the last manifest that it wrote, and requires it
if the former target is unreadable. The writer of the former target's newest manifest thus refuses an outdated copy.

**Rejected.** Listing a former endpoint: the server has only the new endpoint's credentials, and must not send them elsewhere.

**Cost.** One more metadata write for each manifest of a cluster member. A disk has no such key until it writes a manifest under this release.
Other members may accept the copy; [they answer 75](restart_during_move_reports_loss.md) for what it lacks.

**Test.** `test_a_move_from_a_directory_to_s3_refuses_an_outdated_copy` and `test_a_rolling_move_to_another_endpoint_refuses_an_outdated_copy`,
which failed without the fix.

**Also shown by** `archive/rolling_move_to_other_service_loses_file.py`.
