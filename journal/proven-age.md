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
- **A received age is adopted if it is higher by the own age, at least 1 s and at most an hour.** That is one rule for new and equal markers.
  With a flat hour, replacing every disk within an hour of a save would lose its age.
- **The table of known states holds anchors.** A new disk can learn a state from a query's write-back, at age 0. The same state from
  catch-up was then skipped as known, together with its age. The table grows from 9 to at most 17 MiB.
- **A removal that finds a version too young asks the third replica.** `erase` lists from all three, and a removal reads the first two, so
  the servers would have refused what the dry run had selected.
- **`--before` takes the later of two clocks.** The study recomputes L = now − T by the servers' clock. If that is slow, so are the dates, and both tests pass for a
  file from after T. The command therefore sends its own now − T, and the server adds the time since the request arrived. `models/age.m` fails without either term.
- **`GET /v1/clock` is gone.** A list with hidden versions carries the time.

## Checks

`models/age.m` holds in five configurations of up to 1.6 million states, and catches eight broken variants. Two more mark the limits in
`docs/guarantees.md`. A wrong guess: the variant with an unlimited date veto first passed, because the model's steps were too small to postdate a file past twice the limit.

In `haul stress cluster`, 40% of the seeds step and slew clocks and reboot with them, and two thirds erase by age. `AgeChecker` takes the true time
at which each byte and Seal reached a server. Both use random streams of their own, so that a seed keeps its shape and its other faults.
Of 20 seeds, 3 detect the planted bug `erasure_trusts_dates` and 5 detect `save_keeps_earlier_age`.

The first 760 seeds had two failures, and no early erasure. In one, a removal answered "not found" after it had deleted a version that a truck then
opened again; it now answers "unavailable". The other was [an older bug](bugs/repair_copies_uncommitted_fork.md).
