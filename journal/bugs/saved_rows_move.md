# The console downloads the neighbouring clip

**Found by** an independent test of the console in Chromium.

**How it showed.** A newly saved file moved the rows under a resting pointer. Downloads of two cameras also had the same base name.

**Cause.** Only the list of the spool held its rows still.

**Fix.** A refresh that would move a row is not shown while the pointer is over the rows (holding every refresh kept a finished file at "partial"), and a download is named by its path.

**Test.** `test_saved_rows_stay_in_position_under_the_pointer` and `test_downloads_of_two_cameras_have_different_names`.
