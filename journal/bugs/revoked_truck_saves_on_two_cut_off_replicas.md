# A revoked truck saved files on two replicas that were cut off

**Found by.** Code review of the fix of RS18.

**How it showed.** With five servers, two replicas of a truck were partitioned from its revocation. `send` exited 0, and the file
was readable everywhere afterwards. A revoked operator was admitted there in the same way.

**Cause.** [The gate](revoked_truck_saves_through_partition.md) required one other replica of the truck to answer. Two of five
servers need not include a member of the majority that has the revocation.

**Fix.** `AccessControl` also requires recent confirmations from half of the voting servers, counting itself; these intersect every
majority. With three or four servers that is one peer, as before. The script's `send` now exits with 75.

**Wrong guess.** The first fix rejected this rule for its availability. But a minority cannot distinguish dead servers from a
partition in which they revoke, so every rule that lets it commit has this bug, and a wrong answer is worse than a wait.

**Cost.** While more than half of five or more servers are unreachable, uploads and queries wait, even for a truck with two reachable
replicas. `remove --lost` ends the wait. Starting servers and orders already needed a majority. A server with uploads compares
with every peer, not only with its trucks' replicas, up to four times a second.

The round trip to half of the servers now matters, even if they are not replicas. An independent test delayed the four non-replicas
of seven servers: at 1.2 s, 20 MiB took 3.7 s instead of 0.2 s; at 2.4 s, above the query timeout of 2 s, uploads and `get` failed.
This remains. A confirmation may be only 0.5 s old, so a longer round trip must delay requests, and a longer timeout only moves the threshold.

**Tests.** `IngestGateTest.TwoReplicasInAMinorityServeNoTruckAndNoOperator` and `HalfOfTheServersThatAreNotDrainedSuffice`.
`ABusyWriterNeverWaitsWhileOneOtherReplicaAnswers` required the bug, since it isolated three of five servers; it now isolates two.
