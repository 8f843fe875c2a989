# Replaced servers blocked readiness

**Found by:** independent test of the operator's tools

**How it showed:** operations/replaced_servers_block_readiness.py. After two of five servers were drained automatically, a
restarted member stayed unready and `fleet requests` exited 75.

**Cause:** Drained servers counted towards the majority for catch-up, reads and writes of documents.

**Fix:** They, and those declared lost, still receive documents, but count for no majority. Each change of that set makes every server compare its
table with all others.

**Rejected and remaining:** As with `cluster remove`, no protocol proves that the smaller set has every document. A confirmed
one is on a remaining server unless a majority was drained, and tables are compared each second throughout a drain.

**Cost:** A drained server's sync no longer helps a write.

**Test:** `DrainedServersCountForNoMajority` in src/server/fleet/document_replicator_test.cc.
