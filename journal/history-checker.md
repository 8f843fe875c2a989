# Checking client histories

## Problem

P4 and P7 are statements about what clients are told. A test that inspects the servers shares the
replication code's idea of what is right. The checker was therefore written from the promises alone,
and sees only uploads, gets, lists and removes with their start and end times.

## Options

| Option | Verdict |
|---|---|
| Read everything back after the faults | Kept as the last step. Alone it misses a "not found" during a fault that later heals, which is what answering before catch-up looks like. |
| General linearizability search | Not built. The search is exponential in the operations with an unknown outcome, and killed uploads and unavailable removes leave dozens open for the rest of a run. |
| Pairwise rules on intervals | Chosen. A version's progress only grows unless it is removed, so each answer is a lower and an upper bound over an interval, and a violation is two answers in real-time order with no possible removal between them. |

The rules are sound but not complete: an anomaly that needs three answers to show is missed, and after
a remove with an unknown outcome that version's later losses are excused. Each result therefore states
its number of observations, and the tests require that it is not near zero.

## Abandoned open requests

A client that moves to another connection leaves its first open request behind, and that request can
take effect later: it takes a new completion sequence number, or starts a removed upload again. The
checker must treat it as an operation that never returned. The simulation first guessed at this from
the client's takeover counter, which a real `haul send` does not print; a timing heuristic would have
raised false alarms. The client now reports `open_count`, and an upload is exempt only if it is above 1.

That exemption was a mistake: it hid a wrong answer, and [has been removed](abandoned-opens.md).

## The recorder

It runs the real commands, one process per operation, so that exit codes and output are checked too. On
loopback a file took a few milliseconds and faults would rarely meet an upload in progress, so trucks
share 40 Mbit/s. Servers get a network namespace each for partitions, since a proxy in front of a TLS
listener cannot tell which peer connects, and a tmpfs each for full disks.

Its first run found a lost upload that the simulated seeds had not: see
[checker-findings.md](checker-findings.md).

Three failures of the first runs were errors of the test, which broke the rules that the design states:

- It paused one server while another had not yet caught up. Catch-up needs both other replicas, so the
  cluster was rightly unavailable. The test now waits for health between those two faults.
- It declared a killed server lost before its lease had expired, which the command refuses.
- It ran `cluster add` before the new server had a lease. The retry began the handoff at the moment
  when a partition healed, and that accident exposed the lost upload.
