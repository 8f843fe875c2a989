# A hold's prefix missed names that a retention rule matches

**Found by** an independent reading of the holds. The rule `video/*` matched `./video/a` and `/video/a`, and `hold add --prefix video/` did not.

**Cause.** Only patterns compared the relative path.

**Fix.** A hold also compares the relative path of a name that starts with `./` or `/`. An addition lists those two ranges too, so it awaits their pending deletions.

**Rejected.** Normalizing every name: each addition would have to list the whole truck.

**Cost.** Two more listings in `hold add --prefix`.

**Open.** `--prefix a/b/` misses `a//b/c`, `a/./b/c` and `x/../a/b/c`, which the rule `a/b/*` matches.

**Test.** `HoldTest.PrefixCoversTheRelativePathOfANameThatExactlyOneListingFinds` and `test_prefix_covers_the_names_that_start_with_a_dot_or_a_slash`.
