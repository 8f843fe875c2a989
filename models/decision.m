-- `hold add` against the deletion of one archived version, while all replicas are restored from a backup or rebuilt.
-- Executors agree by Paxos on the version's own record. Each write goes to a manifest and then to the index, and is
-- followed by a read. The index is linearizable between restores (see hold.m), a check merges the manifests (see
-- manifest_streams.m), the command survives a restore, and a crash is a step that is never taken.
const
  RESTORE_LIMIT: 1;
  EXECUTOR_COUNT: 2;

  INDEX_ONLY: false;             -- no manifest has the intent, and the version's bytes are on the disks
  REPLICA_EXECUTES: false;       -- a restore ends the executors; false also covers their requests in flight
  LATE_MANIFEST: false;          -- with both: the tombstone goes to the archive, and one PUT outlasts its writer
  ANNOUNCE_PREPARE: true;        -- the writer first archives the prepared ballot,
  ANNOUNCE_ACCEPT: true;         -- and then the accepted one

  ARCHIVE_HOLD: true;
  ARCHIVE_PREPARE: true;
  ARCHIVE_ACCEPT: true;
  PUT_FIRST: true;               -- false: the manifest follows the commit
  READ_NEEDS_CHECK: true;        -- an unchecked index answers no read
  READ_HOLD_AFTER_PREPARE: true; -- false: the executor relies on its check before the intent
  ADOPT_DELETE: true;
  READ_AFTER_ACCEPT: true;       -- a verdict is chosen only if no higher ballot is prepared by then
  AWAIT_DECISION: true;          -- false: `hold add` succeeds beside an undecided intent

type
  Executor: 1..EXECUTOR_COUNT;   -- also its ballot
  Ballot: 0..EXECUTOR_COUNT;
  Verdict: enum {UNDECIDED, DELETE, CANCEL};
  Order: record ballot: Ballot; verdict: Verdict; end;
  State: record has_hold, has_tombstone: boolean; prepared, cancelled: Ballot; accepted: Order; end;
  Write: record has_put, has_committed: boolean; end;

var
  index, backup, archive: State;
  command: record write: Write; result: enum {RUNNING, PROTECTED, REPORTED}; end;
  executors: array [Executor] of record
    phase: enum {IDLE, PREPARING, READING, ACCEPTING, CHOSEN, ENDED};
    write: Write; has_seen_hold: boolean; verdict: Verdict;
  end;
  is_checked, has_object: boolean;
  purge_put, late_put: State;    -- The running writer's latest manifest, and that of an ended one.
  restore_count: 0..RESTORE_LIMIT;

function may_read(): boolean; begin return is_checked | !READ_NEEDS_CHECK; end;
function is_written(write: Write): boolean; begin return write.has_put & write.has_committed; end;
function may_put(write: Write): boolean; begin return !write.has_put & (PUT_FIRST | write.has_committed); end;
function may_commit(write: Write): boolean; begin return !write.has_committed & (PUT_FIRST -> write.has_put); end;
function is_pending(): boolean;
begin return !index.has_tombstone & (index.prepared > index.cancelled | index.accepted.verdict = DELETE); end;

procedure merge_order(var state: State; order: Order);
begin if order.ballot > state.accepted.ballot then state.accepted := order; end; end;

procedure merge_intent(var state: State; e: Executor);
var order: Order;
begin
  if state.prepared < e then state.prepared := e; end;
  order.ballot := e; order.verdict := executors[e].verdict;
  if executors[e].phase = ACCEPTING then merge_order(state, order); end;
end;

procedure merge_state(var into: State; other: State);
begin
  into.has_hold := into.has_hold | other.has_hold; into.has_tombstone := into.has_tombstone | other.has_tombstone;
  merge_order(into, other.accepted);
  if other.prepared > into.prepared then into.prepared := other.prepared; end;
end;

startstate begin
  clear purge_put; clear late_put;
  clear index; clear backup; clear archive; clear command; clear executors;
  is_checked := true; has_object := true; restore_count := 0;
end;

rule "write the hold to a manifest" may_put(command.write) ==> begin
  command.write.has_put := true; archive.has_hold := ARCHIVE_HOLD;
end;

rule "commit the hold" may_commit(command.write) ==> begin command.write.has_committed := true; index.has_hold := true; end;

rule "`hold add` reads the version"
  command.result = RUNNING & is_written(command.write) & may_read() & (AWAIT_DECISION -> !is_pending())
==> begin command.result := index.has_tombstone ? REPORTED : PROTECTED; end;

ruleset e: Executor do alias executor: executors[e] do
  rule "start" executor.phase = IDLE & may_read() ==> begin
    executor.phase := PREPARING; executor.has_seen_hold := !READ_HOLD_AFTER_PREPARE & index.has_hold;
  end;

  rule "write the intent to a manifest" (executor.phase = PREPARING | executor.phase = ACCEPTING) & may_put(executor.write) ==> begin
    executor.write.has_put := true;
    if !INDEX_ONLY & (executor.phase = PREPARING ? ARCHIVE_PREPARE : ARCHIVE_ACCEPT) then merge_intent(archive, e); end;
  end;

  rule "commit the intent" (executor.phase = PREPARING | executor.phase = ACCEPTING) & may_commit(executor.write) ==> begin
    executor.write.has_committed := true; merge_intent(index, e);
  end;

  rule "read the holds" executor.phase = PREPARING & is_written(executor.write) & may_read() ==> begin
    executor.phase := READING; clear executor.write;
    if READ_HOLD_AFTER_PREPARE then executor.has_seen_hold := index.has_hold; end;
  end;

  rule "read the intent and select a verdict" executor.phase = READING & may_read() ==> begin
    executor.phase := index.prepared > e ? ENDED : ACCEPTING;
    executor.verdict := (ADOPT_DELETE & index.accepted.verdict = DELETE) | !executor.has_seen_hold ? DELETE : CANCEL;
    executor.has_seen_hold := false;
  end;

  rule "read the intent again" executor.phase = ACCEPTING & is_written(executor.write) & may_read() ==> begin
    executor.phase := READ_AFTER_ACCEPT & index.prepared > e ? ENDED : CHOSEN; clear executor.write;
  end;

  -- Neither result needs to reach the archive.
  rule "delete the object" executor.phase = CHOSEN & executor.verdict = DELETE ==> begin has_object := false; end;
  rule "commit the result" executor.phase = CHOSEN ==> begin
    if executor.verdict = DELETE then index.has_tombstone := true; elsif index.cancelled < e then index.cancelled := e; end;
  end;
end; end;

-- Each is sent once the previous one is acknowledged.
rule "send the next manifest of the purge" LATE_MANIFEST & index.has_tombstone ==> begin
  merge_state(archive, purge_put);
  purge_put.has_tombstone := purge_put.accepted.verdict = DELETE | (!ANNOUNCE_ACCEPT & purge_put.prepared > 0);
  if purge_put.prepared > 0 | !ANNOUNCE_PREPARE then purge_put.accepted := index.accepted; end;
  purge_put.prepared := index.prepared;
end;
rule "a late PUT takes effect" LATE_MANIFEST ==> begin merge_state(archive, late_put); end;

-- The first backup is empty, so restoring it is a rebuild.
rule "back up" restore_count < RESTORE_LIMIT ==> begin backup := index; end;

rule "restore" restore_count < RESTORE_LIMIT ==> begin
  index := backup; clear backup; is_checked := false; restore_count := restore_count + 1;
  has_object := has_object | INDEX_ONLY; late_put := purge_put; clear purge_put;
  for e: Executor do
    if REPLICA_EXECUTES & executors[e].phase != IDLE then executors[e].phase := ENDED; end;
  end;
end;

-- A checkpoint also merges the manifests that it has not read.
rule "check against the archive" !is_checked | LATE_MANIFEST ==> begin merge_state(index, archive); is_checked := true; end;

invariant "held_version_survives" command.result = PROTECTED -> has_object & !index.has_tombstone;
