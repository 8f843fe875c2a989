-- Not implemented. `hold add` against the deletion of one archived version, while all replicas are restored from a backup
-- or rebuilt. The servers that run the two commands survive that, and each PUT or DELETE may be delayed. The index is
-- linearizable between restores (see hold.m), and a check reads the archive's holds and intents (see manifest_streams.m).
const
  RESTORE_LIMIT: 2;

  ARCHIVE_HOLD: true;
  HOLD_PUT_FIRST: true;          -- false: the PUT follows the commit, but still precedes the command's success
  ARCHIVE_INTENT: true;
  INTENT_PUT_FIRST: true;        -- false: the PUT follows the commit, but still precedes the DELETE
  DECIDE_IN_ARCHIVE: true;       -- the decision is a conditional PUT; false: it is a record of the index
  DELETE_NEEDS_CHECK: true;      -- an unchecked index answers no executor
  HOLD_NEEDS_CHECK: true;        -- nor `hold add`

type
  Executor: scalarset(2);        -- the deletion, and a replica that takes over
  Decision: enum {UNDECIDED, DELETE, CANCEL};
  Records: record has_hold, has_intent: boolean; decision: Decision; end;
  Progress: record has_put, has_committed, has_seen_conflict: boolean; decision: Decision; end;

var
  index, backup, archive: Records;
  command: Progress;
  executors: array [Executor] of Progress;
  is_checked, has_object: boolean;
  restore_count: 0..RESTORE_LIMIT;

-- The first proposal wins, and every caller learns it.
procedure propose_decision(var caller: Progress; proposal: Decision);
begin
  if DECIDE_IN_ARCHIVE then
    if archive.decision = UNDECIDED then archive.decision := proposal; end;
    caller.decision := archive.decision;
  else
    if index.decision = UNDECIDED then index.decision := proposal; end;
    caller.decision := index.decision;
  end;
end;

startstate begin
  clear index; clear backup; clear archive; clear command; clear executors;
  is_checked := true; has_object := true; restore_count := 0;
end;

rule "write the hold to the archive" !command.has_put & (HOLD_PUT_FIRST | command.has_committed) ==> begin
  command.has_put := true; archive.has_hold := ARCHIVE_HOLD;
end;

rule "commit the hold and read the intent"
  !command.has_committed & (HOLD_PUT_FIRST -> command.has_put) & (HOLD_NEEDS_CHECK -> is_checked)
==> begin
  index.has_hold := true; command.has_committed := true; command.has_seen_conflict := index.has_intent;
end;

rule "finish `hold add`" command.has_put & command.has_committed & command.decision = UNDECIDED ==> begin
  if command.has_seen_conflict then propose_decision(command, CANCEL); else command.decision := CANCEL; end;
end;

ruleset e: Executor do alias executor: executors[e] do
  rule "write the intent to the archive" !executor.has_put & (INTENT_PUT_FIRST | executor.has_committed) ==> begin
    executor.has_put := true; archive.has_intent := ARCHIVE_INTENT;
  end;

  rule "commit the intent and read the hold"
    !executor.has_committed & (INTENT_PUT_FIRST -> executor.has_put) & (DELETE_NEEDS_CHECK -> is_checked)
  ==> begin
    index.has_intent := true; executor.has_committed := true; executor.has_seen_conflict := index.has_hold;
  end;

  rule "decide" executor.has_put & executor.has_committed & executor.decision = UNDECIDED ==> begin
    propose_decision(executor, executor.has_seen_conflict ? CANCEL : DELETE);
  end;

  rule "apply the DELETE" executor.decision = DELETE ==> begin has_object := false; end;
end; end;

-- The first backup is empty, so restoring it is a rebuild.
rule "back up" restore_count < RESTORE_LIMIT ==> begin backup := index; end;

rule "restore" restore_count < RESTORE_LIMIT ==> begin
  index := backup; is_checked := false; restore_count := restore_count + 1;
end;

rule "check against the archive" !is_checked ==> begin
  index.has_hold := index.has_hold | archive.has_hold; index.has_intent := index.has_intent | archive.has_intent;
  is_checked := true;
end;

-- With CANCEL, the command has succeeded. With DELETE, it has reported the version as deleted.
invariant "held_version_survives" command.decision = CANCEL -> has_object;

invariant "executors_agree" forall e: Executor do forall f: Executor do
  !(executors[e].decision = DELETE & executors[f].decision = CANCEL) end end;
