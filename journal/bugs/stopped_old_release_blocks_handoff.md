# A drained and stopped server of release 0.2.0 blocks a handoff

**Found by** an independent test of the handoff. Release 0.2.0 skips no only copy at all.

**How it showed.** A server of release 0.2.0 was drained and stopped. A later drain waited for a damaged only copy, and `haul status` named the file but not that server.

**Cause.** Queries of that release ignore [former holders](damaged_uncommitted_copy_blocks_handoff.md), so a receiver skips no only copy while it knows such a server in the map.

**Rejected.** Ignoring a drained server after 30 s of silence, like a removed one. Automatic replacement drains a server that is merely down or cut off. It still accepts
trucks and queries when it returns, and would answer with less than the committed prefix: a wrong answer instead of a wait.

**Mitigation.** `haul status` of the receiver names the server. `cluster remove` of it is accepted during the handoff, and ends the wait. A receiver that has restarted
since that server stopped does not know its release, and does not wait.

**Fix.** [Servers upgrade together](../upgrade-together.md), so no server of 0.2.0 is a peer.

**Test.** `tests/test_upgrade.py` checks the refusal.
