# Ordering reports without dates, and one cluster time

## Problem

Release 0.2.1 ordered a truck's reports and listings by boot ids and monotonic times, and used three dates (the truck's boot, the session's
start and the arrival) to tell a delayed message from one after a return to a snapshot. Both look the same, so each rule broke another case:
[a snapshot](bugs/snapshot_rewinds_report_sequence.md), [a paused server](bugs/paused_server_hides_snapshot.md), and a corrected server clock
[twice](bugs/corrected_server_clock_hides_snapshot.md) [over](bugs/corrected_server_clock_admits_delayed_report.md).

## Decision

On each control connection the agent reserves the next ordinal of a name that no file can have. It stamps the reports and listings of all its
connections with that number and its monotonic time, and the highest stamp wins. Two current replicas grant a number, as for any ordinal
(`models/epoch.m`), so a message that follows a grant outranks all earlier ones. The reservation uses an existing message, the stamp is a
new field, and `HighestStamp` goes only to an agent that asks for it, so either side may run 0.2.1.

| Option | Result |
|---|---|
| Dates, or monotonic time alone | Both fail in a simulation of delays, clock steps and snapshots, in which the chosen rule passed 20,000 seeds |
| A number for each connection, stamped by the server | Fails there too: an upload connection's higher number hides later reports of the control connection |
| A counter in the agent's state | A restored state sets it back |
| The agent's epoch | There are only 2 million, and a snapshot of a running agent keeps its epoch |

## Changes to the first design

The first four came from counterexamples in review, and the last from a test.

- **Replicas were to ignore numbers above their reservation**, for restored servers and forged stamps. The third replica, and a server that
  is no replica, lack the reservation, so they would drop valid reports. And a second agent that ran once would have hidden the first until
  it reconnected, perhaps for weeks. Instead the server tells the agent the highest stamp, at a report or heartbeat. A stamp above the
  agent's own cannot be its own, so it requests a number above that. This one rule covers restores, second agents and forgery.
- **An agent without a grant was to be unnumbered**, and so hidden for a day: on full disks, or with two replicas down, `--refresh` and
  `request --wait` would hang after each restart. It now continues the highest stamp that it was told, marked as provisional. That outranks all that
  this server knows, and every later grant outranks it. The time is clamped, so a forged maximum leaves ties, which dates decide.
- **Every unnumbered report was to wait a day behind a numbered one.** That would hide a truck after a downgrade to 0.2.1, and each `--once` without
  a control connection. Dates now decide for an agent without any stamp, and the result is marked. The day remains for `send`, and for an agent that has no
  number yet, whose first report may be delayed.
- **Two slots** became one entry and the highest stamp that it has replaced. That gives the same answers without a second report in memory for each truck.
- **Servers' dates were to order two runs that both lack a grant.** `test_listing_that_only_a_fast_server_has_does_not_replace_a_later_one`
  failed: its cluster never has two current replicas, and two of its clocks are wrong. A provisional stamp therefore starts at the truck's date. If that is
  wrong, the running agent learns the higher stamp and continues it. The result stays marked.

Costs: one reservation, which is a sync on two replicas, for each control connection; and agents of 0.2.1 lose the order by boots until they are upgraded.
A mass reconnection was not measured.

## One cluster time

The peers' clocks were measured twice: in the frames (`wall_clocks`, tolerance 60 s) and by queries every 2 s (`ClusterClock`, tolerance 1 s, with three
tie rules). The precision served only the order of reports, so the second is deleted, with a third median in the fleet view.

Two known clocks that differ cannot say which is right: the later one [denied requests](bugs/fast_server_denies_request_during_upgrade.md), and the earlier one
[reopened them](bugs/slow_peer_reopens_expired_request.md). Requests now need a majority of the voters within 60 s of the estimate. Without one,
commands answer "unavailable", and a truck with requests is sent no list, since an empty one would cancel what it has. Its progress is still recorded.
The last reading of a server that has been silent for 3 s counts only if every other clock agrees: an independent test saw a stopped
server's wrong clock outvote a correct one. Dates still use that reading, since it usually outvotes the one wrong clock.
`ServerEntry::is_voter()` alone decides who votes.
