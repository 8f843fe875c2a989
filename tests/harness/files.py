"""Test files and their hashes."""

import hashlib
import random
from pathlib import Path

BLOCK_SIZE = 1 << 20


def write_random_file(path: Path, size: int, seed: int = 1) -> str:
    """Writes `size` reproducible, incompressible bytes and returns their SHA-256."""
    generator = random.Random(seed)
    digest = hashlib.sha256()
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, size, BLOCK_SIZE):
            block = generator.randbytes(min(BLOCK_SIZE, size - offset))
            digest.update(block)
            file.write(block)
    return digest.hexdigest()


def compute_sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
