# A swapped card blocked the completion of a log

**Found by:** an independent test of the agent

**How it showed:** After a swap, or a late mount over a used mount point, a log that was rotated during a restart stayed partial for 24 hours of run time.

**Cause:** A generation waited for any absent volume whose directory was a prefix of its path, and the spool's root is a prefix of every path.

**Fix:** The capture stores the id of its source's volume, and `CaptureTable::awaits_volume()` waits only for that one. An earlier volume at the root never counts, since the capture was loaded from the present one. A superseded generation takes its new name without waiting.

**Undone:** Keeping only the synced bytes of the captures on a volume that was absent, as after a reboot. Cluster seed 990170005 then lost bytes that had survived a kill and a clean unmount. By reading, a card that fails and returns without a reboot can still have unsynced bytes in a capture.

**Cost:** One optional field in the capture.

**Test:** The reproduction `swapped_card_blocks_log_completion.py`. The renaming without a wait comes from reading, and has no test of its own.
