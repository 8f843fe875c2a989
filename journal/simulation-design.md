# What the seeded simulation checks, and how

## Sync ordering: crash at random, or inspect at every commit

A random power loss finds a commit that precedes its sync only if it falls into the few hundred
microseconds between them. The simulation instead takes a snapshot of the disk's synced blocks at each
reported offset, recovers a second store from it and reads the bytes back. Snapshots share blocks, so
this is affordable for files of a few megabytes: it is 13% of a transport run's
profile. A cluster has up to seven disks and many more commits, so its random runs inspect 3% of them,
and the scripted schedules all.

The first cluster version required two disks that each had both the bytes and the completion. That was
wrong: the two copies of the bytes and the two of the completion record may be on different pairs.
They are now counted separately.

## Liveness needs a definition of "works"

P2 and P5 promise progress while a path works. With random middleboxes there is no general oracle for
that, so the monitor derives it from the scenario: a path is reliable if plain TCP would succeed on it.
This is conservative. It was still too rare at first: a truck that never connected (first path dead
from the start, second path at 700 ms with options stripped) passed 7,000 seeds and was found by the
upload layer's own experiments. Faults began at exactly time 0 with probability zero; now a tenth do.

For a cluster, safety is checked during the faults and liveness after them. Both cluster bugs
that the seeds found showed only in that second phase.

## Drawing cluster faults

Each seed enables a random 40% of the fault kinds, so that one combination repeats many times in a run
and is not diluted by the rest.

The first generator healed all links of a partition in the same instant and had one writer per file. It
missed a race that real processes hit in their first run, because real TCP connections resume one by
one after their own retransmission timeouts. With racing writers added, 0 of 600 seeds
failed on that bug; with per-link stalls and map changes inside partitions as well, 3 of 1,500 did. Those
counts are too small to say which change mattered.

## Cost

A transport seed takes about 15 ms and a cluster seed about 0.5 s of CPU. The profile is flat: the
largest part is the TLS handshakes, at a quarter or more. A model of TLS would save that, and would remove
the layer that keeps P1; it stays.

## Faults and checks of 0.3

Overload seeds charge CPU, disk and network time, at a hundredth of a real server's speed.

| Target | Overlapping faults of the cluster seeds |
|---|---|
| Server | Kill, pause, power loss, a zone and one more server, an index rebuild; clock steps, slews and reboots |
| Network | Full and one-way partitions; loss, duplication and reordering |
| Disk | Full, slow, blocked or failing; empty, an old copy, flipped bits, unreadable sectors |
| Map | etcd down or restored; a server joins, is drained or is destroyed |
| Archive | Lost, altered and locked objects; refused, corrupted and late requests; a failing webhook |
| Truck | Kill; power loss; FAT; a full spool; lost, old or unwritable agent state |

Faults that destroy synced data hit one server until the cluster is healthy again. Some seeds finally lose every disk or restore
all from backups, and continue from the archive. Others fail over to a replica whose disk is full.

| Moment | Check |
|---|---|
| Each answer | It agrees with every earlier answer. An upload reopens lower only after a disk fault, an eviction, a fork or an early commit |
| A sample of the commits | Two disks hold the bytes in synced blocks, or the archive does |
| An agent seals or deletes | The file had exactly those bytes, and they are saved |
| A spool has drained | Each byte that a followed log is promised is saved, and any other loss from a version has a gap record. The delays allow for slow jobs |
| A copy or an object is deleted | Enough others exist, or an operator ordered it |
| An erasure by age | The file's true age has reached the limit |
| After the faults | Spools drain and servers answer. Each version has three copies or its object, and each completion one event id |

A version may be unreadable only if a fault hit its last copy: an evicted version's object, or a single server's disk.

Threads, sockets, HTTP and etcd itself are absent; system tests cover them. Competing flows are models. `haul simulate`
models the hosts' timers, receive ring and turn interval, but not their processor time.
