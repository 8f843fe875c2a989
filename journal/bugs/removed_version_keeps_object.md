# An object remained after a successful removal (open)

**Found by.** Independent record of requests under faults:
`tests/fault_record/record_history.py --seed 91302 --servers 4 --duration 180 --archive --overlap --probes`, at 55e9f00.

**How it showed.** Once in eight runs with 691 faults. A version was saved at 169.3 s, and its event named its object at 177.1 s. `remove` through
ingest-4 exited with 0 at 179.7 s. `get` later exited with 3, but the object still existed at about 265 s. ingest-4 was paused from 167.4 to 176.4 s and
ingest-2 from 176.5 to 185.5 s; ingest-3 lost power until 175.0 s, and its link from 179.2 to 179.7 s.

**Cause.** Not traced. ingest-2 may have finished a second export after it resumed, but such an object should be deleted as it arrives.
Whether a later purge or the scrub deletes it was not observed.

**Test.** None: it has not been repeated, and the seed fixes only the order of the faults.
