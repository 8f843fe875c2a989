# The record of 0.3 against its promises

**Problem.** The records of 0.2 covered none of the operations that 0.3 adds, and never checked P2's 2 s, P3, P6 or P9.
These checks were written from the brief and the manual by someone who wrote none of the product. They extend three tools:

| Tool | Set-up |
|---|---|
| [`record_history.py`](../tests/fault_record/README.md) | One to six servers on loop disks, and 12 or more concurrent clients. Most runs have two faults at once |
| `scripts/run_audit.py`, `run_outage_audit.py` | The [shift change](audit.md), and twelve servers that lose a zone and one more |
| `scripts/run_transport_audit.py` | Real packets: failing paths, joins in a capture, and cells shared with the kernel's flows |

## Runs

Twenty histories of up to 240 s had **1,592 faults** of 30 kinds, 7,730 `send`s, 5,063 files of an agent and 35,555 `get`s. The most frequent faults
were kills (217), pauses (200), power losses (196), partitions (172), an agent's kills and reloads (164), cut links (143), wiped disks (107), archive
outages (98) and restored backups (60). The builds were b9858b2d and one of about cd2137f3, both before the release's last fixes.
The machine had 24 processors for this and other work, at a load average of 90 to 360. Only P2, P6 and one overload run had eight of their own.

**No confirmed byte was lost, and no answer was wrong.** Two uploads resumed below their committed offset; see the findings.

| Promise | Check | Faults | Result |
|---|---|---|---|
| P1: exactly the sent bytes | Each download is recomputed from its seed; the audit adds rewriting paths | 1,592 | Holds |
| P2: 2 s after a path fails | Growth of the server's prefix, on 72 uploads by `send` and the agent. All paths but one fail four times, behind ten kinds of middlebox | 459 outages | Holds; the longest gaps of three runs were 1.79, 1.53 and 1.19 s |
| P3: no bad join attaches | Tokens and HMACs are recomputed from a capture | 8 restarts | Holds for 72,679 unknown tokens, 29,221 joins without a valid HMAC, 162 from a denied prefix and 175 beyond `max_subflows`; 933 valid joins attached |
| P4: saved means durable | No later answer shows less than a reported offset | 1,592 | Holds |
| P4: resumes at that offset | The first offset of each `send` | 1,592 | **Findings 1 and 2** |
| P5: explicit failure | No `send` is silent for 68 s; the audit cuts every link | 1,592, and 90 s without links | Holds; exit code 75 after 61.0 to 61.2 s |
| P6: one share of a cell | Median of ten uploads beside three flows of the kernel | None | CUBIC 1.01, Reno 1.03, BBR 0.88, options stripped 1.11; **finding 3** |
| P7: no loss or wrong answer | Absence, latest version, listings and their agreement afterwards | 1,592 | Holds |
| P8: deletion needs evidence | A file that the agent deleted is readable; each absence has an order or a rule; copies on the disks | 1,592; disks 121 | Holds |
| P9: one failure stops no other | Three files, an object, an event, a link and two trucks fail throughout. Others may take 15 s without a server's fault | 73 | Holds; saved within 3.4 s, exported within 10.5 s and posted within 11.1 s, faults included |
| Holds | No deletion between `hold add` and the release; its counts; `hold list`; the same after a rebuild | 1,076 | Holds for 276 holds, of which 55 met a deletion in progress |
| Retention | Nothing goes before its age, without its rule, or after the rules have ended. Expired files and their objects go, and stay gone | 1,076 | Holds |
| `list --cursor-file` | No completion is missed or repeated | 1,076 | Holds |
| Catalog segments | All checks above with a `catalog_delay` of 2 s | 850 | Finding 1 |
| Archive commits | The same with files of 9 to 36 MiB, 29 wiped entry servers and archive outages | 447 | Finding 2 |
| `archive verify` | Names no object of an intact archive, and exactly the deleted one | 1,303 | Holds: 92 passes, 11 losses named |
| `archive move` | The five steps, the former archive's deletion, and all checks above | 119 | Holds for 3 moves |
| Upgrade from 0.2.1 | All servers under load, one killed just after its start. The old agent and half of the `send`s continue | 175 | Holds |
| Waiting under overload | All checks above while up to 1,088 trucks wait; the waits end | 15 | Holds; no file of the load failed. **Finding 4** |
| A zone and one more server | Every agent saves again within 30 s | 1 | Holds: median 12.8 s, at most 29.5 s |
| Ranges, webhook, refusals, requests, configurations, revocation, lost objects, rebuild | `check_probes.py` | 95 | Holds |

**Tampering.** `check_rules.py` alters a correct entry for each of 80 rules, and 76 were reported. The other four belong to `--faults outage` and
to the filled disks of `--probes` without an archive, which did not run. Each check of the audits reported its tampered record. P2's is a real
upload whose only path fails for 2.1 s.

## Findings

1. **One slow read of a segment makes `send` repeat saved files.** An upload waits 1 s for a segment. After one timeout the server skips every
   upload's lookup for 5 s, and opens those versions as empty. With the archive stopped for 1.5 s, another truck then sent a saved 20 MiB file again in 3 of 3
   runs, and in 0 of 2 without the stall. That probably explains two resends in the records, one of them before the counted runs. A first script showed
   nothing, because the servers had cached the segment.
2. **One upload resumed at 3,966,720 after a chunk had committed 8,412,992.** Its entry server was wiped, a handoff ran and another server lost power,
   so the guarantees' condition for two replicas down probably applies. Eleven attempts to repeat it failed, and the cause is not traced.
3. **P6 depends on the host.** With 14 uploads on eight processors instead of 7, the emulator was up to 89 ms late, and the shares were 1.22 beside CUBIC
   and 0.39 beside BBR, both outside their targets. The audit runs 7.
4. **A starved host admits no trucks.** At a load average of 300, two overload runs saved no file of their 1,500 trucks, and once 1,000 trucks did not
   connect within 60 s. Handshake threads yield to all others, which probably explains it. The recorded clients' answers stayed right.

## The checker's mistakes

| Report | Cause | Change |
|---|---|---|
| A prefix was unavailable after the faults | Undiscovered damage, beside a repaired copy (invariant 7). The saved disks served it afterwards | Streams are read once before the final reads. Only that error is accepted then |
| A repair did not finish in 60 s | The second thread of faults kept a server down, and the wait needs all of them idle at once | Faults pause meanwhile. So a repair runs under faults, but need not finish under them |
| The cursor missed a completion | With one disk full and a server cut off, `list` shows `one copy`; the next call printed it | A call during a disk's fault may print it later |
| No record was cataloged after an upgrade or a move | That waits for a verification, which needs every member | Faults pause after 40 s of a verification |
| Faults that did nothing were counted | `membership` without etcd, `missing_archive` without an archive | They are not drawn |

Once, at a load average of 250, 2,100 copies were still pending after 60 s. Eight of the twenty histories and the three below then ran with a limit on progress instead, which a
review found too weak; the 60 s are restored, and no history has run since. A resend is accepted during an archive's outage and a whole move, since until the
verification an object may be missing at the new location.

Three further histories on a build of about e6d2dba7 had 327 faults and no loss or wrong answer. One had two resends, each about 3 s after an outage of the archive, as
finding 1 predicts. The checker accepts them only for 2 s, so it keeps reporting that finding.

The shift change passed with `--export`, and so did its `upgrade` scenario at a load average of 100 to 200. At 360 that scenario failed three checks: a stalled server made
two replicas unavailable, so three files became second versions, as the guarantees allow, four were late, and four commands got exit code 75.

## The repeat

After the last fixes, at 578ad2f3, the same scripts ran again with the 60 s deadline for repairs: twelve histories with **1,255 faults**, at a load average of 45 to 190 but for the overload's,
and the audits with 300 more. No confirmed byte was lost. Nine histories passed, and so did the audits of joins, failovers (longest gap 1.07 s), the shift change, its upgrade and the zone's loss. Four runs failed:

| Run | Report | Cause |
|---|---|---|
| Chunks, seed 4 | A saved log is absent | It is complete, with its hash, under its rotated name `NAME.log.1`, and all its bytes are a partial version of `NAME.log`. The agent was killed after the rotation, while one server was down, another just restored, and the archive just back. By reading, its next run could not confirm the version's order, and then takes the file's present name. That was not reproduced |
| Handoffs, seed 8 | Two `send`s open a saved file at 0 | They began 2.3 and 3.6 s after an outage of the archive, as finding 1 predicts |
| Disks, seed 11 | One `send` opens at 0, and 1.5 s later at the file's end | One replica had read errors, and a link was cut. Not traced |
| Cells | Median shares of 1.48 with stripped options, and 1.21 beside BBR | Beside CUBIC and Reno they were 0.96 and 0.95. A package's build and test ran at the same time; see finding 3 |

So P4's resumption and P6 are not met in every run. The checker again reported every tampering but the four named above.

## Promises that no record checked

- **Scale:** 9,000 joins a second against 200,000 connections, and every limit on memory, connections and counts.
- **Transport:** Linux as a peer, IPv6, interface changes, and `Stream` and `pipe`. The 700 ms path is only in `record_transport.py`, which did not run again.
- **Overload:** that urgent files pass the queue, the length of a round, and the limit `server` in the agent's status.
- **Deletion:** holds by time range, Object Lock, `--keep-exported`, `erase --before`, ages of days, the 30 days for erased names, and `--accept-loss`.
- **Restores** of more than one replica at once, other than from empty disks; of an agent's state; and `cluster remove --lost`.
- **Agent:** quotas, link rules, priorities, expendable files, `copytruncate` and gap records, `submit`, `drain` and `haul log`.
- **Fleet and security:** labels, selectors, staged configurations, renewal, rotation of the authority, the dispatcher's role and the console.
- **Others:** `get --follow` and `--output-dir`, removal events, the library, the packages, and data of releases before 0.2.1.
