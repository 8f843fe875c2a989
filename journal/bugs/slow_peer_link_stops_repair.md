# Reads between servers expired while their replies were arriving

**Found by** an independent test of the core, `core/slow_peer_link_stops_repair.py`: at 5 Mbit/s a refill transferred 73 MB in 120 s, and
stored none of an 8 MiB file.

**Cause.** A read of 4 MiB expired after 5 s, whatever its progress. Its late reply was discarded, and the next request queued behind it.
The reply is one frame, so the node saw nothing of it until its end. Downloads through a server without a copy had the same limit.

**Fix.** The transport tells the node while a frame of 256 KiB or more is arriving. A read expires only after 5 s without such progress from
a source that it awaits. Only replies are that large, so a peer that forwards uploads while its disk is blocked extends no read.

Smaller reads were rejected: a reply ends at an extent's digest, so they would only move the threshold.

**Cost.** No protocol change. A read that one peer never answers lasts as long as that peer keeps sending other large replies; the other
sources are asked after 2 s as before.

**Test.** `test_an_empty_server_is_refilled_over_a_link_that_needs_longer_than_a_read_timeout`.
