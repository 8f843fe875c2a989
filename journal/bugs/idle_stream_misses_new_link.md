# An idle stream did not connect over a new link

**Found by.** Independent test of the clients (`clients/idle_stream_misses_new_link.py`).

**How it showed.** A link that strips options came up, and the old one failed. The listener's next bytes took 8.4 s.

**Cause.** The opener connected every link only within 5 s of traffic. A listener cannot connect, and the idle opener did not know
that data was waiting.

**Fix.** A stream keeps every link connected.

**Alternatives and wrong guesses.** Connecting for 5 s after each change of interfaces misses a link that is up before it has
coverage.

**Cost.** One more connection for each link that cannot join, and a 50 ms timer on an idle opener.

**Test.** `StreamTest.AnIdleStreamConnectsOverANewLinkBeforeTheOldOneFails`. It fails without the fix.
