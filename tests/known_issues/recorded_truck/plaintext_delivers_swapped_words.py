"""P1, T7: a plaintext stream delivers a rewrite that keeps the DSS checksum.

Steps: pipe 3 MB with --plaintext through a middlebox that swaps 16-bit words. --control has no
middlebox.
Expected: the listener outputs the sent bytes, or a prefix of them and the opener fails.
Actual: it outputs altered bytes, and both ends exit with 0.
"""
from harness import IS_CONTROL, check_plaintext_pipe

check_plaintext_pipe(
    [] if IS_CONTROL else [{"type": "rewrite_payload", "mode": "swap_words", "probability": 0.01}]
)
