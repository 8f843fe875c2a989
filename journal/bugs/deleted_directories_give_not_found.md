# A cluster whose directories were deleted called saved files absent

**Found by** an independent test of the core: core/deleted_directories_give_not_found.py. After all three data directories were deleted and the servers restarted in turn, `get` exited with 3.

**Cause.** A server took its previous cluster id as proof that it had been refilled. An empty server learned that id from a peer that still ran without an index; a `cluster_id` in the map has the same effect.

**Fix.** A directory that held data before is refilled only if some source had history, or the archive restored it. Otherwise the disk stays marked as blank, so that neither a peer nor a later start takes it for history, and the
marker in `state_dir` keeps the lost store. Each frame says so, and any entry server then answers "unavailable" instead of "absent" for that server's trucks. Removing the marker accepts the loss.

**Cost.** One flag in each frame. Until the loss is accepted, a restarted server commits only after it has merged both other replicas.

**Test.** `test_no_command_calls_a_file_absent_until_the_loss_is_accepted[3]`.
