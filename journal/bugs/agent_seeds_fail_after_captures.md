# Two of 600 agent seeds failed since captures

**Found by** `haul stress agent --seed 62000000 --count 600` at 4835eeea. Any change moves a seed's schedule, so replay them at that commit.

**62000328,** "agent-0 has lost some of the first 11435 bytes of instance 43". A real loss: the log had no notification. See [directory polls](../directory-polls.md).

**62000313,** "P8: deleted an empty `engine.log` that was saved, but not as the latest version". The checker was wrong. A trace of every Open and Seal showed that the
empty file was the only version of `engine.log` that was ever sealed, and had the name's highest ordinal. After a restored state, the 248 bytes that the same file had had
before its truncation were saved as `engine.log.807a19c43f6355d5.deleted`, under a higher ordinal. The checker compared the ordinals of all attempts of the file,
whatever their names, but versions have an order only within a name. It now requires that the file is saved and the latest under one and the same name.

**Wrong guess.** The first report took the second seed for a misordering after two quick truncations.
