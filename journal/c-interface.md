# The library's C interface, policies and cancellation

## Problem

Recorders are also written in C, Python and Rust, and could reach haul only through the spool or `haul send`. The C++
client used every link at priority 0. Its `cancel()` set a flag that each call cleared first, so a thread that cancelled
just before the call began waited up to 61 s.

## Interface

| Option | Result |
|---|---|
| Bindings per language (pybind11, cxx) | A build dependency and a package for each |
| An error object per call | One more allocation to free in every language |
| Opaque handles, the exit code as result, a thread-local message | Chosen; Python needs only `ctypes` |

Lists are comma-separated strings, as on the command line, since arrays of strings are the awkward part of every foreign
function interface. A zeroed struct selects the defaults. A null pointer is a usage error that names the parameter.

## Policies

Adding fields to `UploadOptions` would have changed its size under programs that are linked to `libhaul.so.0`. A policy
is also a property of an upload, not of a client: one recorder sends logs and clips. So `UploadPolicy` is a type of its
own. The rule that maps a policy to a link's use, and the detection of modems, moved below the agent and are shared.
A priority orders only what the server admits; two processes on one truck do not share a scheduler or a quota.

## Cancellation

| Option | Result |
|---|---|
| Cancel for ever | Never lost, but a program that cancels one upload could not start another |
| A `std::stop_token` per call | Exact, but existing programs keep the race |
| The flag stays set until it has failed a file | Chosen. A cancellation that arrives as the last file completes applies to the next call |

A handler's exception used the same flag and would then have cancelled the next call, so it now ends only its own batch.
