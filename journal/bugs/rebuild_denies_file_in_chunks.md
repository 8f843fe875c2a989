# After a rebuild, a saved file whose chunks were all in the archive was absent

**Found by** the developers, who had [recorded it](../archive-commits.md#not-done); `recorded/rebuild_denies_file_in_chunks.py` shows it. `get` exited with 3 for a saved file of 20 MiB.

**Cause.** A rebuild restored only the attempt of each chunk. Nothing in the archive said that a file was complete before its export.

**Fix.** Each chunk's header has the hash state at its end. Before the replicas get the Seal, the entry server writes a last chunk without bytes, whose header has the state of the completion:
the Seal, the dates and the labels. A rebuild follows each attempt's longest chain from offset 0, and commits what its last header has. Repair and export then read the chunks, as after a wiped entry server.
A disk that still has a Seal or a later attempt of the version restores only the attempt.

| Rejected | Why |
|---|---|
| The Seal in the last chunk with bytes | An agent sends its Seal only after a commit, so a file of one chunk could never have it |
| A chain that reaches the expected size counts as complete | The agent may have found the file modified, and withheld the Seal. That would complete mixed bytes |

**Costs.** One more PUT and DELETE for each file that commits through the archive. The PUT runs beside the last chunk or the listing if the Seal has arrived by then, and otherwise delays the completion.
Chunks that 0.3.0 wrote are restored as before, without bytes.

**Tests.** The script, `models/chunks.m` (`REBUILD_RESTORES_CHUNKS`) and `ChunkFormatTest.RebuildRestoresOnlyAChainFromOffsetZero`.
