# Two SeaweedFS instances of the tests joined each other

**Found by** CI. One test's SeaweedFS ended at its start, while its filer tried to copy the metadata of another filer. Another test's then
failed every PUT with `dial unix /tmp/seaweedfs-master-grpc-30450.sock: connection refused`.

**Cause.** SeaweedFS's components reach each other through Unix sockets in `/tmp`, which are named after their ports. Each test worker has its
own network namespace, and reserved its ports only there. Two workers drew the same port, so the second master replaced the first one's socket.

**Fix.** `reserve_host_port` also locks one byte of a file that all workers share. Only SeaweedFS uses it, since a run's ports together exceed
the range. A private `/tmp` was rejected: it needs root, and the data directories are below `/tmp`.
