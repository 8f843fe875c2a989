"""Generated reports of trucks, written as the file that a server reads at its start."""

import dataclasses
import hashlib
import random
import time

from harness.ingest_tier import IngestTier
from harness.testbed import Testbed

DAY_S = 86_400
SPOOL_CAPACITY = 256 * 10**9
MONTHLY_QUOTA = 50 * 10**9
SNAPSHOT_FORMAT = b"\x02"


@dataclasses.dataclass
class GeneratedTruck:
    name: str
    silence_s: int = 10
    backlog_bytes: int = 0
    spool_ratio: float = 0.1
    quota_ratio: float = 0.1
    certificate_lifetime_s: int = 400 * DAY_S
    dropped_file_count: int = 0
    link_name: str = "modem1"
    last_error: str = ""


def generate_healthy_trucks(count: int) -> list[GeneratedTruck]:
    generator = random.Random(1)
    return [GeneratedTruck(f"truck-{index:05}", generator.randrange(7200),
                           int(10 ** generator.uniform(6, 10)), generator.uniform(0.05, 0.6),
                           generator.uniform(0.05, 0.75)) for index in range(count)]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(*fields: int | str | list[bytes]) -> bytes:
    """As src/base/tagged_codec.h. Pass twice the value of a signed integer."""
    content = b""
    for number, field in enumerate(fields, 1):
        if isinstance(field, int):
            content += encode_varint(number << 3) + encode_varint(field)
            continue
        for item in [field.encode()] if isinstance(field, str) else field:
            content += encode_varint(number << 3 | 2) + encode_varint(len(item)) + item
    return content


def encode_truck(truck: GeneratedTruck, now_s: int) -> bytes:
    """As admin::TruckStatus."""
    contact_s = now_s - truck.silence_s
    month_bytes = int(truck.quota_ratio * MONTHLY_QUOTA)
    links = [
        encode_message(truck.link_name, "active", 0, "subflow", 900_000, month_bytes, MONTHLY_QUOTA,
                       "available" if truck.quota_ratio < 1 else "exhausted"),
        encode_message("modem2", "active", 0, "plain", 550_000, month_bytes // 2, MONTHLY_QUOTA,
                       "available"),
        encode_message("wifi", "down", 0, "", 0, 2 * month_bytes, [], "unmetered")]
    report = encode_message(
        -(-truck.backlog_bytes // 8_000_000), truck.backlog_bytes,
        int(truck.spool_ratio * SPOOL_CAPACITY), SPOOL_CAPACITY, links, [],
        truck.dropped_file_count, truck.dropped_file_count * 40_000_000, "0.2.0",
        "camera/front.mp4" if truck.backlog_bytes else "", 2 * (contact_s - 3600),
        truck.last_error, 2 * contact_s, [], [], 2 * contact_s if truck.dropped_file_count else 0)
    return encode_message(truck.name, 2 * contact_s, 2000 * contact_s, 0, [report],
                          2000 * contact_s, "01", 2 * (now_s + truck.certificate_lifetime_s))


def start_fleet(testbed: Testbed, trucks: list[GeneratedTruck],
                server_count: int = 1) -> IngestTier:
    """Each truck has reported to up to three servers, as it does over time."""
    now_s = int(time.time())
    reports = [encode_message([encode_truck(truck, now_s)]) for truck in trucks]
    first_indexes = random.Random(1).choices(range(server_count), k=len(trucks))
    tier = IngestTier(testbed, "", server_count)
    tier.kill()
    for index, server in enumerate(tier.servers):
        content = SNAPSHOT_FORMAT + b"".join(
            report for report, first_index in zip(reports, first_indexes)
            if (index - first_index) % server_count < 3)
        (server.data_directory / "trucks").write_bytes(content + hashlib.sha256(content).digest())
    tier.start()
    return tier
