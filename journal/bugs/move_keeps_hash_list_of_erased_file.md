# A move keeps the hash list of an erased file

**Found by:** independent test of the operator's tools

**How it shows:** A cataloged file above 16 MiB is erased after the first copy of a move, and its name is forgotten
before the verification. `archive verify` deletes the object's copy and exits with 0, but the hashes of its blocks stay
below `.haul/checksums/` for good. So do the checksum list and the intent below `.haul/prefixes/` of an erased prefix.

**Cause:** `ForgottenObjectDeletion` (`forgotten_objects.cc` of the exporter) deletes only the marked keys, not
those that derive from them.

**Test:** `test_verification_deletes_the_hash_list_of_a_forgotten_file` in tests/test_erasure_before_archive_move.py.

**Fix.** It deletes the object's hash list or checksum list first, except a list of format 1, which other prefixes may share
(`CatalogTest.AVerificationDeletesTheListOfAForgottenPrefix`). The intent stays: like the catalog's markers, it is only a hash of the key.
