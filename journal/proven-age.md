# Age from uptime instead of dates

## The problem

`erase` by age compared a stored date with a clock. 0.2.1 corrected the dates with a replicated history of clock steps. Each repair of that
history caused the next bug, and eight README lines stayed open: four erased files early, and four kept them too long. The bug entries show
why. For each rule there are two runs with the same wall-clock readings, in one of which the rule is wrong. Retention will delete unattended
for years, so "keep the clocks synchronized" was no answer.

## Options

| Option | Result |
|---|---|
| More rules in the step history | Rejected: see the pairs of runs in [one](bugs/inexact_correction_blocks_erasure.md), [two](bugs/absent_server_doubles_clock_step.md) and [three](bugs/clocks_without_majority_misdate_files.md) entries |
| The date alone | Erases a new file after any forward step |
| The monotonic age alone | In the design study's simulation, one fast oscillator erased at 17 of 30 days |
| The age and the date | A postdated file stays for ever |
| `CLOCK_MONOTONIC` | NTP slews it, by up to 10% |
| Sending anchors instead of durations | Uptimes of different disks are unrelated; a new disk makes every file old |
| Rollback to 0.2.1 | That release drops the anchors, so new files look old. Format 3 refuses it |
| **An age of L, and either the date or an age of 2L** | Chosen |

The study's simulation passed the chosen rule on 20,000 seeds and caught each of the others. It had no fence and no `--before`.

## The design

- `UptimeCounter` adds 0.999 of each advance of `CLOCK_MONOTONIC_RAW`, at most 10 s at once. `StoreTotals` stores it with each change, each minute and at a stop.
- A record stores the uptime at which its **marker** appeared. Changes and list replies carry the difference.
- `catalog::AgeLimit::check_version()` is the whole rule. The command uses it to select, and the server again after the fence.

Every term is a lower bound, so a fault can only lose age. The cost is that downtime, an upgrade and a rebuild lose it too. `erase` counts
the versions that only their date selects, and `--trust-dates` is the operator's statement that the dates are right.

## Changes to the study's design

- **The marker of a prefix is its tombstone and known size**, not its last append. Replicas invent a last append for records of old
  releases, each from its own copy, and a size can become known without one. Markers are only compared for equality, so they need no order.
- **A removal keeps the anchor.** Otherwise a repeated erasure would no longer select a version whose object it had failed to delete.
- **A received age is adopted if it is higher by the own age, at least 1 s and at most a minute.** That is one rule for new and equal markers.
  With the study's flat hour, replacing every disk within an hour of a save would lose its age, and each rolling restart up to an hour.
- **The table of known states holds anchors.** A new disk can learn a state from a query's write-back, at age 0. The same state from
  catch-up was then skipped as known, together with its age. The table grows from 9 to at most 17 MiB.
- **A removal that finds a version too young asks the third replica.** `erase` lists from all three, and a removal reads the first two, so
  the servers would have refused what the dry run had selected.
- **`--before` takes the later of two clocks.** The study recomputes L = now − T by the servers' clock. If that is slow, so are the dates, and both tests pass for a
  file from after T. The command therefore sends its own now − T, and the server adds the time since the request arrived. `models/age.m` fails without either term.
- **`GET /v1/clock` is gone.** A list with hidden versions carries the time.

## Two defects that an independent test found

**`--before` kept a postdated file for ever, and said nothing.** Its L grows as fast as the age, so an age of 2L holds only until the time
since T equals the time from the save to T. A file saved two days before T was erased on day 3, but not on day 5 or 200. Our test
used day 3, and the model's liveness invariant exempted `--before`.

| Margin over L for a recent date | Result |
|---|---|
| L | The defect. It stays for `--older-than`, where L is constant and the delay is bounded |
| A constant | Protects against ever less of a rate error as L grows, and keeps the files just before T from the start |
| None | A correct date would no longer protect against any oscillator error above 0.1% |
| **1% of L, and the truncated second of the cluster's time** | Chosen: twenty times the 500 ppm that NTP corrects |

Every proportional margin, also the counter's own 0.1%, overtakes a fixed distance to T at some time. `erase` therefore counts a kept version
if its age alone selects it, or exceeds what its date allows by five minutes (`postdated_count`). A later T erases it.

**Outages of one replica at a time lost age**: 4 of 6 days remained after outages in turn, and 0 of 6 after restores in turn. Catch-up sends only
the records after its cursor, so a returning replica never regained age. The model had allowed a single outage.

| Option | Result |
|---|---|
| Advance the own uptime by a peer's | Constant cost, but it also ages each record that was saved or adopted since the start: early erasure |
| A table of proven gaps, with the adopted age stored apart from the anchor | Constant cost, not built. It needs two readings of one peer's counter, which restores in turn destroy, so it needs the pass as well |
| Reset the cursors at each start | Readiness would wait for every record |
| **A background pass over the peers' records that merges only ages** (`AgeMerger`) | Chosen: it adds no new kind of proof |

The pass follows each start on a disk with versions, and each pause of a minute.
It reads one page of at most 1,000 records each 250 ms, and rewrites a record only after
an outage of over a minute. Its cost does grow with the records: by that rate, a million take over 8 minutes from two peers. Its effect on
the latency of commits is not measured.

## Two limits that are choices

- **Downtime within one boot adds no age.** The boot id and the raw clock would prove it on a plain host. But time namespaces and clones of a virtual
  machine share a boot id between different raw clocks, and a stopped server cannot apply the 10 s limit that excludes a jump. The gain is the seconds
  of a restart, and the risk is an early erasure.
- **The highest age of three counts, so one fast oscillator suffices.** Ages of (49 h, 0, 0) also result from two restored disks, or from two stopped
  replicas. A median would have to govern adoption too, so a new or returning replica would take the lower of its peers' ages, and every
  outage that overlaps another would be lost for good. The date protects up to double speed instead.

## Checks

`models/age.m` holds in six configurations, and catches ten broken variants. Three more mark the limits in
`docs/guarantees.md`. A wrong guess: the variant with an unlimited date veto first passed, because the model's steps were too small to postdate a file past twice the limit.

In `haul stress cluster`, 40% of the seeds step and slew clocks and reboot with them, and two thirds erase by age. `AgeChecker` takes the true time
at which each byte and Seal reached a server. Both use random streams of their own, so that a seed keeps its shape and its other faults.
Of 20 seeds, 3 detect the planted bug `erasure_trusts_dates` and 5 detect `save_keeps_earlier_age`.

The first 760 seeds had two failures, and no early erasure. In one, a removal answered "not found" after it had deleted a version that a truck then
opened again; it now answers "unavailable". The other was [an older bug](bugs/repair_copies_uncommitted_fork.md).
