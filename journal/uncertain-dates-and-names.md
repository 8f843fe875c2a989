# An uncertain date or name must not permit a deletion

## Problem

Holds took every stored date as proven, and retention had a narrower matcher than the agent. Independent tests lost files in seven ways, which `bugs/` lists. Each test
was correct for the case that its author had in mind, so the decision is now in one function for dates (`set_proven_bounds()`) and one for names (`PathPattern::matches_name()`).

## Dates

The server decides from the stored record, which also covers saved files and older trucks.

| Evidence | Unknown |
|---|---|
| No modification time: a stream | Start and end |
| Any attempt before 2001 | Start and end |
| An end over a minute after the first completion | The start. The end is still an upper bound |
| Written within 45 s | The start |

A followed log opens before it is 45 s old, and then looks exactly like a copy.

| Option | Result |
|---|---|
| The agent declares the start only after it has seen growth | `cp` grows too. An unknown start stays unknown, so nearly every log would match every hold with `--until` |
| A tagged field for the start's source | Misses stored records and older agents |
| Every recording under 45 s has an unknown start | A hold would keep all later clips of a camera with segments of 30 s |
| **The same, unless it lasts a whole number of seconds** | Chosen. `segment_duration` gives such lengths, and the agent rounds a longer short segment up. A copy has one by chance: about 1% of those of over a second on FAT |

A camera in local time is detected only while its date is ahead of the save. Otherwise no record differs from that of a correct clock, and the manual says to widen the range.

A list is an estimate, not a bound: with unlimited ranges, `get --output-dir` would fetch every undated clip for each incident. It selects a wrong date by the time of the save.
My first version did so for every late end, and read each segment whose completions overlap; two existing tests refuted both. Requests still compare the truck's own dates, for the same cost on a modem.

## Names

`matches_name()` normalizes the path, knows rotated parts, and compares code points. A locale would change all of libc, and a truck may have none, so `matches_utf8_glob()` gives each
character one byte of the same rank and calls `fnmatch`. Composed and decomposed letters remain different names.

A wider matcher also widens deleting rules. New retention rules have a tagged field; under older ones both matchers must find a rule, and the longer age applies. An agent's configuration has no
such mark, so `expendable` always needs both.
