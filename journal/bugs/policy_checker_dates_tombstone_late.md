# The policy checker dated a tombstone too late

**Found by** new seeds: retention seed 881000328 reported a tombstone on a held version.

**Cause.** A fault of the checker. The server wrote the tombstone at 1.0150 s and was killed at 1.0152 s, before the store's observer ran. The hold followed at 2.3 s, and the checker first saw the record at 9.3 s.

**Fix.** Where holds are simulated, the checker also reads every record after each start. The drop observer would not do: it runs before the write, and not for an evicted version.

**Test.** That seed passed with this change alone, which also shifts its timing. The load has changed since, so the number now draws another run.
