# After a failover to a slower link, an urgent file waited for queued bytes

**Found by.** Independent test of the agent.

**How it showed.** Wi-Fi of 50 Mbit/s failed during a large upload, which continued at 0.5 Mbit/s. A file of 10 kB with priority 9,
written 5 s later, was saved after 48 s, behind 2.8 MB of the large file. 0.2.0 takes 49 s.

**Cause.** The client had written those bytes, at the fast link's rate, into the one ordered TLS stream, and cannot withdraw them.
By reading, the agent does so in the middle of a file too: the long backlog is meant for an upload's last bytes, and
`Sender::send_uploads()` takes the 8 MiB that the agent has hashed ahead for the last ones.

**Failed attempt.** Commit 2252eac closed all connections once the first upload had been behind 6 s of queued bytes of a lower priority
for 2 s. The file was then saved after 3.3 s. But an independent test used a link that forwards established flows and drops new SYNs: it
committed nothing in 75 s, against 4.4 MB before. That stall is worse than the delay, so the change was removed.

**Fix.** While one pending upload outranks another, a connection that has held over 5 s of bytes for 1 s no longer covers its links, so
they get plain connections. It carries on until one of those is welcomed, and only then closes. Bytes in flight on a working path do not
count, since a new connection would wait in the same queue. On real packets the file is saved after 2.9 s (three runs), against 47.4 s.

**Not done.**

- Treating the connection as stalled would have needed less code, but a stalled connection takes almost no new ranges.
- Counting unhashed bytes as unsent would shorten the agent's backlog to 20 ms, which might cost throughput at a dock. It was not measured.
- On a link that drops new SYNs, the urgent file still waits. The backlog's own priority is not known, so an urgent large file
  with another behind it also causes one replacement.

**Test.** `BacklogFailoverTest`, including the link that drops SYNs.
