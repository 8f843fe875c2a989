-- When the replicas of one truck must read the archive's manifests before they answer.
-- File f has manifest f of one stream (see manifest_streams.m), and backup f has all disks as they were before it.
-- A fault restarts any replicas at once, each on its own disk, a backup or an empty one.
const
  REPLICA_COUNT: 3;
  FILE_COUNT: 1;
  FAULT_LIMIT: 2;
  OLD_HOSTS: false;             -- a backup returns together with its /dev/shm
  EARLIER_MAPS: false;          -- a backup precedes the handoff that made its server a replica
  MISSED_COMMITS: false;        -- an export reaches only two replicas

  BLANK_READS_ARCHIVE: true;
  DETECT_BACKUPS: true;         -- a disk is unverified unless /dev/shm has its position
  COMPARE_HISTORY_ID: true;
  RECORD_ONLY_VERIFIED: true;   -- an unverified disk records no position
  CHECK_AFTER_RESTART: true;    -- replicas that have all restarted read the recent manifests
  UNVERIFIED_SUSPENDS: true;    -- false: it grants epochs to agents with state, as an unchecked one does
  VOTERS_KEEP_RUNNING: false;   -- they know every epoch (voters.m), so nothing is suspended for a backup
  UNCHECKED_REFUSES_QUERIES: true;
  UNCHECKED_REFUSES_GRANTS: true; -- of names, and of epochs for agents without state
  CHECKED_SOURCE_COUNT: 2;      -- merging from this many checked replicas replaces the read
  REPORT_STANDING: true;        -- false: any peer counts as a source of history
  CURSOR_ONLY_WHEN_CHECKED: true;
  UNCOMMITTED_IS_STORED: true;  -- a read whose commits find no quorum still stores the entries on its own disk
  UNFILLED_READS_ALL: true;     -- such a disk reads every manifest, unless it merges a verified one
  REPORT_UNFILLED: true;        -- until then, it is no source of history
  FILL_ONLY_FROM_CHECKED: true; -- it is not filled while one of its verified sources is unchecked

type
  Replica: scalarset(REPLICA_COUNT);
  File: 1..FILE_COUNT;
  Sequence: 0..FILE_COUNT;
  Position: record history_id: 0..FAULT_LIMIT; change_sequence: 0..2 * FILE_COUNT; end;
  Disk: record has_file: array [File] of boolean; cursor: Sequence; is_unfilled: boolean; position: Position; end;
  Host: record disk: Disk; has_evidence: boolean; evidence: Position; end;
  Fault: enum {RESTART, REBOOT, BACKUP, OLD_HOST, EARLIER_MAP, EMPTY};

const
  UNVERIFIED: 0;  -- See RecoveryState.
  UNCHECKED: 1;
  CHECKED: 2;

var
  hosts: array [Replica] of Host;
  backups: array [File] of array [Replica] of Host;
  servers: array [Replica] of record
    standing: UNVERIFIED..CHECKED;
    source_standings: array [Replica] of UNVERIFIED..CHECKED;
    needs_merge: array [Replica] of boolean;
  end;
  file_count: Sequence;
  fault_count: 0..FAULT_LIMIT;
  -- The replicas that the present fault may still restart. No other rule runs meanwhile.
  is_fault_pending: array [Replica] of boolean;

function is_running(): boolean; begin return forall r: Replica do !is_fault_pending[r] end; end;
function is_current(r: Replica): boolean; begin return forall s: Replica do !servers[r].needs_merge[s] end; end;
function has_pass(r: Replica): boolean; begin return is_current(r) & servers[r].standing != CHECKED; end;
function count_sources(r: Replica; standing: UNVERIFIED..CHECKED): 0..REPLICA_COUNT;
var count: 0..REPLICA_COUNT;
begin
  count := 0;
  for s: Replica do if servers[r].source_standings[s] = standing then count := count + 1; end; end;
  return count;
end;
function has_verified_source(r: Replica): boolean; begin return count_sources(r, UNVERIFIED) < REPLICA_COUNT; end;
function has_full_pass(r: Replica): boolean;
begin return UNFILLED_READS_ALL & is_current(r) & hosts[r].disk.is_unfilled & !has_verified_source(r); end;
function is_pending(r: Replica): boolean;
begin return has_pass(r) | hosts[r].disk.is_unfilled & has_verified_source(r); end;
function is_suspended(): boolean;
begin
  return exists r: Replica do
    UNVERIFIED_SUSPENDS & !VOTERS_KEEP_RUNNING & has_pass(r) & servers[r].standing = UNVERIFIED | has_full_pass(r) end;
end;
-- Two current replicas, or a single server, would serve a request although neither knows some file.
function misses_file(excludes_pending: boolean): boolean;
begin
  return is_running() & !is_suspended() & exists r: Replica do exists s: Replica do exists f: File do
    (r != s | REPLICA_COUNT = 1) & is_current(r) & is_current(s) & f <= file_count
    & (excludes_pending -> !is_pending(r) & !is_pending(s))
    & !hosts[r].disk.has_file[f] & !hosts[s].disk.has_file[f] end end end;
end;

procedure record_position(r: Replica);
begin
  if RECORD_ONLY_VERIFIED & servers[r].standing = UNVERIFIED then return; end;
  hosts[r].has_evidence := true; hosts[r].evidence := hosts[r].disk.position;
end;

-- An upload takes more changes than the merge of its final state.
procedure store_file(r: Replica; f: File; change_count: 1..2);
begin
  alias disk: hosts[r].disk do
    if disk.has_file[f] then return; end;
    disk.has_file[f] := true; disk.position.change_sequence := disk.position.change_sequence + change_count;
  end;
  record_position(r);
end;

procedure raise_standing(r: Replica; standing: UNVERIFIED..CHECKED);
begin
  if standing > servers[r].standing then servers[r].standing := standing; end;
  if servers[r].standing = CHECKED & !hosts[r].disk.is_unfilled then clear servers[r].source_standings; end;
  record_position(r);
end;

procedure start_server(r: Replica; is_blank: boolean);
var is_verified: boolean;
begin
  alias host: hosts[r]; position: hosts[r].disk.position do
    is_verified := is_blank ? !BLANK_READS_ARCHIVE : !DETECT_BACKUPS | host.has_evidence
      & host.evidence.change_sequence <= position.change_sequence
      & (COMPARE_HISTORY_ID -> host.evidence.history_id = position.history_id);
    clear servers[r];
    for s: Replica do servers[r].needs_merge[s] := s != r; end;
    if is_verified then
      raise_standing(r, CHECK_AFTER_RESTART ? UNCHECKED : CHECKED);
    else
      host.has_evidence := false; clear host.evidence; position.history_id := fault_count;
    end;
  end;
end;

startstate begin
  clear hosts; clear backups; clear servers; clear is_fault_pending; file_count := 0; fault_count := 0;
  for r: Replica do raise_standing(r, CHECKED); end;
end;

rule "begin a fault" is_running() & file_count > 0 & fault_count < FAULT_LIMIT ==> begin
  fault_count := fault_count + 1;
  for r: Replica do is_fault_pending[r] := true; end;
end;

ruleset r: Replica do alias server: servers[r]; disk: hosts[r].disk do
  rule "fault: keep running" is_fault_pending[r] ==> begin is_fault_pending[r] := false; end;

  ruleset fault: Fault; f: File do
    rule "fault: restart" is_fault_pending[r] & f <= file_count & (fault = OLD_HOST -> OLD_HOSTS)
      & (fault = EARLIER_MAP -> EARLIER_MAPS) ==> begin
      is_fault_pending[r] := false;
      switch fault
        case REBOOT: hosts[r].has_evidence := false;
        case BACKUP: disk := backups[f][r].disk;
        case OLD_HOST: hosts[r] := backups[f][r];
        case EARLIER_MAP: clear hosts[r]; disk.cursor := f; disk.is_unfilled := true;
        case EMPTY: clear hosts[r];
      end;
      start_server(r, fault = EMPTY);
    end;
  end;

  ruleset s: Replica do
    rule "merge from s" is_running() & s != r ==> begin
      for f: File do if hosts[s].disk.has_file[f] then store_file(r, f, 1); end; end;
      server.needs_merge[s] := false;
      server.source_standings[s] :=
        REPORT_UNFILLED & hosts[s].disk.is_unfilled ? UNVERIFIED : (REPORT_STANDING ? servers[s].standing : CHECKED);
      if is_current(r) & has_verified_source(r) then
        if FILL_ONLY_FROM_CHECKED -> count_sources(r, UNCHECKED) = 0 then disk.is_unfilled := false; end;
        raise_standing(r, count_sources(r, CHECKED) >= CHECKED_SOURCE_COUNT ? CHECKED : UNCHECKED);
      end;
    end;

    rule "export a file, which s misses unless it is r"
      is_running() & file_count < FILE_COUNT & is_current(r) & !is_pending(r) & !is_suspended() & (s = r | MISSED_COMMITS)
    ==> begin
      file_count := file_count + 1; backups[file_count] := hosts; disk.cursor := file_count;
      for t: Replica do if t = r | t != s then store_file(t, file_count, 2); end; end;
    end;
  end;

  rule "adopt an announcement" is_running() & is_current(r) & (CURSOR_ONLY_WHEN_CHECKED -> !has_pass(r)) ==> begin
    disk.cursor := file_count;
  end;

  rule "read the manifests beyond the cursor" is_running() & has_pass(r) ==> begin
    for f: File do for s: Replica do if f > disk.cursor & f <= file_count then store_file(s, f, 1); end; end; end;
    disk.cursor := file_count;
    raise_standing(r, CHECKED);
  end;

  rule "read the manifests beyond the cursor, without a quorum" is_running() & has_pass(r) ==> begin
    for f: File do if UNCOMMITTED_IS_STORED & f > disk.cursor & f <= file_count then store_file(r, f, 1); end; end;
    raise_standing(r, CHECKED);
  end;

  rule "read every manifest" is_running() & has_full_pass(r) ==> begin
    for f: File do for s: Replica do if f <= file_count then store_file(s, f, 1); end; end; end;
    disk.cursor := file_count; disk.is_unfilled := false;
    raise_standing(r, CHECKED);
  end;
end; end;

-- P7, X8.
invariant "exported_file_is_known" !misses_file(UNCHECKED_REFUSES_QUERIES);

-- U6. A granted ordinal outranks the exported ones.
invariant "latest_version_is_known" !misses_file(UNCHECKED_REFUSES_GRANTS);

-- An agent's own record of its epoch may be a backup too. Old hosts and missed commits need that record.
invariant "highest_epoch_is_known" VOTERS_KEEP_RUNNING | OLD_HOSTS | MISSED_COMMITS | !misses_file(false);

-- Uploads of agents wait for the archive only if some disk may be a backup.
invariant "restart_suspends_nothing"
  is_suspended() -> exists r: Replica do !hosts[r].has_evidence | hosts[r].disk.is_unfilled end;

liveness "exported_files_return"
  is_running() & forall r: Replica do forall f: File do f <= file_count -> hosts[r].disk.has_file[f] end end;

liveness "suspension_ends" is_running() & forall r: Replica do is_current(r) & !is_pending(r) end;
