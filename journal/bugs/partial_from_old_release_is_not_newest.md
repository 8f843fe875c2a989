# `get --partial` guessed the order of versions from release 0.1

**Found by** an independent test of the operator's tools, `operations/partial_from_old_release_is_not_newest.py`: after the upgrade,
`get --partial` returned an older complete version instead of the prefix that was unfinished at the upgrade.

**Cause.** Format 1 numbers only completions, so a migrated prefix has the ordinal 0.

**Fix.** The right answer cannot be derived. A prefix that was abandoned before a completion, and one that began after it, have the same
replicated state; a copy's local time changes with each repair. Ranking prefixes first would only make the other case wrong. When the newest
version is one of several migrated ones, of which one is unfinished, the query now fails and names a hash that selects the prefix. The script
expects the prefix itself, so it still exits with 1.

**Cost.** For such a name, `get --partial` and `--follow` need `--sha256` until the truck resumes the upload or sends a newer one.

**Test.** `SelectVersionTest.DoesNotGuessWhetherAMigratedPrefixIsTheNewestVersion`.
`test_partial_get_refuses_to_order_a_migrated_prefix_and_selects_it_by_sha256` replaces the script: on data that 0.1.1 has just written, it
requires the failure, and the prefix through `--sha256`.
