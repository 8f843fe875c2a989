# A label with a final space left a truck out of its group

**Found by:** a test from public reports about other products

**How it showed:** `depot=north ` looked like `depot=north`, and the truck uploaded held files.

**Cause:** Values may contain spaces.

**Fix:** `fleet label` refuses a space at either end. Stored labels and selectors are unchanged, and so are the labels of files.

**Test:** `test_any_server_selects_by_labels_across_pages_and_restarts`, and
tests/reproductions/field/label_with_final_space_misses_group.py.
