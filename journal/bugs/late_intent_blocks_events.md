# A late removal intent blocks the events of an evicted file's later saves (open)

**Found by.** `haul stress cluster --seed 252` at 1565440c: "has no event", 900 s after the last fault.

**How it shows.** An evicted file is sent again and completes on its object, without bytes. Those completions get no manifest entry and no event.
The object stays and the file is listed, but a rebuild from the archive would lack their order.

**Cause.** A removal intent for an earlier attempt reaches the replicas after those completions. `UploadState::is_endangered()` is then true for ever,
whatever the verdict, so `find_covering_object()` finds nothing, and no replica has bytes for a new object. That much was traced. That the intent came
from the manifest of a failed `remove`, read by a wiped server, is a guess.

**Not fixed,** since it changes a rule of removal and needs `models/decision.m` first. An object is safe once a cancellation is chosen and no earlier
ballot has sent a DELETE, but the record keeps only the latest verdict.

**Test.** `test_later_saves_of_an_evicted_file_get_events_after_a_late_intent` expects the failure.
