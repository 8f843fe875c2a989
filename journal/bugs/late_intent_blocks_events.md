# A late removal intent blocked the events of an evicted file's later saves

**Found by.** `haul stress cluster --seed 252` at 1565440c: "has no event", 900 s after the last fault.

**How it showed.** An evicted file is sent again several times. Those completions got no manifest entry and no event.
The object stayed and the file was listed, but a rebuild from the archive would have lacked their order.

**Cause.** The later attempts completed on the replicas' copies, so the object kept its earlier owner, and the copies were then evicted. The record also had a cancelled intent for an attempt between them.
Every intent endangered the objects up to its attempt for ever, whatever its verdict, so `find_covering_object()` found nothing, and no replica had bytes for a new object.

**Fix.** A chosen DELETE ends only in a tombstone or a refusal. So an object is endangered while DELETE is the accepted verdict, and after a refusal that follows a lost reply or another ballot's DELETE.
A cancellation endangers nothing. `models/refusal.m` checks both directions: `PREPARE_ENDANGERS` is the old rule, and `REFUSAL_ENDANGERS=false` loses bytes.

**Test.** `test_later_saves_of_an_evicted_file_get_events_after_a_late_intent` runs the seed. `UploadStateTest.OnlyAPossibleDeleteEndangersAnObject` does not depend on its schedule.
