"""C12: when a data write fails, "its uploads resume from their last offset" (docs/storage.md).

Steps: `send -` commits 1 MiB on a single server. Exactly one write to a data segment then fails
with EIO (an LD_PRELOAD shim on pwrite); the disk works again at once.
Expected: `send` exits 0, and `get` returns the stream. Control: no write fails.
Actual: `send` exits 75 at once. A stream cannot be resumed, so its rest is never saved.
"""
import contextlib
import os
import time

from harness import IS_CONTROL, MIB, Cluster, require_condition, run_command, run_isolated

WRITE_SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/data-") &&
      unlink(getenv("WRITE_FAULT_PATH")) == 0) return errno = EIO, -1;
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def run_scenario(directory):
    cluster = Cluster(directory, 1)
    server, library_path = cluster.servers[0], directory / "write_shim.so"
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path,
                input=WRITE_SHIM_SOURCE.encode())
    server.environment = {"LD_PRELOAD": str(library_path),
                          "WRITE_FAULT_PATH": str(server.fault_path)}
    cluster.start()
    content = os.urandom(3 * MIB)
    sender = cluster.start_sender("-", "--name", "stream")
    sender.handle.stdin.write(content[:MIB])
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == MIB, 20, "a commit of 1 MiB")
    time.sleep(1)
    if not IS_CONTROL:
        server.fault_path.touch()
    start_time = time.monotonic()
    with contextlib.suppress(BrokenPipeError):
        sender.handle.stdin.write(content[MIB:])
        sender.handle.stdin.close()
    exit_code = sender.handle.wait(70)
    duration_s = time.monotonic() - start_time
    assert not server.fault_path.exists()
    saved = cluster.run_admin_command("get", "--partial", "stream").stdout
    errors = [event["error"] for event in sender.list_events("failed")]
    return exit_code != 0 or saved != content, (
        f"send: {exit_code=} {duration_s=:.1f} {errors=}; saved_size={len(saved)} of {len(content)}"
        f"; is_ready={server.is_ready()}")


run_isolated(run_scenario)
