# limits.memory omits connections and open uploads

**Found by.** Independent test of overload (RS26).

**How it showed.** Under a limit of 64 MiB, 6,000 trucks grew a server by 208 MiB.

**Cause.** Connections and open uploads had limits of their own, which did not follow `limits.memory`.

**Failed attempts.** Commit 29d18a2 charged both, but starved another truck, and adb9f4b reverted it. It was then ported to 0.2.1 and
run once on a busy host:

| Check | Result |
|---|---|
| 2,000 striping trucks, strict limit of 67.1 MB | Grew by 68.1 MB |
| Another truck beside 2,000 slow connections | The test's starting condition was not reached in 240 s |
| The script | The server refused all but 4,233 of 6,000 idle trucks, so `haul load` did not start. Without the port: 214 MiB, with 23,334 connections |

The port was discarded. It misses the limit even so, halves the buffers of every configured limit, and keeps trucks out for as long as others
stay connected.

**Third attempt (e230b9c), undone.** Half of the limit is for state, which `StateBudget` charges at sizes from a heap profile. Uploads beyond it wait for
[time slices](slow_trucks_collapse_throughput.md), at 1 kB each. Then new connections are refused, and the oldest waiting handshakes yield to them.

With a plain FIFO queue, another truck's 5 MB took 18.5 s beside 2,000 slow connections. Ranking a truck's surplus pools last did not help, since those
were 1,000 trucks. Every second slice now goes to the new pool with the lowest RTT, and the handshake slots are not halved: 1.0 to 2.2 s in 21 sends.

The test of striping trucks then still exceeded its 67.1 MB in 2 of 6 runs on a busy host, by up to 1.8 MB. The store's batch buffer had 4 to 6 MB
resident, so a batch and its padding now follow the limit too. Four runs then grew by 57 to 61 MB.

**Cost.** A configured limit gives half the buffers; the default doubled to 6 GiB, and keeps them. A server that is full of idle connections refuses
further ones, as at `limits.connections`. If all of those then upload, [many miss their deadline](full_server_misses_upload_deadlines.md).
[Unread replies](unread_replies_exceed_memory_limit.md) were charged later.

**Why it was undone.** Under 64 MiB it made uploads fail in five ways. After their fixes, an agent with 8 followed logs still saved none of 200 small files
in 90 s, against all in 29 s before. That is worse than exceeding the limit.

**Fix.** Trucks that the memory cannot hold [wait without an open upload](../receive-memory.md#connections-and-admitted-trucks-share-the-limit).

**Test.** `tests/test_server_memory.py`.
