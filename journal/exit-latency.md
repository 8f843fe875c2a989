# Exit latency of a client

## Problem

A 256 KiB file was complete 0.12 s after the first packet, but `haul send` exited at 0.38 s; the
target for the whole command is 0.15 s. `strace -T` showed seven or eight serial `close()` calls on
AF_PACKET sockets at 16 to 44 ms each. The kernel's `packet_release()` waits for an RCU grace period,
and `exit()` closes descriptors the same way, so skipping the destructors gains nothing.

## Options

| Option | Result |
|---|---|
| Fewer sockets: one sender for all raw-IP paths | Not built. Three sockets would remain, 50 to 130 ms |
| A child process that inherits the sockets and outlives the parent | Not built. It leaves a process behind, which a library must not do |
| Register the sockets with an io_uring, whose teardown is asynchronous | Not built. Container and systemd filters often refuse io_uring |
| Leave the last reference in the queue of an unreachable Unix socket | Chosen |

`close_in_background()` sends the packet socket and the receiving end of a socket pair into that
end's own queue, and closes all three. Only the kernel's Unix socket garbage collector can release
the cycle, and since Linux 6.9 it runs in a workqueue. On an older kernel, or if a step fails, the
close blocks as before and nothing else changes.

## Result

Time from the `completed` event to the exit, three TUN paths, five alternating runs at a load average
of 100:

| | Runs, ms | Median |
|---|---|---|
| `baseline` | 267, 277, 228, 292, 29 | 267 |
| Background close | 8, 9, 9, 15, 12 | 9 |

`/proc/net/packet` was empty 0.5 s after ten clients had exited, so the sockets are released.

## Start-up

About half of the CPU time before the first packet is the dynamic loader, for some 55 shared objects of
which most come with libcurl. The 128 port reservations were the first suspect, but attaching their
filters is 3% of the profile. Neither was changed.
