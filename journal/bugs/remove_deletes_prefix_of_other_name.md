# A removal deleted the prefix of another name

**Found by** an independent test of the connectors, `connectors/remove_deletes_prefix_of_other_name.py`.

**How it showed.** Removing `capture` deleted the only copy of a prefix of `capture.bak`, which had the same hash.

**Cause.** The purge deleted every key that began with `STEM@HASH.`.

**Fix.** The rest of a listed key must be `OFFSET-of-SIZE.GENERATION`.

**Rejected or failed.** Testing only the second field would let `capture.500-of-1000` delete a prefix of `capture`.

**Cost.** None.

**Test.** `PurgeTest.KeepsThePrefixOfANameThatOnlyAddsAnExtension`.
