# An upgrade deletes a file that was sent again in the second of its earlier completion

**Found by** CI on a fast machine: `test_an_ordinal_that_the_previous_release_has_reused_keeps_its_file` failed in 22 of 120 runs.

**How it showed.** Servers of 0.2.1 save and remove a file, return to older disks while the archive is down, and save the file again under the same ordinal. After the upgrade the archived
tombstone covered the new upload, and `get` exited with 0 and returned the name's earlier version.

**Cause.** `has_reused_ordinal` required every archived completion to be strictly earlier, in whole seconds. With equal dates, or with a slower clock on the old hosts, it took the two completions for one.

**Fix.** Dates do not tell two completions of one attempt apart, so they no longer decide that. If a manifest of 0.2.1 has the disk's completion, the archive continues that completion, and its tombstone applies as before.
Otherwise only a later attempt with a later date outranks the disk, and the file stays.

| Rejected | Why |
|---|---|
| `<=` | An ordinary removal has the date of the completion that it removes, so every old disk would bring removed files back (`test_a_removal_by_the_previous_release_covers_the_completion_that_it_archived`) |
| Any `archived_attempt` as the proof | The upgraded servers can export the new upload before they read the old manifests |

**Cost.** A backup of 0.2.1 from between a `send` and its export, for a name that an agent has also used, brings the file back after a removal that the backup lacks. Repeat `remove`.

**Test.** The same test now freezes the servers' dates 2 s apart in either order, and equal. On 0.3.0 the equal and the reversed dates fail every time, on one server and on three.
