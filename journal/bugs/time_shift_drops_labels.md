# A shifted date drops a submitted file's labels

**Found by** a test after public reports about other products.

**How it showed.** After a change of FAT's time zone the file was saved without labels or a message.

**Cause.** A submission matched only the exact modification time.

**Fix.** It also matches dates that differ by quarter hours, and any other loss is logged. The inode was rejected, since an overwritten file would inherit the labels.

**Test.** `tests/reproductions/field/time_shift_drops_labels.py`.
