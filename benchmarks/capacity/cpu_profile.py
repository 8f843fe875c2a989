"""Attributes the samples of `perf record -g` to kinds of work."""

import collections
import re
import subprocess
from collections.abc import Container, Sequence
from pathlib import Path

SAMPLE_HZ = 997
# A kernel sample takes the first class that matches any of its frames.
KERNEL_CLASSES = {
    "kernel: packet receive": r"^(tpacket_rcv|mptcp_incoming_options)$",
    "kernel: peer TCP": r"^(tcp_sendmsg|tcp_recvmsg)$",
    "kernel: IP input": r"^net_rx_action$",
    "kernel: packet transmit": r"^(packet_sendmsg|__sys_sendmmsg)$",
    "kernel: MPTCP socket": r"^(mptcp_recvmsg|mptcp_sendmsg)$",
    "kernel: memory": r"page_fault$|_sys_(mmap|munmap|madvise|brk|mprotect)$",
    "kernel: disk": r"^(ext4_|xfs_|blk_|virtblk|iomap_|vring_interrupt)"
                    r"|_sys_(pwrite|fdatasync|io_)",
    "kernel: wake-ups": r"epoll|futex|eventfd|schedule|nanosleep|try_to_wake_up|ttwu|^do_idle$",
}
# A user sample takes the first class that matches its innermost frame.
USER_CLASSES = {
    "SHA-256": r"(?i)sha256|lloop|Lrounds", "CRC-32C": r"(?i)crc",
    "AES-GCM": r"(?i)gcm|^_(en|de)crypt_|^_last_|^_small_|^_message_|^\.\.@",
    "OpenSSL": r"libcrypto|libssl", "copies": r"memmove|memcpy|memset",
    "malloc": r"^(\w*(malloc|free)|operator (new|delete)|unlink_chunk)"
              r"|mimalloc|runtime::\w+_object",
    "transport": r"haul::(mptcp|tcp|wire|congestion)|PacketRing", "cluster": r"haul::cluster",
    "store": r"haul::storage", "TLS and upload": r"haul::(tls|upload)",
}
IDLE_FRAME = re.compile(r"safe_halt|poll_idle|default_idle|cpuidle_enter_state")
# RPS delivers packets in an interrupt, whose cost is not that of the interrupted thread.
RPS_FRAME = "asm_sysvec_call_function"
KERNEL_THREADS = ("swapper", "ksoftirqd", "kworker", "backlog")


def _find_class(classes: dict[str, str], frames: Sequence[str], default: str) -> str:
    return next((name for name, pattern in classes.items()
                 if any(re.search(pattern, frame) for frame in frames)), default)


def classify_samples(path: Path,
                     process_ids: Container[int]) -> collections.Counter[tuple[str, str]]:
    """Counts the samples of these processes, their packets and the kernel's threads.

    The keys are pairs of a kind of thread and a class.
    """
    text = subprocess.run(["perf", "script", "-i", path, "-F", "comm,pid,ip,sym,dso",
                           "--no-inline"], capture_output=True, text=True, check=True).stdout
    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for sample in text.split("\n\n"):
        if len(lines := sample.strip().splitlines()) < 2:
            continue
        thread_name, process_id = lines[0].rsplit(None, 1)
        frames = [line.split(None, 1)[1] for line in lines[1:]]
        symbols = [frame.split()[0] for frame in frames if frame.endswith("([kernel.kallsyms])")]
        is_own = (int(process_id) in process_ids or thread_name.startswith(KERNEL_THREADS)
                  or "tpacket_rcv" in symbols)
        if not is_own or (symbols and IDLE_FRAME.search(symbols[0])):
            continue
        thread_match = re.match(r"haul-(shard|disk|peer|http|export|tls|admin)", thread_name)
        thread_kind = (thread_match[1] if thread_match
                       else "ingest" if int(process_id) in process_ids else "kernel")
        interrupt_end = next((index for index, symbol in enumerate(symbols)
                              if symbol.startswith(RPS_FRAME)), None)
        if interrupt_end is not None:
            counts["interrupt", _find_class(KERNEL_CLASSES, symbols[:interrupt_end],
                                            "kernel: interrupt entry")] += 1
        else:
            counts[thread_kind, _find_class(KERNEL_CLASSES, symbols, "kernel: other") if symbols
                   else _find_class(USER_CLASSES, frames[:1], "other")] += 1
    return counts
