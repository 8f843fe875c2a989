# Two empty voters deny an order that a third still has

**Found by.** Independent test of replication.

**How it shows.** One of four servers is down while `fleet configure` succeeds. Two others then get empty disks, and start together with the
first while the fourth, which has the order, is down. `fleet configuration` exits with 0 and prints no configuration, until the fourth returns.
One copy survives, so the answer must be "unavailable". With one empty disk the answer is right.

**Cause.** A voter counts as current once it has fetched from a majority of the others (`DocumentReplicator::finish_fetch`, `update_progress`),
also from one whose disk is as empty as its own. An empty disk, unlike an old one, can be recognized.

**Test.** `test_configuration_is_not_absent_while_its_last_holder_is_down`.

Open.
