# `remove` and `erase` gave no or wrong advice after a failure

**Found by** an independent trial of the manual.

- During an archive outage, `remove` printed only the S3 error, although the servers had recorded the order and would carry it out. The error now says which of two states
  the version is in: pending (listed, but unreadable), or removed from the servers with its objects still in the archive. The first guess, that the error came from the
  `DELETE`, was wrong for a full outage: the manifest with the intent fails before it.
- `erase --yes` counted held and locked versions as failures, and advised running it again. After a refusal it now reads the holds and the locks, as a dry run does, and names
  the remedy. It asks only after a refusal, so an erasure without one sends no further request. If the archive denies reading locks, the version still counts as `failed`, but
  without the advice to repeat.

**Tests.** `test_remove_during_an_archive_outage_says_what_became_of_the_file`, `test_hold_refuses_remove_and_erase_until_its_release`, and the erasure in `test_object_lock.py`.
