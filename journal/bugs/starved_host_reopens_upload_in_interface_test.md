# On a starved host, the test of interface changes sees a second Open

**Found by** CI beside other load: `test_upload_follows_its_interfaces` counted two `opened` events. The second was at the committed offset, and the hash matched.

With 20 runs at once on eight busy processors, 5 of 40 fail on 0.3.0 and 6 of 40 on the present code. The cause is not traced. The test has no interface between three `ip` commands, and a connection
that is silent for 600 ms is replaced, which fits a slow host.

The test now runs among the exclusive ones, with its steps and limits unchanged. That has had no independent check.
