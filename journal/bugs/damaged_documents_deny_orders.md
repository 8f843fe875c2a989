# A single server with damaged document files called its orders absent

**Found by.** Independent test of the operator's tools.

**How it showed.** After a bit flip in `documents/`, the server had no warning, `fleet configuration` printed nothing, and `fleet cancel` of a confirmed request exited with 3.
The next write would have replaced the file, even after a transient read error.

**Cause.** The server logged the error and relied on its peers for those documents, although it had none.

**Fix.** A server that starts without peers and cannot read one of these files answers each read of documents with 75, saves none, and names the file in a warning.
The operator restores or deletes the file, and restarts it. Uploads continue, and `crl.pem` still applies.

**Rejected.** Refusing to start, or reporting "not ready": one flipped bit would stop all uploads.

**Cost.** Orders and `erase` by age wait for the operator. Until then, a truck with a new state receives only the orders of the intact files.
A write still applies in memory, as a revocation must, so a `haul request` that exits with 75 and "no majority" can take effect.

**Test.** `test_a_single_server_denies_no_order_of_a_damaged_file` in `tests/test_fleet_orders.py` fails without the fix.
