# A stream's listener took one share for each link that strips options

**Found by.** Code review (RT25).

**How it showed.** In the simulation, a download over three such links with 1% loss was 3.01 times as fast as over one.

**Cause.** Each accepted connection had a congestion group of its own. A connection names its stream only after the TLS handshake,
when its controllers exist already.

**Fix.** The stream then moves the connection into its own group, which replaces the controllers.

**Alternatives.** The ratio is 1.33 with LIA, 1.22 with BALIA and 1.13 with OLIA, which was chosen. `adaptive` keeps one controller
per interface, and a listener has only one.

**Cost.** A download over several lossy links that strip options is about as fast as over one of them, as it already was with
Multipath TCP. Uploads are unaffected.

**Test.** `StreamTest.TheConnectionsOfAListenerTakeOneShare`. It uses equal loss rates, since the emulator has no shared downlink queue.
