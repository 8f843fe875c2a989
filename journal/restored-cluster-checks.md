# The cluster's weakened checks, reviewed

An independent reading of the journal listed checks that had been weakened, and failures without an explanation. A developer who had written none of them reviewed each.

| Check | Result |
|---|---|
| A listed size could fall after `replicated: false` | Restored, and [the product fixed](bugs/listed_size_of_one_disk_falls.md) |
| A resume offset was only a lower bound | Restored, within an upload and across uploads. It may be lower only while the history records a `CopyLoss`: a disk fault, an eviction or a fork. No answering replica may hold the bytes then, and the truck must be able to send them again |
| One eviction excused the loss of bytes that no truck was told of | Restored. The excuse had hidden a bug; see seed 5001315 |
| The product's record of a lost object excused a missing event | Restored. The simulated archive decides: an object was destroyed and not rewritten, and each remaining one matches another version too |
| `handoff.m` ran five configurations without stale commits | Restored; all hold, in up to 8.9 million states. `WRITE_MAP` splits the largest three. The longest part took 494 s at a load of about 60 on 32 cores. Diverged maps are still only simulated |
| The final audit declared every destroyed server lost | Narrowed. One that is destroyed in a healthy cluster must drain without that, unless another server restarts, the membership changes or etcd is restored. Those waits [are needed](bugs/lost_declaration_can_be_wrong.md) |
| The final audit replaced a disk with an unreadable copy, whatever it waited for | Narrowed to a `get` or a repair of that copy's name. Without the replacement, 1 of 1,500 seeds failed: the only copy of possibly committed bytes had read errors, and invariant 5 requires that wait. Allowing it only for `get` was wrong: in seeds 70000070 and 70000148 a repair waits for the last copy of a lost object |

## The unexplained failures

- **Audit seed 94** had the message of [a bug that was found and fixed later](bugs/read_gives_up_on_returning_replica.md). A run of real processes cannot be replayed.
- **Seed 5001315** fails again at 126be84. Two replicas could not write, the third evicted an uncommitted prefix at 3.8 s, and the archive lost the object at 8.0 s.
  The reading of its log was right, but the product was wrong to export that prefix. Seed 30739802 later showed the same bug, and `models/prefix.m` has its fix.
- **Agent seeds 10067945 and 10066444** pass at 3770e58 and 59f6d9e. The sweep's build is unknown, so they were not replayed. Neither were the two batches that timed out without a seed.

## Seeds must detect a reverted fix

Three planted bugs were detected only by named tests. With the stricter history alone, 400 seeds missed `open_below_commit`, and 300 missed `seal_before_commit`.
Some seeds therefore continue after their audit, which leaves their earlier faults and load as they were.

| Planted bug | Added | Failing seeds, from 1 |
|---|---|---|
| `restored_disks_are_trusted`: a false "absent" | Every disk is backed up, and restored after further uploads | 4 of 40 |
| `seal_before_commit`: a wrong latest version | An agent abandons a delayed file; the history records when a Seal arrives | 3 of 100 |
| `order_by_arrival`: the same | Nothing | 9 of 50 |
| `open_below_commit`: a lower resume offset | Uploads fail over to a replica whose disk is full | 5 of 100 |

The first restore phase also restored a disk with flipped index bits, which did not start (seed 953). That server now gets an empty disk.
Of 900 fresh seeds, only the two above failed, and both pass with the corrected audit.
