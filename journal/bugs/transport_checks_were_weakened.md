# Three checks of the transport were changed after they had failed

**Found by.** Code review (RT37, RT40, RT43). A developer who wrote none of the three changes judged them.

**The allowances of the P2 check (RT37).** The time for new handshakes after a NAT, a portal or a reset has ended a path's connections is
unavoidable for a client, but goes beyond the wording of P2. `--literal` drops it, and no test of `tests/test_stress.py` ran that mode.
`test_transport_seed_does_not_pause_by_the_literal_promise` now has seven such seeds as expected failures. The exclusion of paths that
rewrite over 2.8% of their packets is right: each rewrite ends the TLS session, a third of the handshakes then fail, and no client delivers 4 KiB in
each second. P1 and P5 are still checked on them.

**Undetectable rewrites in the stream check (RT40).** The change is right. It accepts a wrong plaintext byte before a fallback only if a mapping with a valid
checksum really carried it, which needs more evidence than the rule that it replaced, and it accepts none under TLS. The bug itself is not hidden:
`plaintext_delivers_swapped_words.py` and `plaintext_delivers_rewrite_after_fallback.py` are expected failures.

**The pacing gain of 1.06 (RT43).** That change left the test's limit of 1.2 s alone. With records of 8 KiB,
`LongPlainPathContinuesWhenAFastPlainPathCollapses` passes with gains of 1.00, 1.02, 1.04, 1.05, 1.06, 1.08 and 1.10. With 1.03 its pause is
1.46 s, which is still within P2. The constant thus hides no violation in this scenario.
