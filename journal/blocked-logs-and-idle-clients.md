# A log reader or an idle client must stop nothing

## stderr

The agent logs each file. With nobody reading its pipe, it stopped after 64 KiB of messages and ignored SIGTERM. With stderr
on a full disk, `fmt::print` threw and the command aborted instead of giving its exit code.

| Option | Result, by reasoning |
|---|---|
| `O_NONBLOCK` on stderr | The flag is shared with the shell and every other process on that pipe, and does nothing for a file on a hung disk |
| `poll` before each write | Needs no thread, but a file always polls as writable |
| spdlog's asynchronous logger | Its destructor joins the blocked thread, so the process cannot exit |
| **A detached writer thread with a queue of 1 MiB** | The exit waits 2 s at most. A crash can lose the last queued lines |

The thread starts with all signals blocked. It may exist before the server blocks SIGTERM for its `signalfd`, and would
otherwise receive that signal.

## The HTTP listeners

256 idle connections made `/healthz` unreachable for 60 s, so a supervisor restarted a healthy server. A shorter timeout or a
higher limit only moves the threshold. A full listener now closes its oldest connection: an unauthenticated one first, and
never an operator's running request.

## etcd

Every failure of etcd was "unavailable" with a raw HTTP body. The client now names authentication, a disabled gateway and
the NOSPACE alarm. It authenticates only after a refusal, so one rule covers an etcd whose authentication is off, is switched
on later, or has forgotten the token after a restart. `tests/test_etcd.py` runs each case against etcd 3.4.
