# Tests at the limits

The [audit](audit.md) found three promises without evidence, and the server's overload fixes had no regression tests.
The runs below are single ones, on 32 vCPUs at a load average of 20 to 30.

## The hourly report

`src/agent/check_in_test.cc` runs four hours in virtual time: reports are 54 to 60 minutes apart and carry the current
backlog. An unanswered attempt is repeated after 20 minutes. One that a server resets for its whole 8 s waits for the full hour,
like a refused certificate; that was left.

## The spool's file limit

    sudo TMPDIR=/dev/shm benchmarks/agent_cost.py --scenario backlog-2100000 --runs 1

2,100,000 files were saved in 259 s, with a peak of 493 MiB, and every stored hash matched.

The limit had two faults. Nothing reported it. And `--once` scanned twice, so with more than twice the limit it exited
with 0 and left files, unless the periodic scans had found them meanwhile. The agent now warns, and `--once` scans until no
file is skipped or no room can be made, which is exit code 75. The new `spool.max_files` lets a system test show this with 20
files, and lets a truck with little memory lower the 493 MiB.

## The size limits

`benchmarks/size_limit.py` sends a sparse file until 1 GiB is committed, kills both sides, and compares the recovered prefix.

| Size | `max_upload_size` | First event after | Result |
|---|---|---|---|
| 1 TiB | 1 TiB, the default | 844 s | Accepted; the prefix matches; peaks of 161 MiB on the truck and 87 MiB on the server |
| 1 TiB + 1 | 1 TiB | 847 s | Exit code 1, and the message names the setting |
| 4 TiB | 4 TiB | 3,357 s | Accepted; the prefix matches; peaks of 318 and 86 MiB |
| 4 TiB + 1 | 1 TiB | 0.06 s | Exit code 1, before hashing |

No upload of these sizes ran to its end: no disk here holds one. The server's refusal comes only after the truck's hashing pass,
because the size arrives with the hash in `Open`.

## The overload fixes

Each test failed with its fix reverted alone.

| Fix | Test |
|---|---|
| Windows share the budget among the connections that hold data | `ReceiveMemoryTest` |
| A new connection gets only its share among all | `WindowsOfManyBusyConnectionsFitTheBudget`, which existed but missed the line above |
| Batch buffers come off the limit; fewer lanes below 320 MiB | `AllBuffersTogetherStayBelowTheMemoryLimit` |
| Payloads that fill under three quarters of a buffer are copied | `PayloadBufferTest` |
| ACK thinning at 20,000 and at 100,000 packets a second | `ABusierEndpointAcknowledgesMoreSegmentsAtOnce` |
| Sparse segments are acknowledged without a timer | `ABusyEndpointAcknowledgesSparseSegmentsWithoutDelay` |
| A turn continues through an old backlog | `PacketRingDeliversAnOldBacklogInOneTurn`, which needs `CAP_NET_RAW` |
