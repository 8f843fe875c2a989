"""Each truck's replicas under the audit's initial map, as the servers select them."""

import hashlib

from audit.cluster import ZONES

PARTITION_COUNT = 16384
UINT64_MASK = (1 << 64) - 1


def hash_name(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "big")


def compute_splitmix64(seed: int) -> int:
    value = (seed + 0x9E3779B97F4A7C15) & UINT64_MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & UINT64_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & UINT64_MASK
    return value ^ value >> 31


def compute_replicas(truck: str) -> set[str]:
    """The name of the server with the highest rendezvous score in each of the three zones."""
    salt = compute_splitmix64(hash_name(truck) % PARTITION_COUNT)
    return {max((f"ingest-{index}" for index in range(len(ZONES)) if ZONES[index] == zone),
                key=lambda name: compute_splitmix64(hash_name(name) ^ salt))
            for zone in set(ZONES)}
