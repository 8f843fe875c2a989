# A request for a directory denied the files of an agent of 0.2

**Found by:** independent test of fleet control

**How it showed:** `request --wait video` exited with 3 although the truck had `video/clip.mp4`.

**Cause:** That agent takes one glob, and reads a name without a wildcard as that of a file.

**Fix:** If such a pattern matches nothing on such an agent, the command exits with 1 and says to add a slash.

**Rejected, and cost:** A glob for both meanings, `*[/v]ideo*`, would make a request for `1.mp4` upload `11.mp4`. A file that is
really absent on that agent now gives 1 too. A pattern with one matching file still misses a directory of another alternative.

**Test:** tests/reproductions/fleet/directory_request_misses_files_of_old_agent.py.
