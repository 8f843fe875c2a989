# Fitting CI on two cores

## Problem

CI has 90 minutes, perhaps on two cores, and processes every source file five times: release, ASan
with UBSan, ThreadSanitizer, libFuzzer and clang-tidy. Three typical files (`cluster/repair.cc`,
`mptcp/endpoint.cc`, `storage/store.cc`) cost, in CPU seconds per file on a fully loaded machine:

| Compiler and flags | Without | With a precompiled header |
|---|---|---|
| g++ `-O2` | 6.0 | 4.7 |
| g++ `-O1`, ASan and UBSan | 9.8 | |
| g++ `-O0`, ASan and UBSan | 8.6 | |
| g++ `-O0`, TSan | 6.2 | |
| clang `-O1`, ASan and UBSan | 8.7 | 6.5 |
| clang `-O0`, ASan and UBSan | 5.6 | 3.9 |
| clang-tidy | 11.7 | |

That is about 42 s per file, or 245 CPU-minutes for 350 files.

## Options

- **A precompiled header** of the standard library, fmt and Abseil saves 22 to 30%. It does not reduce
  template instantiation, and clang-tidy's checks still visit every declaration.
- **Less optimization** saves 12% with g++ (27% with `-Og` on one JSON-heavy file), and slows the
  simulation tests, which already take 90 s under ASan.
- **Fewer checks or files** was not acceptable.
- **Unity sources** share both parsing and instantiation. Their flaw is that two files may use the
  same name in an unnamed namespace: 14 of about 55 groups of eight did. Requiring unique names would
  let a new file break CI in a build that its author never runs.

## Decision

The instrumented builds and clang-tidy use unity sources, and fall back to single files for a group
that fails (`scripts/compile_unity_source.sh`, `scripts/lint.sh`). A collision then costs time and
nothing else. The release build stays file by file: it is what users run, and it proves that each file
has its own includes.

| Stage | Estimate per file, CPU-minutes | Measured with unity sources |
|---|---|---|
| lint | 64 | 26 |
| asan | 54 and the tests | 29 with the tests |
| fuzz | 25 and the runs | 13 with the runs |

The estimates multiply the three files above by the stage's file count, so they are rough.

## A mistake

A fuzzer that included clang's `FuzzedDataProvider.h` broke the g++ builds, which compile the fuzzers
too so that they cannot go stale. It now reads its input with a ten-line helper.

## A stock Debian 12 tree

The stages also ran in a minimal `debootstrap` tree, which found two faults that the development
machine hid:

- The cluster tests need `etcdctl`, which is in `etcd-client`; only `etcd-server` was installed.
- One deterministic test failed. The host's OpenSSL offered one signature algorithm less than the
  stock one, so the ClientHello was 2 bytes shorter and every simulated run took another course. A
  comparison of two captures showed it. The TLS contexts now set their own list.

## Totals

With 394 source files, on a machine with a load average of 60 to 100, the higher of the last two runs in
CPU-minutes: lint 24, asan 31, tsan 10, fuzz 15, demo 24 (which builds the program), test 22. That is 126,
or an estimated 63 minutes on two cores, plus about 10 in which tests wait for emulated links. CI has
not been run on two cores.
