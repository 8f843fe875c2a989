# An empty `--option=` takes the next option as its value (open)

**Found by** an independent test of the commands.

**How it shows.** With an empty variable, `hold add --prefix="$P" --since=...` exits with 0, holds the prefix `--since=...` with only the
warning that nothing matches yet, and `remove` then deletes the file. `erase --prefix= --json --yes` exits with 0 and erases nothing, `list
--prefix= --json` lists nothing, and `submit --name= --wait` saves the file as `--wait` without waiting. `--prefix ""` works.

**Cause.** CLI11 treats `--option=` as an option without a value, and `escape_argument()` (`src/cli/command.cc:95`) does not cover that
form.

**Test.** `test_empty_prefix_does_not_consume_the_next_option` in `tests/test_empty_option_values.py`.

**Fix.** `escape_argument()` also hides that form, so `--prefix=` is an empty value.
