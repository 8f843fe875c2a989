# Journal

One file per design decision, with its options, measurements and failures. Figures are those of the time;
[docs/performance.md](../docs/performance.md) has the current ones.

## Transport and time to saved

- [The baseline](baseline.md)
- [One share of a cell](cell-share.md)
- [The CPU time of haul send](client-cpu.md)
- [Compression on the wire](compression.md)
- [Exit latency of a client](exit-latency.md)
- [Fallback as one state machine](fallback.md)
- [A 3 ms queue on hosts with wake-up latency](host-jitter.md)
- [Addresses and firewalls of real hosts](host-networks.md)
- [Loss recovery within the 2 s limit](loss-recovery.md)
- [Path MTU](path-mtu.md)
- [Reinjection by one prediction and one budget](reinjection.md)
- [Where the time on a road goes](road-lost-time.md)
- [P2 under the strict check](strict-progress.md)
- [The library stream on the connection pool](striped-stream.md)
- [Striping one upload over a pool of connections](striping.md)
- [Mappings, fallback and paths in the transport](transport-design.md)
- [Two windows instead of modes](two-window-controller.md)
- [Small files, record sizes and the hashing pass](upload-pipelining.md)
- [The default congestion control](congestion-control.md). Superseded by [two-window-controller.md](two-window-controller.md).
- [Pauses after the loss of a path](failover-pauses.md). Superseded by [strict-progress.md](strict-progress.md).
- [Scheduler, reinjection and mapping length](scheduler.md). Partly superseded by [reinjection.md](reinjection.md).
- [Commit gaps while a server fails](server-failover.md). Partly superseded by [striping.md](striping.md).
- [Choosing between plain TCP and multipath](upload-path-selection.md). Superseded by [striping.md](striping.md).
- [Finding the path that alters bytes](upload-rewriting-path.md). Superseded by [striping.md](striping.md).
- [Moving an upload to another connection](upload-takeover.md). Superseded by [striping.md](striping.md).

## The truck

- [The agent's CPU time and removal rate](agent-cost.md)
- [Following a log through rotations](agent-follow.md)
- [The agent on a real truck's host](agent-host.md)
- [What the agent records about a file, and when](agent-records.md)
- [The library's C interface, policies and cancellation](c-interface.md)
- [The order of a name's files after power loss and old state](instance-order.md)
- [Packaging](packaging.md)
- [When the agent may upload and delete a file](agent-spool.md). Superseded by [agent-records.md](agent-records.md).

## Versions and replication

- [Entry servers under overload](entry-server-selection.md)
- [When `send` may store bytes under a reserved ordinal](first-ordinal.md)
- [Fencing an earlier map without trusting etcd](map-fence.md)
- [Peer links, health and handoffs that can be interrupted](peer-links.md)
- [No prefix mixes two contents](prefix-identity.md)
- [Replication shape](replication-shape.md)
- [One slow replica](slow-replica.md)
- [The version model and its coordinator](version-model.md)
- [Open requests that a truck has left behind](abandoned-opens.md). Superseded by [version-model.md](version-model.md).
- [Replication without a leader](replication-protocol.md). Partly superseded by [version-model.md](version-model.md).

## Storage and the archive

- [The archive as a replica that can fail](archive-replica.md)
- [The cost of an export, and failures that stay local](export-cost.md)
- [Repair per extent](extent-repair.md)
- [An index that only grows](index-growth.md)
- [Deleted and truncated index files, and a full disk](lost-index-files.md)
- [A group-commit log or a file per upload; direct or buffered](storage-layout.md)
- [Recovering the store after crashes and damage](storage-recovery.md)
- [Sharing the disk among trucks](store-admission.md)
- [The store as one replica's disk](store-interfaces.md)
- [Migrating the store from format 1](store-migration.md)
- [Export, eviction and rebuilding the index](export.md). Partly superseded by [archive-replica.md](archive-replica.md).
- [Repair after a read error](read-errors.md). Superseded by [extent-repair.md](extent-repair.md).

## The server's cost and overload

- [A log reader or an idle client must stop nothing](blocked-logs-and-idle-clients.md)
- [CPU per committed byte in the store](hashing.md)
- [Ingest shards, and the cost of a commit](ingest-shards.md)
- [Steering packets to the owning thread](packet-steering.md)
- [The cost of a packet thread, as packaged](packet-thread-cost.md)
- [Receiving without a full turn](receive-fast-path.md)
- [Dividing receive memory](receive-memory.md)
- [The server's cost under the production mix](server-cost.md)
- [Server packet I/O](server-packet-io.md)
- [The cost of TLS handshakes](tls-handshakes.md)
- [TLS records and idle memory](tls-records.md)
- [Thousands of trucks reconnecting at once](upload-handshake-overload.md)
- [CPU cost of replication](replication-cost.md). Superseded by [server-cost.md](server-cost.md).

## Fleet control

- [The admin API and `haul status`](admin-api.md)
- [The console](console.md)
- [How orders reach an idle truck](control-channel.md)
- [Credentials](credentials.md)
- [Erasure](erasure.md)
- [Orders to trucks, and their reports](fleet-orders.md)
- [A fleet's day, from the documentation alone](operator-trial.md)
- [Replicated documents, and revocations on them](replicated-documents.md)

## Testing

- [Audit of the promises](audit.md)
- [Bugs that the checkers found](checker-findings.md)
- [Fitting CI on two cores](ci-cost.md)
- [Code reviews](code-review.md)
- [One emulator for virtual and real time](emulator.md)
- [What the fleet runs found](fleet-scale.md)
- [Checking client histories](history-checker.md)
- [Tests at the limits](limits.md)
- [Long runs](long-runs.md)
- [Model checking of the version rules](model-checking.md)
- [Planted bugs](planted-bugs.md)
- [What the seeded simulation checks, and how](simulation-design.md)
- [Checks that could not fail](verifiers.md)
- [Checking the version model in the code](version-model-checking.md)
- [Figures of release 0.1.1](figures-0.1.1.md). Superseded.
