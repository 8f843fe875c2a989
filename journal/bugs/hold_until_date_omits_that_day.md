# A date in `hold add --until` omitted that day

**Found by** an independent test of dates as found in the field. `--since DAY --until DAY` held one instant, and retention deleted the clips of that day.

**Cause.** A date meant its midnight in every option.

**Fix.** In a hold it means the last instant of that day. `list` and `get` keep their documented exclusive bound, on which scripts with consecutive dates rely, and refuse an empty or reversed range.
A stored hold does not show whether its midnight came from a date, so it is unchanged.

Two related inputs: `max_age = "3.650d"` was 87.6 hours and is now refused, and a hold's prefix that is not UTF-8 now reaches the dry runs as `prefix_hex`.

**Tests.** `test_date_in_until_includes_its_day_and_a_dry_run_sees_any_prefix`, `test_bad_file_names_its_line_and_changes_nothing`, and the reproduction of this name.
