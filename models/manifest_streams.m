-- The cursors of manifest streams. A restored replica reads only the manifests beyond the cursors of its
-- backup, so those must include each entry that the replicas have lost. Each manifest has one entry here.
-- Backups are taken at any time, one disk at a time, and a writer keeps running during a restore.
const
  ENTRY_COUNT: 2;
  RESTORE_LIMIT: 1;
  HANDOFFS: false;                -- a server that has only received announcements replaces a replica

  COMMIT_AFTER_PUT: true;         -- false: the commit precedes the PUT, and the announcement follows it
  ANNOUNCE_IN_ORDER: true;        -- no number is announced while an earlier commit runs
  FAILURE_ENDS_ANNOUNCEMENTS: true;
  CURSOR_PER_STREAM: true;
  ADOPT_ONLY_WHEN_CHECKED: true;
  CHECKED_SOURCE_COUNT: 2;        -- a replica needs no read after merging from this many checked ones
  READER_STORES_ENTRY: true;      -- a replica also stores what it reads, if the commit has missed it
  UNFILLED_READS_ALL: true;       -- a disk from before its handoff ignores its cursors

type
  Replica: scalarset(3);
  Entry: 1..ENTRY_COUNT;
  Disk: record has_entry, is_below_cursor: array [Entry] of boolean; is_unfilled: boolean; end;
  Phase: enum {UNUSED, COMMITTED_EARLY, WRITTEN, FAILED, COMMITTED_LATE, COMMITTED};
  Fault: enum {NONE, RESTART, BACKUP, EMPTY};

var
  entries: array [Entry] of record phase: Phase; stream: 0..1; end;
  disks, backups: array [Replica] of Disk;
  is_unchecked, is_fault_pending: array [Replica] of boolean;
  restore_count: 0..RESTORE_LIMIT;

function is_running(): boolean; begin return forall r: Replica do !is_fault_pending[r] end; end;
function is_written(e: Entry): boolean;
begin return entries[e].phase != UNUSED & entries[e].phase != COMMITTED_EARLY; end;
function may_adopt(r: Replica): boolean; begin return is_running() & !(ADOPT_ONLY_WHEN_CHECKED & is_unchecked[r]); end;

function is_announced(e: Entry): boolean;
begin
  return entries[e].phase = COMMITTED & forall f: Entry do f < e & entries[f].stream = entries[e].stream ->
    entries[f].phase = COMMITTED | (entries[f].phase = WRITTEN ? !ANNOUNCE_IN_ORDER : !FAILURE_ENDS_ANNOUNCEMENTS) end;
end;

procedure commit_entry(e: Entry; missing_replica: Replica);
begin for r: Replica do if r != missing_replica then disks[r].has_entry[e] := true; end; end; end;

procedure merge_all(r: Replica);
begin for s: Replica do for e: Entry do if disks[s].has_entry[e] then disks[r].has_entry[e] := true; end; end; end; end;

startstate begin
  clear entries; clear disks; clear backups; clear is_unchecked; clear is_fault_pending; restore_count := 0;
end;

ruleset e: Entry do alias entry: entries[e] do
  ruleset stream: 0..1 do
    rule "begin a manifest" is_running() & entry.phase = UNUSED & (e = 1 ? stream = 0 : is_written(e - 1)) ==> begin
      entry.stream := stream;
      entry.phase := COMMIT_AFTER_PUT ? WRITTEN : COMMITTED_EARLY;
      if !COMMIT_AFTER_PUT then for r: Replica do disks[r].has_entry[e] := true; end; end;
    end;
  end;

  rule "write it after its commit" is_running() & entry.phase = COMMITTED_EARLY ==> begin entry.phase := COMMITTED; end;
  rule "the commit times out" is_running() & entry.phase = WRITTEN ==> begin entry.phase := FAILED; end;

  ruleset r: Replica do
    rule "commit, also after the timeout, on all but r" is_running() & (entry.phase = WRITTEN | entry.phase = FAILED) ==> begin
      commit_entry(e, r);
      entry.phase := entry.phase = WRITTEN ? COMMITTED : COMMITTED_LATE;
    end;

    rule "adopt an announcement" may_adopt(r) & is_announced(e) ==> begin
      for f: Entry do
        if f <= e & (CURSOR_PER_STREAM -> entries[f].stream = entry.stream) then disks[r].is_below_cursor[f] := true; end;
      end;
    end;
  end;
end; end;

rule "begin a restore" is_running() & restore_count < RESTORE_LIMIT ==> begin
  restore_count := restore_count + 1;
  for r: Replica do is_fault_pending[r] := true; end;
end;

ruleset r: Replica do alias disk: disks[r] do
  rule "back up" is_running() & restore_count < RESTORE_LIMIT ==> begin backups[r] := disk; end;

  -- The new replica's backup is from just before the handoff.
  rule "hand off" HANDOFFS & is_running() & forall s: Replica do !is_unchecked[s] end ==> begin
    merge_all(r);
    if restore_count < RESTORE_LIMIT then backups[r] := disk; clear backups[r].has_entry; backups[r].is_unfilled := true; end;
  end;

  -- The restarted replicas catch up from all others, as models/commit.m requires.
  ruleset fault: Fault do
    rule "restore" is_fault_pending[r] ==> begin
      is_fault_pending[r] := false;
      if fault = BACKUP then disk := backups[r]; elsif fault = EMPTY then clear disk; end;
      if fault != NONE then is_unchecked[r] := true; end;
      if restore_count = RESTORE_LIMIT then clear backups[r]; end;
      if is_running() then for s: Replica do if is_unchecked[s] then merge_all(s); end; end; end;
    end;
  end;

  rule "merge from checked replicas" is_running() & is_unchecked[r] ==>
  var source_count: 0..2;
  begin
    source_count := 0;
    for s: Replica do if !is_unchecked[s] then source_count := source_count + 1; end; end;
    merge_all(r);
    if source_count >= CHECKED_SOURCE_COUNT then is_unchecked[r] := false; disk.is_unfilled := false; end;
  end;

  ruleset s: Replica do
    rule "adopt the cursors of s" may_adopt(r) ==> begin
      for e: Entry do if disks[s].is_below_cursor[e] then disk.is_below_cursor[e] := true; end; end;
    end;

    rule "read beyond the cursors, and commit on all but s" is_running() & is_unchecked[r] ==> begin
      for e: Entry do
        if is_written(e) & (!disk.is_below_cursor[e] | UNFILLED_READS_ALL & disk.is_unfilled) then
          commit_entry(e, s); disk.is_below_cursor[e] := true;
          if READER_STORES_ENTRY then disk.has_entry[e] := true; end;
        end;
      end;
      is_unchecked[r] := false; disk.is_unfilled := false;
    end;
  end;
end; end;

-- P7. Replicas evict their copies, and delete objects, once the entry is committed.
invariant "committed_entry_is_known"
  is_running() -> forall r: Replica do forall s: Replica do forall e: Entry do
    r != s & !is_unchecked[r] & !is_unchecked[s] & (entries[e].phase = COMMITTED | entries[e].phase = COMMITTED_LATE)
    -> disks[r].has_entry[e] | disks[s].has_entry[e] end end end;
