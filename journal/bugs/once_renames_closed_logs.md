# agent --once saved closed logs under their rotated names

**Found by:** independent test of the agent

**How it showed:** After three rotations during an outage, `--once` sent two closed logs twice, saved them as `engine.log.1` and
`engine.log.2`, and left partial versions of `engine.log`.

**Cause:** [An earlier fix](once_never_completes_log_behind_open_log.md) caused it: a single run superseded every unfinished
predecessor after 1 s, but a rotated log finishes only 2 s after its observation.

**Fix:** A closed predecessor gets the usual 30 s to finish.

**Cost:** None.

**Test:** `test_once_waits_for_a_closed_rotated_log`.
