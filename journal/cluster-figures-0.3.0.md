# The cluster's figures of release 0.3.0

Two questions remain that one machine cannot answer, since its servers share the processors, the disk and the loopback interface.

1. Does each of 100 servers commit 90% of what each of 10 does?
2. Do 40 servers keep 120,000 trucks saving through the loss of a zone and one more server, and does every file reach the archive?
