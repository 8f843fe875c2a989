# Downloading a selection

## Paths

A truck chooses its names, and a certificate's name may be `..`. The paths are therefore assigned from the whole list before any write, so that a file `a` and a directory `a/` do not
depend on the order of their downloads. Every directory is opened relative to its parent without following links. A name that needs a change always gets its upload id, which keeps
two such names apart. Refusing those files would have let a truck hide evidence from the command.

A finished file is recognized by its hash, and a partial one is hashed again, so no file needs its own sync: one `syncfs` precedes `SHA256SUMS`.

## Trucks without a match

A mistyped `--truck` beside a right one gave exit code 0, so an incident's directory looked complete. Failing before any download would let one retired truck block a script's list. The command
now names each truck without a match, downloads the rest, and exits with 3 if a named truck has neither a report nor a version. A selector's trucks have labels, so they only get the warning.

## Measurements

`benchmarks/staff_commands.py`, against `curl --parallel` with 16 connections, which checks no hash. The load average was about 100 on 32 cores, so only large differences count.

| Files | Variant | `get` | `curl` |
|---|---|---|---|
| 50 of 30 MB | 16 connections, and two more for each file's ranges | 7.8 to 10.6 s | 5.9 to 7.7 s |
| | 16 connections | 11.8 to 20.1 s | 14.1 to 27.3 s |
| 100,000 of 2 kB | 16 connections | 184 s | 151 s |
| | 64 connections | 126 s | 154 s |

At `-O2` on 8 reserved vCPUs, the clips took 4.8 to 5.2 s against 5.3 to 6.1 for `curl` (three alternating runs), and the small files 48 s (one run, without `curl`). Nearly half of the server's samples were
then in its disk threads, and a tenth in the access log.

In the table, the small files ran once each. The guess behind 64 connections is that each download waits for a sync of `access.log`, which concurrent ones share; no profile has confirmed it.
