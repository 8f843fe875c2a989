# Wider pattern shortens the agent's `max_age`

**Found by** an independent test of holds and retention. An agent has two expendable rules: `cam-?.mp4` with a short `max_age`, and `*.mp4` with a long one. Release 0.3.0 applies the second to `cam-ä.mp4`. After the
upgrade the first applies, and the agent deletes that unsaved file early, with an unchanged configuration.

**Cause.** `RuleSet::find_rule()` in `src/truck/agent/core/rules.cc` requires only that the rules of both match units are expendable. Unlike `RetentionRules::find_rule()`, it does not select the longer age.

**Test.** `test_wider_pattern_does_not_shorten_max_age` in `tests/test_expendable_rule_upgrade.py`.

**Fix.** The rule that matches only by characters applies only if it cannot delete the file earlier: by a shorter `max_age`, a lower priority, or `on_request`. Otherwise the rule of release 0.3.0 applies.
`RuleSetTest.CodePointsDeleteNoExpendableFileEarlier` covers each.
