# Time ranges select by overlap

## Problem

`--since` and `--until` tested the modification time, which is the end of a recording. In an operator's trial with one-minute segments,
`request --since 14:03 --until 14:04 --wait` saved the 14:02 segment and exited with 0, and `14:03:10` to `14:03:40` matched nothing.

## The start of a recording

| Source | Used | Why |
|---|---|---|
| Birth time | If it is at least 45 s before the modification time, and both are on the same side of 2001 | A copy has a birth time at or after its modification time, and a clock that is set during a recording makes it last decades |
| `rule.segment_duration` | Before the birth time, unless that shows a segment of up to twice the length | A slow copy has a plausible birth time, and a reused file a far earlier one |
| The previous file's modification time | No | Several cameras may share a directory, which would select too little |
| The file's name or container | No | Each recorder has its own format and time zone |

An unknown start is taken to be 15 minutes before the end. That is a judgement, not a measurement: vehicle cameras write segments of 1 to
15 minutes, and an hour would fetch 61 one-minute clips over a modem for one. The queue sends the oldest first, so the surplus follows the clip
that was asked for. A longer recording that is copied into the spool needs `segment_duration`.

The limit was 1 s at first, and an independent test lost a clip whose copy took 2 s. No time tells a slow copy from a short recording, so the limit is
now just below the usual segment of one minute: shorter segments select too much, and a copy of over 45 s needs `segment_duration`.

## The end of an open recording

The same test missed a recording whose writer had buffered everything since `--since`. A margin after the modification time would select the
previous segment again. `WriterProbe` instead takes a read lease, once for each change of a closed file and every second for an open one, and an open
file's recording ends now. It covers held files always, for the listing, and the others while a request has `--since`; such a request ends only after a round.
A file that is unmodified for an hour counts as closed, and where leases fail, one that is unmodified for a minute. An agent of 0.2 still selects by the modification time.

## Records

`Open` carries the start. For a truck that sends none, the server stores the estimate at each opening. States merge it by minimum, which is
independent of their order, and which dates a followed log of 0.2 from its first opening. `erase` reads none of these times.

## Agents of 0.2

They compare `until_ns` with the modification time. A negotiated second request list would need a second version hash for each truck. Instead a
request has the widened bound in the old field, and the operator's in a new one, which those agents skip. It is widened once, at its creation:
an agent of 0.2 takes a request with changed fields for a new one, and would forget the files that it had saved for it.
