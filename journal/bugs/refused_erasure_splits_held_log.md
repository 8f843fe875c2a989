# An erasure that a hold refuses makes the agent send a log again

**Found by.** Independent test of replication.

**How it shows.** A followed log is open and idle, and a hold covers it. `erase --before` selects its prefix and exits with 1, naming it as held.
The agent then sends the whole log again under a new id, and the first version stays `partial` beside it. One generation is two versions, and its
committed offset is not resumed. A retention rule takes the same path.

**Cause.** `Removal::handle_versions` fences the attempt before any hold is read (`server/cluster/quorum/removal.cc`). `send` continues a fenced
upload with a new attempt, but for an agent `UploadQueue::record_removal` fails it with `kRemoved`, and `Transfer::handle_final_event` takes a new
id as after a tombstone.

**Test.** `test_refused_erasure_leaves_a_held_log_one_version`.

Open.
