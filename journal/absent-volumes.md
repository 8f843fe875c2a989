# An absent file system is no evidence

## Problem

A scan that did not find a file erased its record. If a card was mounted 3 s after the agent's start, every upload on it restarted at offset 0, so short
trips never saved a clip, and its requests ended. A state directory that was mounted late was worse: each write opened the journal by its path, and
so wrote the empty state into the real one.

## Options

| Option | Why not |
|---|---|
| Keep each record for a grace period | Every rotated log waits for its predecessor, and requests for deleted files hang. A card may be out for a day |
| A marker file on each volume | A card may be read-only or full, and a camera formats it |
| `/etc/fstab` or the mount table | Neither knows udev rules, and systemd binds the spool to itself |
| Device numbers | They change with the order in which cards are detected |
| A volume id in each record | It works, but records of 0.2 lack it. A list per absent volume needs no change of the records |

## Design

A volume is the spool directory or a mount point below it. Its id is the directory's inode number and birth time, with the UUID on ext4 and tmpfs, or
FAT's serial number and size. An id that changed at a reboot would restart every upload, so it omits whatever derives from a device number. Equal ids
for two cards only cause the earlier behaviour.

- The id is read before and after each listing, once a second, and before a record is erased.
- The table claims the records of an absent volume, so another card's file of the same name neither matches nor retires them. That file supersedes them
  at once, and the order is restored when the first card returns.
- A request that misses a file waits for a volume that left after its arrival. Any request waits 10 minutes for an empty mount point, and then counts it as a
  file that could not be saved. A card that another has replaced delays no later request.
- A request counts its unsaved files by volume. With one total, an independent test saw another card's clips replace the missing ones, and `--wait` exit with 0.
  A list of the matched files would do too, but has no bound.
- A spool that is recreated on the same file system is no empty mount point. A request that has found the exact path that it names awaits no card.
- A state of 0.2 knows no volume, so after the upgrade a request that misses a file waits 10 minutes.
- A volume is forgotten after 24 hours of run time, since a wall clock proves no duration.

The locks, the inotify watches and the recovery of logs belong to one file system, so the service starts again when `spool_dir` or `state_dir` leads to
another. The journal is written through a descriptor of its directory. A covered state directory gets the file `mount_point`, and later starts wait for the
mount instead of running with that directory's stale quota counts.

The first start with a late mount cannot know of the card. It has no record to lose, and [the servers tell it](bugs/first_late_mount_of_state_ends_request.md) which requests are running.

## Tests

`tests/test_agent_mounts.py` uses real mounts. `haul stress agent` starts agents before their spool is mounted, and fails if one erases a record meanwhile.
