# A hold by time misses a camera in local time (open)

**Found by** an independent test of dates as found in the field.

**How it shows.** A camera dates its files on FAT in local time. A hold of the incident's hour covers other clips, and retention deletes the incident's.

**Why no rule can tell.** A clip of 14:00 UTC that a camera at UTC-5 dates 09:00 has the same size, dates and save time as a correctly dated clip of 09:00 that waited for a link. FAT stores no change time, and
the agent may first see the card at any later time. Only a date after the save [shows the error](../uncertain-dates-and-names.md).

| Option | Why not |
|---|---|
| Widen every hold by 14 hours each way | A hold of five minutes would keep 28 hours of personal data from erasure, on correct trucks too |
| Widen it for files from FAT | Most cards are FAT, and stored versions do not name their file system |
| A time zone in the agent's rule | Exact, but a new setting that must be set before the incident |

**Test.** `HoldTest.RangeCoversARecordingOfACameraInLocalTime`, an expected failure.
