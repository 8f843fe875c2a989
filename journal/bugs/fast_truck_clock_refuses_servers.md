# An agent whose clock is far ahead refuses every server (open)

**Found by.** The earlier reproductions, rerun after the fixes (`cluster/clock_ahead_stops_uploads.py truck`).

**How it showed.** An agent whose clock was past the servers' expiry, but not past its own, kept its files. 0.2.0 saved them.

**Cause.** The fix of [agent_accepts_expired_server](agent_accepts_expired_server.md).

**Partial fix, [later undone](expired_server_stays_accepted.md).** When a server's time is within 300 s of the system clock, the agent stores the date of the boot, with the boot's id.
For the rest of that boot, certificates expire by that date plus the uptime, including suspends, if the system clock is later.
That reproduction passes again.

**Cost.** An expired server that a truck has accepted because of its slow clock, and that states the same wrong time, stays accepted
after the clock's correction, until a reboot or a connection to a server with the right time.

**Why the rest stays open.** A clock that is wrong from the boot on leaves no such evidence, since the truck may have been parked for
that long. Uploading without deleting would give the files to the holder of an expired key. With a fast clock and with an expired server alike,
the truck sees a certificate that has expired by its own clock, and a server that states an
earlier time. It must accept both or neither. Accepting lets a stolen, expired key make trucks delete unsaved files, so it
refuses, and loses nothing.

**Rejected.** Each of these would accept a certificate that has really expired:

- The agreement of several servers. Their certificates are issued together, and one old backup has all of their keys.
- The stored time of the last contact, or a time that the authority has signed. Both are only lower bounds, and expiry needs an upper
  one. That takes a signature over a fresh nonce by an unexpired key, which is what a server with a longer certificate gives.
- Ignoring a clock that the kernel calls unsynchronized. A right clock is so after each boot, and for as long as NTP is blocked.

**Test.** `test_agent_with_a_fast_clock_saves_its_file`.
