# Checks that could not fail

A review of release 0.1.1 planted faults under each measuring tool. Five of them passed anyway.

## P2 in the simulation

`is_reliable_path()` was a list of harmless configurations. A rate step, an MTU under 1,500 or a proxy
excluded a path for the whole run, so 0 of 480 road paths counted. Seeds with a rewriting middlebox
turned the check off, the time before the first byte was not checked, and `haul simulate` never
enabled it.

| Option | Verdict |
|---|---|
| A longer list | Still per run, while a road path works for a few seconds at a time |
| A probe flow of 4 KiB on each path | Measures the definition exactly, but changes the queue and the random draws of the run that it observes |
| Sample the emulated link every 20 ms | Chosen: `PathCondition` takes the real queue delay, the capacity ahead and the active middleboxes |

Random loss and rewriting have no state to sample, so they are charged as the retries after which a
delivery fails with a probability under 1 in 10,000. The handshake exception starts at a SYN seen on
the wire, once per gap, so a client cannot extend it by reconnecting. A path that returns during a gap
gets 1 s to be found, where it had 3 s.

A first draft allowed 6 s between the last byte and the completion, for the seal. That was looser than
the old check, and was dropped.

The connection code of 0.1.1 fails 32 of seeds 1 to 2,000 under the new check and the wider generator
(22 on P2, the rest permanent failures behind a TLS portal). It failed 4 of 300,000 under the old one.

Seeds 19352 and 21351 then showed a fault of the check: after an RTT step fell from 9.6 s, the sampled RTT fell
at once, although the emulator lets no packet overtake those in flight. The sample now includes them.

## P2 on real packets

The emulator's gap adds up the ACKs of all connections: 0.1 s while one of two stalled for 16 s. A gap
per connection would fail every upload that rightly abandons a dead link, and the emulator cannot see
file offsets inside TLS. The tests therefore poll the server's `haul_received_bytes_total` every 25 ms.
The emulator's figure stays for the kernel's single connection, and now includes a final gap, up to the
client's last data segment. The allowance for an overloaded machine was unbounded, and is capped at 1 s.

## The ideal time

The first path started after one RTT and the others after that plus two of their own, so the same links
gave 1.80 or 1.11 s. Taking the best order would keep the old figures, but parallel connections beat it:
each is ready after two RTTs of its own. Every path now starts after its own RTT. The header is 72 bytes
only where Multipath TCP must survive, 52 where a middlebox can force plain TCP, and 40 behind a proxy.
Ratios are therefore stricter than those of 0.1.1: by 1.4% behind a stripper and 2.2% behind a proxy.

## The load generator

`--truck-mbit` capped each subflow's pacer, so there was no queue, and every further connection got a new
allowance. All trucks of a depot shared one endpoint, whose packets do not name their truck.

| Option | Verdict |
|---|---|
| Tag each route with its truck | Adds a field for a test tool to the transport and the client |
| One endpoint, port range and `emulator::Network` per truck | Chosen. An endpoint's timer wheel costs 8 kB; one heap of deadlines keeps idle trucks free |

With a server killed before the interval, nothing was sent that needed an answer, and all connections
counted as live. The generator now sends a SYN to any server that has been silent for 200 ms.

## The fleet report

It failed only on a wrong hash at a sink, and so passed on an empty directory. The sink answered the
read before an eviction for any key, since another sink might have the object, so no run could test P8.
Keeping every object would need the fleet's bytes on disk. A sink now keeps each object's size and ETag,
and asks the other sinks about a key that it lacks. The report fails unless every saved file is in the
archive or was read back; `tests/test_fleet_report.py` plants each of its seven failures.

## Two corrections of the P2 check

Sweeps of the connection pool showed two demands beyond the promise. A NAT that reset the only connection
before any delivery left the next one no time for its handshakes (seed 155), so a RST that the truck
receives now renews the allowance, once per gap. An empty file has no prefix to grow, and its completion
takes four round trips with the reservation (seed 1235), so its Open now counts as its delivery. A third
complaint was rejected: a file that times out 61 s after its own last commit while the server commits its
neighbours (seed 2776) is the client's fault.

## The exact P2 check

A review by a model that wrote none of the code found two leniencies. Any new connection's SYN earned the handshake time,
so a pause of 4.7 s could pass at 700 ms. And at 1% loss, the retry estimate excluded every path above 220 ms. The stream's
check added the handshakes to every gap. `GapChecker` now serves both.

| Question | Options | Decision |
|---|---|---|
| When do handshakes earn time? | At a SYN; when the client's status loses `is_multipath`; at resets on the wire | The wire, which does not depend on what the client believes: MP_FASTCLOSE, or the RST of the last subflow |
| A NAT or a RST ends one path's connections | Nothing; a reset of all paths; the handshakes on that path | The last. Without a connection the path cannot deliver 4 KiB, and no client could meet 2 s at 700 ms (seed 3102) |
| How long are they? | 3.5 RTT + 250 ms, + 1 s on any lossy path | 3.5 present RTTs and the transmission time; 1 s only after an actual loss. They advance only while the path works |
| Random loss | A probability bound for the whole run; a virtual probe with its own draws; actual losses | Actual losses: one interrupts the path if its retries, at one RTT each, do not fit. A probe's draws would excuse and blame at random |

Transport seeds 1 to 10,000 then had 29 failures, where the lenient check found about 7.

The scripted tests again allow no copy where a long path joins, and count sessions, so they see a reconnection. Failover is
also timed to an empty server, on that server, since the client reports no offset twice. A rewriting link costs exactly two
record failures; 0.1.1 needed one with its history of sent bytes, which is deleted, and up to three without.

## Narrowing it again

A second review found five allowances beyond the wording.

| Allowance | Decision |
|---|---|
| 250 ms after a dropped multipath SYN | Removed: a client can send both SYNs at once |
| Each loss on a long path restarted the gap, with 1 s more | Losses extend a gap once, by their retries: 0.7 s at 1% and 700 ms. By the wording that path does not work then at all |
| The truck's own queue raised the RTT above 1 s | It counts only with what was sent within 1 s of a step of the rate or the RTT, and on traces or beside competitors. A client that fills a link has a round trip's worth in flight when the rate falls, and cannot take it back |
| 1 s after a loss in a handshake | Two RTTs, at most 1 s: the loss is known after one at the earliest, and the handshake cannot go on without the packet |
| Handshakes after the network has ended a path's connections | Kept. A NAT that forgets every mapping leaves no flow, whatever the client had prepared. It cannot know before an answer is missing, and a new TLS connection delivers after 3.5 more round trips: 3.15 s at 700 ms. Only reconnecting all the time would avoid that |

A path that returns during a gap is not one that "still works", so its 3 s are a demand beyond the promise.
`haul stress transport --literal` drops that extra second and the last two rows.

The narrower check raised the failures in seeds 1 to 10,500 from 5 to 29, most on links that collapse to under 150 kbit/s.
`road-lost-time.md` and `cell-share.md` have the two faults of the controller that it found.

## Half of a word swap

Plaintext stream seed 8088919 read one wrong 16-bit word. A trace showed the mapping 115804..117012 arriving with two words
swapped and a valid checksum, after a reinjected copy had delivered everything below 116464. The reader thus got one of the
two words, and the checker, which compared sums over a read, took that for a detectable rewrite. It now also accepts one
isolated word that occurs within a packet's distance, and only where a middlebox swaps words.
A check of the received packets later replaced both rules (`fallback.md`, "One flipped bit in plaintext").
