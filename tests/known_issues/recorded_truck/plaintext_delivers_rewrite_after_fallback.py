"""P1, T7: after fallback, a plaintext stream delivers any rewrite.

Steps: pipe 3 MB with --plaintext through middleboxes that strip options and flip bits. --control
only strips.
Expected: the listener outputs the sent bytes, or a prefix of them and the opener fails.
Actual: it outputs altered bytes, and both ends exit with 0.
"""
from harness import IS_CONTROL, check_plaintext_pipe

check_plaintext_pipe(
    [{"type": "strip_options"}]
    + ([] if IS_CONTROL else [{"type": "rewrite_payload", "probability": 0.01}])
)
