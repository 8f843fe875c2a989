-- Logs that take one name in turn, while the agent's state is lost or restored and a power loss undoes a rename.
-- instances.m orders the instances that have a record; here a run may lack the record of a rotated log.
-- An ordinal is (epoch, instance). A Seal follows a commit of its attempt, and can take effect at any later time.
const
  LOG_COUNT: 3;
  EPOCH_COUNT: 4;
  LOSE_REPLIES: true;

  SYNC_DIRECTORY: true;  -- before a file is sent
  CHECK_ORDER: true;     -- after a skipped epoch, a rotated log takes an ordinal only if no unknown run used the name
  RECORD_CHECK: true;    -- false: a restart forgets that the check is due
  ASK_SERVERS: true;     -- false: every skipped epoch counts as an unknown run

type
  Log: 1..LOG_COUNT;
  Epoch: 0..EPOCH_COUNT;
  State: record
    epoch: Epoch;
    records: array [Log] of record is_present, is_unchecked: boolean; last_checked_epoch: Epoch; end;
  end;

var
  current, durable_current: Log;  -- the log that has the name
  is_deleted: array [Log] of boolean;
  sealed_epoch: array [Log] of Epoch;
  state, backup: State;
  has_epoch: boolean;             -- the running agent
  granted_epoch, used_epoch: Epoch;  -- the highest that the servers know, and the highest under the name
  has_state_fault: boolean;       -- history

startstate begin
  current := 1; durable_current := 1; clear is_deleted; clear sealed_epoch; clear state; clear backup;
  has_epoch := false; granted_epoch := 0; used_epoch := 0; has_state_fault := false;
end;

procedure restart_agent();
begin
  has_epoch := false;
  if !RECORD_CHECK then for i: Log do state.records[i].is_unchecked := false; end; end;
end;

rule "rotate" current < LOG_COUNT ==> begin current := current + 1; end;
rule "kill the agent" begin restart_agent(); end;
rule "lose power" begin
  for i: Log do if durable_current < i & i <= current then is_deleted[i] := true; end; end;
  current := durable_current; restart_agent();
end;
rule "back up the state" begin backup := state; end;
rule "restore the state" begin state := backup; has_state_fault := true; restart_agent(); end;
rule "lose the state" begin clear state; has_state_fault := true; restart_agent(); end;
rule "lose the reply to a reservation" LOSE_REPLIES & granted_epoch < EPOCH_COUNT ==> begin
  granted_epoch := granted_epoch + 1;
end;

rule "reserve and record an epoch" !has_epoch & granted_epoch < EPOCH_COUNT ==> begin
  granted_epoch := granted_epoch + 1;
  for i: Log do alias entry: state.records[i] do
    if CHECK_ORDER & entry.is_present & !entry.is_unchecked & granted_epoch > state.epoch + 1 then
      entry.is_unchecked := true; entry.last_checked_epoch := state.epoch;
    end;
  end; end;
  state.epoch := granted_epoch; has_epoch := true;
end;

rule "check the order" has_epoch ==> begin
  for i: Log do alias entry: state.records[i] do
    if entry.is_unchecked & (used_epoch > entry.last_checked_epoch | !ASK_SERVERS) then
      assert has_state_fault "rotated_log_keeps_name";
      clear entry;
    elsif entry.is_unchecked then
      clear entry; entry.is_present := true;
    end;
  end; end;
end;

ruleset i: Log do alias entry: state.records[i] do
  rule "observe the log under its name" i = current & !is_deleted[i] ==> begin
    if SYNC_DIRECTORY then durable_current := current; end;
    clear entry; entry.is_present := true;
  end;

  rule "commit an attempt and send its Seal"
    has_epoch & entry.is_present & !entry.is_unchecked & !is_deleted[i]
    & forall j: Log do j < i -> !state.records[j].is_present end
  ==> begin used_epoch := state.epoch; sealed_epoch[i] := state.epoch; end;

  rule "delete the log, sync the directory and erase the record" i <= current | is_deleted[i] ==> begin
    is_deleted[i] := true; durable_current := current; clear entry;
  end;
end; end;

invariant "latest_appeared_last"
  forall i: Log do forall j: Log do i < j & sealed_epoch[j] != 0 -> sealed_epoch[i] <= sealed_epoch[j] end end;
