# On exFAT, a rename to another case saves a file twice

**Found by** an independent test of cards as found in the field. A waiting `CLIP.MP4` became `clip.mp4`, and was saved under both names. The removal of both ended exfat-fuse.

**Cause.** The former name still resolves, so the agent saw no reason to forget it.

**Fix.** On FAT, exFAT and FUSE, the watcher remembers each path from which a file was renamed. If that path still resolves, it counts only if the directory lists exactly that name.

**Rejected.** A listing at every lookup on such a card: quadratic in a directory of thousands of clips.

**Cost.** One listing when a renamed file's name is used again at once. A rename that inotify does not report is not covered.

**Test.** The reproduction of this name.
