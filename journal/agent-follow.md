# Following a log through rotations

## Polling

`IN_MODIFY` would wake the agent for each line. A poll every 500 ms batches appends, needs no notification, and leaves a
second of the 1.5 s freshness target. Each poll that finds bytes syncs the log and then the record. The model holds
without the first sync, but every ignition cut would then shorten the log below the recorded state and restart a whole
day's upload.

The lease is taken only when completion is near: it briefly fails a writer's `open(O_NONBLOCK)`.

## copytruncate

After a tunnel, the unsent part of the log exists only in the copy.

| Option | Result |
|---|---|
| Upload the copy as a file of its own | Sends every byte twice, and the log's name never gets a complete version. |
| Seal the truncated log at what was sent | The file cannot be read again, so a rewritten header could be sealed into a version that never existed. |
| Let the copy take over the record | Chosen. The usual check after a restart proves that it starts with the sent bytes. |

Three cases shaped the third:

- With `compress`, the copy is deleted milliseconds after the truncation. A file with a rotated name is therefore opened
  at once, and identified afterwards.
- The agent can have sent lines that were written between the copy and the truncation. The copy is then shorter than the
  hash state and cannot be compared with it, so the record also keeps the first kilobyte. Such a copy restarts under a new
  id, with the log's name and position.
- A busy log can outgrow its old size within one poll. Each poll compares the first kilobyte, and each read the 256 bytes
  before it, so the new content does not join the old stream.

A change that is neither a shrink nor followed by a copy is a write in place. The log then waits until it is closed;
following it would leave one partial version per write.

## Closed files that keep growing

A 200 MiB log that gains a line every 3 s used to leave a partial version each time. Proving after each append that it
only grew would read 200 MiB every 3 s. The agent proves it at the first change and whenever the hashed length has
doubled, and once more before the Seal. A file that has grown is sealed only when every byte is committed, because an
append after the Seal costs the whole upload again.

## Found by the simulation

Two logs appeared under one name within 130 ms, and the first took the higher ordinal: a record was created when the first
inspection ended, and jobs end in any order. A volatile record now holds the position from the observation on. An
inspection also opens only the observed file, since a late one could open its successor.

An empty log was written, copied and truncated between two inspections, and its successor took over its id and its older
ordinal. No byte was wrong, but nothing can reveal that truncation. The first bytes of a log now start a new attempt.

On FAT, two records had one path after a restart. The unclaimed one counted as present for ever and blocked every later
Seal. A record now stays only while a file that has no record yet matches it.

One seed in tens of thousands deleted unsaved bytes, through an earlier fix. An empty log had been saved, and was written
between the read of its head and its stat. That inspection was withheld from the source, which thus still held its proof, while
the removal compared the file with the newer inspection. A removal now names the proven version itself.

A log that was rewritten and then deleted before its first sync counted as a false match of its record, and was identified again:
it lost its bytes or came after its successor. Only a record that was matched by its stat can be a false match.
