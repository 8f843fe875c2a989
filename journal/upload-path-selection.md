# Choosing between plain TCP and multipath

Superseded by [striping.md](striping.md).

## Problem

When some paths strip options, a file can use plain TCP on one of them or multipath on the rest, but
not both: the server stores a prefix. The handshake race prefers multipath, and says nothing about
rates. With a stripping 20 Mbit/s modem and a clean 10 Mbit/s one, the upload took twice as long as
plain TCP on the better link.

## Options

1. Stay on the winner of the handshake.
2. Send padding over the standby for 2 s and compare the confirmed rates (fe6e9a0, tag `baseline`).
3. Send the upload itself over both. The server keeps whichever copy of a byte comes first, so the
   prefix advances at the faster rate during the comparison (0f2001d).

`haul simulate`, 40 MB. Options 2 and 3 were compared under LIA, and 1 and 3 under the default
congestion control. These workloads have no random element, and repeated runs agree.

| Case | 2, LIA | 3, LIA | 1, default | 3, default |
|---|---|---|---|---|
| 20 Mbit/s strips, 10 Mbit/s clean | 17.81 s | 17.18 s | 34.01 s | 17.05 s |
| 20 Mbit/s strips, 5 Mbit/s clean | 18.18 s | 17.23 s | 67.68 s | 17.14 s |
| 5 Mbit/s strips, 20 and 10 Mbit/s clean | | | 11.49 s | 11.50 s |

Option 3 is used. Its cost is the bytes on the slower side, 1.3 to 2.9 MB here, for each comparison.
Comparisons therefore start only when twice their duration of data is left, back off from 20 s to
320 s, and never use a backup interface. `ClientConfig::selects_faster_connection` turns them off for
a caller that already sends other files over the stripping interface, which is better than either choice.

## What was wrong at first

"Data left" counted only bytes that had not been written to the stream. A file of 170 kB fits in the
send buffer, so it stayed on a path that had collapsed to 0.1 Mbit/s beside an idle 5.8 Mbit/s
standby. Counting unacknowledged bytes too saves it in 1.8 s; at the collapsed rate it would need 14 s.

A comparison ended on rates alone. In a random scenario the multipath connection won it and lost its
fastest subflow in the same second. The plain connection, which was ahead, stopped, and nothing new
arrived for 2.5 s while the winner sent bytes that the server already had. A comparison now continues,
for up to four more measurements, while its winner is behind; the longest gap there is 0.14 s.
