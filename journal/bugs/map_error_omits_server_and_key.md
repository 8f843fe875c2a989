# A type error in the cluster map names no server or key

**Found by** an independent test of hand-written files: `"zone": 2` gave only "type must be string, but is number".

**Cause.** The parser's exception was caught outside the loop over the servers.

**Fix.** Each server's values are checked, and the error has its index and the key.

**Test.** The reproduction of this name.
