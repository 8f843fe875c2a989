# Finding the path that alters bytes

Superseded by [striping.md](striping.md).

## Problem

Swapping two 16-bit words keeps the DSS checksum, so only TLS notices. A TLS record spans about twelve
segments from several subflows, the failure is seen by the server, and it ends the connection. The
truck must learn which path to leave.

## Options

1. Reconnect and use every path again.
2. Elimination: demote one suspect after each failure, and withdraw that guess at the next.
3. Evidence: the server returns a 32-bit digest of each 32 bytes of the failed record, over its still
   intact direction of the TLS session. The truck compares them with its last 4 MiB of sent bytes and
   looks up the interface. Option 2 remains for a lost report or an altered handshake.

`haul simulate`, 40 MB, range of three seeds; options 1 and 2 through a temporary patch.

| Case | 1 | 2 | 3 |
|---|---|---|---|
| 20 and 10 Mbit/s; 0.2% of segments altered on the second | 15.7 to 16.4 s, 17 to 20 connections | 16.7 to 16.8 s, 3 | 16.0 to 16.3 s, 2 |
| 20, 10 and 10 Mbit/s; 1% altered on the third | 28.3 to 31.5 s, 97 to 114 connections | 11.2 s, 3 | 11.1 s, 2 |

The surprise is that option 1 is as fast as any at a low rate: a reconnect costs 0.2 s, and the bad
path carries a third of the data in between. It collapses at 1%, and it costs the server a handshake
per failure. Evidence gains only 0.1 to 0.7 s over elimination. It is kept because a wrong guess
demotes a good path until the next failure, which can be a minute away when rewrites are rare. It costs
4 MiB per connection on the truck and nothing on the server.

These runs used blocks of 256 bytes. About one such block in six spans segments of two paths and names
both, which a test showed by needing a second failure. Blocks are now 32 bytes, or 2 kB of evidence.

An avoided interface becomes a backup and is not disabled: if it is the last path, short connections
with verified progress are better than none.

## An altered record length

A larger length field makes the server wait for bytes that were never sent, and nothing fails. At the
end of a file that would last until the deadline. `Progress` therefore says when the received bytes end
inside a record. If that offset is also the end of what the truck wrote, the truck sends one record of
padding, the server's record fails, and the evidence follows as usual.
