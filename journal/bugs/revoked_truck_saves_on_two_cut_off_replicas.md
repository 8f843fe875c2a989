# A revoked truck saves files on two replicas that are cut off (open)

**Found by.** Code review of the fix of RS18.

**How it showed.** With five servers, two replicas of a truck were partitioned from its revocation. `send` exited 0, and the file
was readable everywhere afterwards.

**Cause.** [The gate](revoked_truck_saves_through_partition.md) requires one other replica of the truck to answer, and a
revocation needs a majority of all servers.

**Why it stays open.** Requiring a majority of all servers would stop the uploads of every truck in a minority whose replicas can
commit. No other rule was tried.

**Test.** `tests/known_issues/recorded_server/revoked_truck_saves_on_two_cut_off_replicas.py`.
