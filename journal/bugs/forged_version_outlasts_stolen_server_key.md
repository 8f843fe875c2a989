# A forged document version outlasted a stolen server key

**Found by** reading the code. A modified server could write a suspension or an order with version 2^64-1. The next write overflowed to 0, and reported success without any effect.

**Fix.** A server accepts from a peer at most 2^62 plus 2^20 for each second of its wall clock (`compute_max_document_version`), as [for epochs](stolen_key_exhausts_version_order.md).
The real servers can replace whatever they accepted, from the next second on. Versions that no attack has raised are counters, times in milliseconds, or
request states below 2^56, so no clock and no stored document of any release meets the limit.

A document above the limit fails a read of its key, but delays no catch-up, which would let one document stop every new server.
Stored documents load unchecked, since a confirmed order may have replaced a forged one. A write over a stored 2^64-1 now fails, and names the recovery.

**Rejected.** A fixed limit has a highest version too. A limit on each step stops an empty disk from catching up.

**Cost.** After an attack, a server whose clock is behind lacks the affected documents until its clock passes their versions.

**The truck's side.** A truck that connected to the modified server took any version from it, and then only higher ones. Now it takes whatever its server sends, and the server decides:

| The truck holds | The operator's order replaces it because |
|---|---|
| A configuration less than ten years ahead | The new version exceeds the reported one. Every server is asked for its highest; the first page of trucks was not enough |
| A configuration further ahead | The server sends its own although it is lower |
| Any certificate | Likewise, since the truck compares certificates by their dates |

Sending every differing configuration was rejected: a server that is behind would undo an order. A certificate order with a future version no longer counts as "newer".
An agent of 0.2.1 keeps a version that is more than ten years ahead until it is upgraded.

**Tests.** `DocumentReplicatorTest.NoPeerExhaustsTheVersionsOfADocument`, `AServerWithAnUnsetClockAcceptsVersionsFromAnyClock` and `AStoredExcessiveVersionStaysAndStopsNoCatchUp`.
For trucks, `SettingsTrialTest.ServerReplacesTheHighestVersion` and `DocumentExchangeTest.ReplacesAHigher*`.
