# An agent whose clock is far ahead refuses every server (open)

**Found by.** The earlier reproductions, rerun after the fixes (`cluster/clock_ahead_stops_uploads.py truck`).

**How it showed.** An agent whose clock was past the servers' expiry, but not past its own, kept its files. 0.2.0 saved them.

**Cause.** The fix of [agent_accepts_expired_server](agent_accepts_expired_server.md).

**Why it stays open.** In both cases the truck sees a certificate that has expired by its own clock, and a server that states an
earlier time. It must accept both or neither. Accepting lets a stolen, expired key make trucks delete unsaved files, so it
refuses, and loses nothing.

**Test.** `tests/known_issues/fleet/fast_truck_clock_refuses_servers.py`.
