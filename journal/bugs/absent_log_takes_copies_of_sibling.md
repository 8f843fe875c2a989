# An absent log takes the copies of another log with its base name

**Found by:** independent test of the agent.

**How it shows.** Both `can0/frames.log` and `can1/frames.log` are saved and deleted. At the next start or write, `old/can0/frames.log.1` is saved as `can1/frames.TIME.log`, with a
false gap record, even with an exact `olddir` in `/etc/logrotate.d`. Release 0.3.0 does not do this.

**Cause.** `search_copies()` takes its competitors from `list_log_names()`, which lacks the followed names that have a `CopyCoverage` but no generation.

**Test:** `test_absent_log_takes_no_copy_of_another_log`.

**Fix.** The names of all coverages compete in `search_copies()`.

**Rejected.** Adding them to `list_log_names()`: a name from a past directory would then tie with a live log, whose captured bytes identify its copy.

**Cost.** A copy that fits two logs that the agent has ever followed equally well stays on the truck.
