# A server of 0.3.0 deleted a file that a later release held

**Found by** an independent test of holds. Servers of both releases formed one cluster. `remove` through the former one deleted a rotated part of a held log.

**Cause.** Holds cover more versions than in 0.3.0, but the peer protocol had kept its version.

**Fix.** [Peer protocol 4](../upgrade-together.md) refuses 3, and both sides name the upgrade step.

**Cost.** No rolling upgrade from 0.3.0, which the manual did not offer either.

**Test.** `test_a_mixed_cluster_names_the_upgrade_step_and_replaces_no_server[0.3.0]`.
