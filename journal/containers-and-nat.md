# Host names in the map, containers and NAT

An [operator's trial](operator-trial.md) could not use containers: there was no image, and the map refused host names, although a
container's address changes with each restart. 1:1 NAT worked, but was undocumented and untested.

## Where a name is resolved

| Option | Result |
|---|---|
| When the map is parsed | Servers with different answers would have different fingerprints under one version, and a missing name would stop a start |
| Each server writes its address into etcd | A map version for each restart, and nothing for a map file |
| The map holds the name, and the sender resolves it | Chosen. Protocol code and the simulation see only a string |

`PeerResolver` keeps one of the trucks' `NameResolver`s for each name, so a blocked lookup delays no other. Frames for a name
without an address are dropped, as for an unreachable peer. A failed connection causes a lookup, at most one a second, and the next
attempt takes the name's next address. An open connection stays while the name has its address. A stale answer is harmless, since the
certificate must name the recipient; the test has two servers exchange their addresses. It times out without the new lookup, and also
without the change to the next address.

A server does not resolve its own name, which an orchestrator may publish only later. It listens on all addresses unless `peer_listen` is set.

**`listen` and `aliases` stay numeric.** Released trucks receive them as addresses. A server could resolve them, but cloud resolvers
answer a public name with the private address from inside, which would send trucks to an address that they cannot reach.

**Compatibility.** `peer_host_name` is an appended tagged field, omitted when empty, so stored maps keep their bytes and fingerprints.
A member's tag and the cluster's origin hash the name only if there is one. Without it, all clusters with the same server names and port
would have resembled each other. Names are stored in lower case. Two installations with equal server and host names that share an export
prefix still resemble each other, as they do with equal private addresses.

**A wrong guess.** The first test expected two of three servers to become ready while the third name did not resolve, at the first start
and then after a restart of all. They wait for the third replica: that is the rule for catching up. A first start does the same with a
numeric address, in 0.2.1 too (observed for 8 s), even with `cluster_id` in the map. The test now checks that the servers start and
reach each other, and that two running ones save a file while the third name is missing.

## The image

A process that is not root gets no capability from the engine, so the program has `cap_net_raw` as a file capability. The cost: without
`NET_RAW` in the bounding set no command starts (`Operation not permitted`). Starting as root with `setpriv` avoids that, but fails
`runAsNonRoot` policies. The image has no `CAP_LEASE`, so it is not for the agent.

No container engine was available. These ran instead, in minimal Debian 12 trees from `mmdebstrap`:

- First stage: `install_packages.sh build package`, and the CMake configuration of `build_package.sh`. The compilation did not run there.
- Second stage: its `RUN` line unchanged, with a package that `cpack` made from a development build.
- Its command as user 740, with a read-only `/etc/haul`, in a network namespace. It saved 3 MB over the `packet` network, and exited
  with 0 on SIGTERM.

Not run: an engine's parser, the `podman` commands of the manual, published ports, an engine's DNS and seccomp profile, Kubernetes, a
real cloud's NAT, a DNS server (the tests use a hosts file), and the listener's fallback for a kernel without IPv6.

## NAT

No code changed. In `tests/test_cloud_networks.py` a truck with two links reaches only the translated addresses and knows one server.
Both links carry data, and after that server is killed the upload finishes at a public address from the map.
