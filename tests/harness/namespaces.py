"""Network namespaces, which need root."""

import contextlib
import ctypes
import functools
import os
import secrets
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
SEARCH_PATH = os.environ.get("PATH", "") + ":/usr/sbin:/sbin"
IP_PROGRAM = shutil.which("ip", path=SEARCH_PATH) or "ip"


def run_checked(command: Sequence[object]) -> str:
    """Returns stdout, or raises an error that includes stderr."""
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"`{' '.join(arguments)}` failed: {result.stderr.strip()}")
    return result.stdout


class Namespace:
    """A new, uniquely named namespace whose loopback interface is up.

    Multipath TCP is enabled in it where the kernel allows that; some disable it by default.
    """

    def __init__(self, role: str) -> None:
        self.name = f"haul-{role}-{secrets.token_hex(4)}"
        run_checked([IP_PROGRAM, "netns", "add", self.name])
        self.run_ip("link set lo up")
        with contextlib.suppress(RuntimeError):  # find_missing_kernel_mptcp() reports it.
            self.enable_mptcp()

    def enable_mptcp(self) -> None:
        self.set_sysctls({"net.mptcp.enabled": 1})

    def delete(self) -> None:
        run_checked([IP_PROGRAM, "netns", "delete", self.name])

    def wrap_command(self, command: Sequence[object]) -> list[object]:
        """The wrapper executes `command` in its own process, so signals reach it directly."""
        return [IP_PROGRAM, "netns", "exec", self.name, *command]

    def run_command(self, *command: object) -> str:
        return run_checked(self.wrap_command(command))

    def run_ip(self, arguments: str) -> str:
        return run_checked([IP_PROGRAM, "-n", self.name, *arguments.split()])

    def set_sysctls(self, values: dict[str, object]) -> None:
        self.run_command("sysctl", "-qw", *(f"{name}={value}" for name, value in values.items()))

    def read_counters(self) -> dict[str, int]:
        """The kernel's TCP and MPTCP counters, named as by nstat: MPTcpExtMPJoinAckRx."""
        rows = [line.split() for line in
                self.run_command("cat", "/proc/net/snmp", "/proc/net/netstat").splitlines()]
        return {names[0].rstrip(":") + name: int(value)
                for names, values in zip(rows[::2], rows[1::2])
                for name, value in zip(names[1:], values[1:])}

    def connect_veth(self, name: str, prefix: str, peer: "Namespace", peer_name: str,
                     peer_prefix: str) -> None:
        """Adds a veth pair, with an address such as 10.1.0.2/24 at each end."""
        self.run_ip(f"link add {name} type veth peer name {peer_name} netns {peer.name}")
        for namespace, device, address in ((self, name, prefix), (peer, peer_name, peer_prefix)):
            namespace.run_ip(f"address add {address} dev {device}")
            namespace.run_ip(f"link set {device} up")


def set_thread_namespace(file: BinaryIO) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns({file.name}) failed")


@contextlib.contextmanager
def enter_namespace(namespace: Namespace) -> Iterator[None]:
    """Moves the calling thread, and so its new sockets, threads and processes."""
    with (open("/proc/thread-self/ns/net", "rb") as previous,
          open(f"/run/netns/{namespace.name}", "rb") as target):
        set_thread_namespace(target)
        try:
            yield
        finally:
            set_thread_namespace(previous)


def mount_private_tmpfs(mount_point: Path) -> None:
    """Only the calling thread sees it, with its new threads and processes."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_checked(["mount", "--make-private", mount_point])
    run_checked(["mount", "-t", "tmpfs", "tmpfs", mount_point])


@functools.cache
def find_missing_namespace_support() -> str | None:
    """Returns why namespaces with TUN devices are unavailable, or None."""
    if not Path("/dev/net/tun").exists():
        return "/dev/net/tun does not exist"
    try:
        Namespace("probe").delete()
    except (OSError, RuntimeError) as error:
        return f"cannot create a network namespace (needs root and iproute2): {error}"
    return None


@functools.cache
def find_missing_kernel_mptcp() -> str | None:
    """Returns why the kernel's Multipath TCP is unavailable in a new namespace, or None."""
    namespace = Namespace("probe")
    try:
        namespace.enable_mptcp()
        namespace.run_command(sys.executable, "-c",
                              "import socket; socket.socket(proto=socket.IPPROTO_MPTCP)")
    except RuntimeError as error:
        return f"the kernel does not provide Multipath TCP: {error}"
    finally:
        namespace.delete()
    return None
