# Captures under overwrites and low space

This amends [the capture design](log-capture.md). An independent test with logrotate found these:

- Low space emptied the capture of a deleted log, which a kill then lost. Only a log in the spool now gives up its capture.
- A spool that expendable files kept at `min_free_space` never had room for a capture. Their size now counts as free. Raising the reclaimer's target
  instead would delete 1 GiB of recordings for a log of any size. Until the first scan has listed them, they do not count.
- The search for the end of a preallocated log stopped after 4 MiB of written zeros. It now also reads the last block, and each poll reads 4 MiB further.
- Only the first and last 4 KiB were compared before the end. A modification without new bytes now compares the capture at once, up to 8 MiB per poll.
  Any other gets 256 KiB per poll, since a full comparison would read a growing log again at each write. [That is late for large logs](bugs/late_capture_of_updates.md).
- `shred` was taken for an update, so the saved version had random bytes. A rotated log now ends if three quarters of its first 4 KiB have changed. Ending it at
  any difference would send a recording twice whose writer updates the header just before the rename. A log under its own name is still updated, since
  each write of a database would otherwise be a version.
- The gap record of an uncaptured generation had size 0. The header now keeps the lost size.
