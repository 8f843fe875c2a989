# Bytes appended to a saved log that could not be deleted are lost

**Found by** the cluster seeds 7101293 at d8224dd2, and 7200224 at d0bb92f7 with five servers and `loses_two_replicas` forced. The outage of the replicas played no part.

**How it shows.** A log finishes and is saved, but the agent may not delete it. A writer opens it again and keeps it open. If the log is deleted or truncated before
the next scan or the next attempt to remove it, the new bytes are lost without a gap record.

**Cause.** The failed removal ends the generation, and so its watch and its descriptor. The watch of the directory has no `IN_MODIFY`.

**Fix.** `CaptureTable::watch_retained_log()` keeps both, for up to 1,024 logs. A write starts a generation from that descriptor, even if the name is gone.
Keeping the whole generation instead would have kept its capture on the disk, and every state of a retained file would have needed a second implementation.

The first form saved a log that was deleted at once as `NAME.ID.deleted`, since it took over the superseded record. It now gets a new one.

**Limit.** After a start or a reload, the watch begins when the first removal has failed. Further logs [are polled](retained_logs_beyond_limit_lose_lines.md).

**Test.** `RetainedLogTest`, in the simulation only.
