# The console denies a file that is later than its list

**Found by** an independent test of the console in Chromium.

**How it showed.** "No file matches the search", for a clip that a metered truck had not listed yet.

**Cause.** The message spoke of the truck, and knew only the list.

**Fix.** It names the time of the list, and the next step.

**Test.** `test_empty_search_names_the_time_of_its_list`.
