# `haul log`

A log that its writer truncates can lose bytes before the agent reads them, and one that is renamed cannot. `haul log` gives any program that
rotation. It never appends to an existing file, which the agent may be about to delete.

It should need no rule, so the agent must learn that the file is to be followed:

| Option | Result |
|---|---|
| An extended attribute or a mode bit | FAT has neither |
| A directory or suffix with a built-in rule | The file would not be saved under its name, and the user's rule for its links would not match |
| The control socket | The command would need `state_dir`, and a running agent |
| An empty marker file beside the log | Chosen. It is also the lock against a second writer. A marker with content is uploaded, so no user's bytes hide under that name |

The log keeps its rule's priority, links and settle time, so it completes 2 s after the end of the input. Rules and requests also match a rotated file
by its log's name. Keeping only the extension, as at first, served `*.log` but lost a rule for `engine.log`.

On a full disk the command closes its file, which the agent can then save and delete, and blocks the producer. Dropping lines would be a gap. After a
signal it read on for up to 5 s, which [lost lines](bugs/piped_log_loses_shutdown_lines.md); it now reads to the end. A blocked signal is delivered even if it is ignored, so the
command leaves ignored ones alone; it ended under `nohup` before.
