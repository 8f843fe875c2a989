# Packaging

## One package from CPack

CPack builds the Debian package from the same install rules as `cmake --install`, so the two cannot differ. Separate
packages for the server, the truck and the library would need a `debian/` tree, for a program that is one file. `lintian`
therefore still warns about the library's package name. The man page and the
completion come from `--help`.

## The units must run under systemd

`systemd-analyze verify` accepted both units, and every system test passed. The first boot of the package in a minimal
Debian 12 virtual machine (`scripts/test_package.sh`) found two faults that nothing else could:

| Symptom | Cause | Fix |
|---|---|---|
| The agent uploaded nothing: `cannot read the directory: Function not implemented` | `RestrictSUIDSGID=` cannot inspect the arguments of `openat2`, so it fails every call | The agent's unit omits it |
| `systemctl reload` failed | `/bin/kill` belongs to `procps`, which a minimal system lacks | The shell's `kill` |

That test is not part of CI, because it builds and emulates a whole system.

## Capabilities

`CAP_BPF` and `CAP_NET_ADMIN` let the server bypass the kernel's IP input. They also let a compromised server change the
firewall, and most servers are far from their CPU limit, so they are a drop-in and not the default.

## arm64

The cross build unpacks arm64 packages into a private root, so it needs no root and no second architecture on the host.
qemu-user 7.2 lacks `openat2` and the socket options of a listener, which 18 test cases need, and the script skips those by
name. To check that the emulator was the cause, we ran them once on Debian's arm64 kernel 6.1 under `qemu-system-aarch64`.
All passed, and so did an upload on the `packet` network.

## A package for trucks (0.2)

The one package was 5.5 MB and needed libcurl, ISA-L, pugixml and prometheus-cpp, none of which a truck uses.
`haul-truck` is 2.0 MB, with a stripped program of 2.9 MB.

| Option | Result |
|---|---|
| `haul` depends on `haul-truck` | No file twice, but `dpkg -i haul.deb`, the documented upgrade, would stop working |
| A third package for the library and the units | The same, and three files to copy to a truck |
| Two complete packages that replace each other | Chosen. `/usr/bin/haul` is a link in the small one, so units and manual are the same |

Replacing has two traps, both now in `check_package.sh`. Removing `haul` stops the agent, so a first installation starts
the enabled units. A later purge of the removed package would delete `agent.toml` and the unit's link under the running
agent, so it does nothing while `/usr/bin/haul` exists.

The arm64 build had stopped compiling without any change of ours: a glibc update changed `pthread_cond_t`, and the build
took `pthread.h` from the sysroot but `bits/` from the cross compiler. The agent's file system tests need `openat2`, which
Debian's qemu-user 7.2 lacks, so the script skips them; all 64 passed once under a newer qemu-user from conda-forge.
