# An urgent file waited behind its own truck's throttled bytes

**Found by.** Independent test of overload in 0.3.0.

**How it showed.** On saturated links, 100 kB with priority 9 took up to 20 s if the agent also uploaded a clip, and 0.8 s otherwise.

**Cause.** The server raises a pool's share once it has read the `Open`. That waited behind up to 2 MB of the clip, and the truck replaced no connection that the server blocked.

**Fix.** A blocked connection that has held an urgent `Open` for 1 s behind over 32 KiB is replaced, also during an overload. A connection that started after the `Open` is not, so a slow disk costs one handshake.
The shorter queues of the new admission had already brought the slowest file to 3.9 s.

**Rejected.** A priority in the transport's headers, which would not be authenticated. Keeping the old connection, which would halve the pool's share for both.

**Cost.** One handshake, and the clip's unread bytes are sent again.

**Test.** `ThrottledConnectionTest`, and `tests/reproductions/overload/urgent_file_waits_behind_own_backlog.py`.
