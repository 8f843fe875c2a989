# A delayed `remove` deleted a later upload

**Found by** the developers' [earlier note](failed_remove_deletes_later_upload.md), and shown by an independent test with a slow proxy. The request arrived after its command had exited with 75 and the truck had sent the file again.

**Cause.** The server chose the attempts when the request arrived, and could measure only its own delay.

**Fix.** `remove` first makes a dry run, and `erase` has its list. The request names the highest attempt that they saw, and fails with 75 at a later one. A deadline would need the client's clock;
a hidden list for `remove` would wait for every replica.

**Cost.** One more request for each `remove`. A version that is opened again between the two requests needs a repetition. The parameter is optional in the API, whose manual has removals without it.

**Tests.** `ForwardedDeletionTest.DelayedRemovalCoversNoLaterUpload`, and the reproduction of this name.
