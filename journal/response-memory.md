# Memory for downloads, listings and a blocked disk

**Problem.** `limits.memory` counted only upload payloads. Each admin connection held two blocks of 4 MiB, replicas read every duplicate of a request into a new buffer, and a
replica with a blocked disk kept every pending change.

## The admin API

Each block and each page takes a lease from `ResponseMemory`, a 24th of the shared memory (about 120 MiB by default, at least 8 MiB).

- **A lease for the whole response** was the first proposal. About 15 slow clients would then stop all others, and one `get --output-dir` over a slow link has 48 connections.
- **Smaller blocks under pressure** would never wait. But the archive is verified in blocks of 4 MiB, so fast clients would read each block several times.
- **Closing slow connections** suits `haul get`, which resumes, but not curl.
- **Chosen: a lease per block, which a slow client gives back.** While a request waits, no response reads ahead, and one that has held a block for 1 s frees it and reads the rest again
  later. Its hashes return to the last byte that it has sent. A held block needs no further memory to be sent, so separate leases cannot deadlock.
- The socket gets copies of 64 KiB, so a blocked write keeps no block alive. The two copies of a connection are not charged: at most 32 MiB.
- Reads of exported files are one group of the `FairQueue`, so a hung archive leaves a third of the memory to the others.
- A connection with TLS polls for its client's close every 250 ms. A waiting read is then skipped. A running one keeps its lease until the archive answers or times out.

## Replicas

`ReadService` starts a peer's read only while that peer has under 32 MiB in reads and unsent replies, and ignores duplicates. A window at the reader was not needed, and would not
bound a replica with many readers. A first version refused excess requests with `kOverloaded`; `CopySearch` takes any failure for a missing copy, so they now get no reply.

Pending merges and writers count 4 KiB each against the size of the replica's buffer. Beyond it, new ones get `kOverloaded`, and anti-entropy supplies them later. They are counted
apart from the payloads: a full payload buffer is normal under overload, and must not refuse Opens. Chunks that arrive before a writer's record count as payload.

The replica's buffer went from a sixth of the shared memory to a ninth. The difference pays for the responses and the reads. Repairs and catalog passes now shrink with the limit too.

## Measured

One run each, on a heavily loaded host. The numbers for 0.3.0 are those of the reports, except for the listings.

| Case | Limit | 0.3.0 | Fixed |
|---|---|---|---|
| 60 downloads of 48 MiB | 256 MiB | 1.5 GiB | 100 MiB, all succeed |
| 200 listings of 3,000 files | 256 MiB | 592 MiB, 37 succeed | 77 MiB, 130 succeed |
| Five bulk downloads through a server that is no replica, at 1 Gbit/s | 3 GiB | over 6 GiB | 173 MiB, all succeed in 37 s |
| A blocked disk, 53,000 files | 256 MiB | 730 MiB | 102 MiB |
| Sockets in CLOSE-WAIT while the archive hangs | | 256 | at most 6 |

One download, of 512 MiB twice, alternately without and with the change. Both builds have `-O1`, and the host's load was about 90 on 32 processors, so the rates are noisy.

| Through | Before, MiB/s | After, MiB/s | Servers' CPU before, s/GiB | After |
|---|---|---|---|---|
| A replica | 380, 304, 281 | 340, 235, 238 | 1.90, 1.99, 2.17 | 1.94, 2.37, 2.28 |
| Another server | 272, 304, 230 | 228, 224, 223 | 3.98, 3.93, 4.26 | 4.14, 4.66, 4.66 |

**Cost.** About 10% more CPU per downloaded byte, probably for the copies, and 15% less throughput in these runs. About 20 blocks are in transit by default, which limits concurrent
downloads from a distant archive. While memory is scarce, blocks of clients below 4 MiB/s are read several times.

**Not charged.** The fleet's documents (all servers must accept the same table), pages of trucks and spools, the listings that a replica sends to peers (their callers are limited),
and the scrub's 36 MiB of manifest hashes.
