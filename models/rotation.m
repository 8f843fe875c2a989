-- Logs that take one name in turn, while the agent's state is lost or restored and a power loss undoes a rename.
-- instances.m orders the instances that have a record; here a rotated log may outlive its record, and get it back.
-- Epochs make every new ordinal the highest. A Seal can take effect at any time after it is sent.
const
  LOG_COUNT: 2;
  ORDINAL_COUNT: 5;

  SYNC_DIRECTORY: true;     -- before a file is sent
  CHECK_ORDER: true;        -- after a start, a rotated log keeps its record only if that knows the name's highest attempt
  RENEW_AT_ERASURE: true;   -- the erasure of a record discards the ordinals of the later ones
  SEAL_AFTER_COMMIT: true;  -- of the same attempt
  SYNC_ORDINAL: true;       -- before it is sent

type
  Log: 1..LOG_COUNT;
  Ordinal: 0..ORDINAL_COUNT;
  State: array [Log] of record is_present: boolean; highest_name_ordinal: Ordinal; end;

var
  current, durable_current: Log;  -- the log that has the name
  is_deleted, is_confirmed: array [Log] of boolean;
  ordinals, sealed_ordinals: array [Log] of Ordinal;
  state, backup: State;
  last_ordinal, committed_ordinal: Ordinal;
  has_state_fault: boolean;  -- history

startstate begin
  current := 1; durable_current := 1; clear is_deleted; clear is_confirmed; clear ordinals; clear sealed_ordinals;
  clear state; clear backup; last_ordinal := 0; committed_ordinal := 0; has_state_fault := false;
end;

procedure restart_agent(); begin clear is_confirmed; clear ordinals; end;

procedure erase_record(i: Log);
begin
  if !state[i].is_present then return; end;
  for j: Log do if j = i | j > i & RENEW_AT_ERASURE then ordinals[j] := 0; end; end;
  clear state[i]; is_confirmed[i] := false;
end;

procedure record_last_ordinal();
begin for j: Log do if is_confirmed[j] then state[j].highest_name_ordinal := last_ordinal; end; end; end;

rule "rotate" current < LOG_COUNT ==> begin current := current + 1; end;
rule "kill the agent" begin restart_agent(); end;
rule "lose power" begin
  for i: Log do if durable_current < i & i <= current then is_deleted[i] := true; end; end;
  current := durable_current; restart_agent();
end;
rule "back up the state" begin backup := state; end;
rule "restore the state" begin state := backup; has_state_fault := true; restart_agent(); end;
rule "lose the state" begin clear state; has_state_fault := true; restart_agent(); end;
rule "write the state" !SYNC_ORDINAL ==> begin record_last_ordinal(); end;

ruleset i: Log do alias entry: state[i] do
  rule "observe the log under its name" i = current & !is_deleted[i] ==> begin
    if SYNC_DIRECTORY then durable_current := current; end;
    if !entry.is_present then entry.highest_name_ordinal := last_ordinal; end;
    entry.is_present := true; is_confirmed[i] := true;
  end;

  rule "check the order" entry.is_present & !is_confirmed[i] ==> begin
    is_confirmed[i] := true;
    if CHECK_ORDER & committed_ordinal > entry.highest_name_ordinal then
      assert has_state_fault "rotated_log_keeps_name";
      erase_record(i);
    end;
  end;

  rule "take an ordinal"
    entry.is_present & ordinals[i] = 0 & last_ordinal < ORDINAL_COUNT
    & forall j: Log do state[j].is_present -> is_confirmed[j] & (j < i -> ordinals[j] != 0) end
  ==> begin
    last_ordinal := last_ordinal + 1; ordinals[i] := last_ordinal;
    if SYNC_ORDINAL then record_last_ordinal(); end;
  end;

  rule "commit the attempt" ordinals[i] > committed_ordinal ==> begin committed_ordinal := ordinals[i]; end;

  rule "send the Seal"
    ordinals[i] != 0 & !is_deleted[i] & (SEAL_AFTER_COMMIT -> committed_ordinal >= ordinals[i])
    & forall j: Log do j < i -> !state[j].is_present end
  ==> begin sealed_ordinals[i] := ordinals[i]; end;

  rule "delete the log, sync the directory and erase the record" i <= current | is_deleted[i] ==> begin
    is_deleted[i] := true; durable_current := current; erase_record(i);
  end;

  rule "miss the rename, sync the directory and erase the record" i < current ==> begin
    durable_current := current; erase_record(i);
  end;
end; end;

invariant "latest_appeared_last"
  forall i: Log do forall j: Log do i < j & sealed_ordinals[j] != 0 -> sealed_ordinals[i] < sealed_ordinals[j] end end;
