# A download to exFAT joins names, or fails on a colon

**Found by** a test after public reports about other products.

**How it showed.** Two names that differ in case became one file, with "2 of 2 files". A name with a time of day was never written.

**Cause.** The paths assumed a POSIX file system.

**Fix.** The file system decides: if it refuses a path, or finds an entry that its directory lists under another spelling, the file gets its upload id and loses the reserved characters. Folding case in the command was rejected: it would rename files on ext4, and miss the Unicode rules of each file system.

**Test.** `test_exfat_gets_each_name_that_it_refuses_or_takes_for_another`.
