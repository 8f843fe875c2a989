# On a versioned SeaweedFS bucket, some long names were never exported

**Found by** an independent test of the connectors.

**How it showed.** Each PUT of a name with 20 CJK characters got 500.

**Cause.** A key's last component could have 255 bytes, and SeaweedFS appends `.versions` to it.

**Fix.** New complete objects get a hashed name above 246 bytes. Recorded keys stay, and a removal deletes both spellings of an unrecorded
one. A prefix's key reserves 40 digits for two sizes, and needs no change.

**Cost.** New files with such names get other keys than before, on every store.

**Test.** `PurgeTest.DeletesAnUnrecordedObjectUnderTheFormerSpellingOfALongName`, `connectors/seaweedfs_long_name_blocks_export.py`.
