-- Several files that appear under one name and stay in the spool together, as rotated logs do.
-- Instance i appears before instance i + 1. An attempt takes its ordinal when it opens.
-- The servers are reduced to the highest ordinal of a sent Seal: each can commit at any later time.
const
  INSTANCE_COUNT: 3;
  FAULT_LIMIT: 2;                   -- restarts and tombstones together

  OPEN_IN_ORDER: true;              -- an instance takes an ordinal only after every earlier one has
  RENEW_LATER_ORDINALS: true;       -- when one instance loses its ordinal, so does every later one
  RENEW_IN_ONE_SYNC: true;          -- false: a later instance's record changes only when it opens again
  SEAL_AFTER_COMPLETION: true;      -- of every earlier instance
  SEAL_AFTER_REMOVAL: true;         -- of every earlier instance from the spool
  SYNC_REMOVAL: true;               -- and after that removal is durable
  COMPLETION_KEEPS_ORDINAL: false;  -- a recorded completion survives a change of the stat (but see order.m)

type
  Instance: 1..INSTANCE_COUNT;
  Ordinal: 0..INSTANCE_COUNT * (FAULT_LIMIT + 1);

var
  instances: array [Instance] of record
    phase: enum {UNUSED, SPOOLED, COMPLETE, UNLINKED, REMOVED};  -- UNLINKED: a power loss restores the file
    ordinal, recorded_ordinal, sealed_ordinal: Ordinal;
    was_saved: boolean;  -- history
  end;
  last_ordinal: Ordinal;
  fault_count: 0..FAULT_LIMIT;

procedure discard_ordinal(i: Instance);
begin
  for j: Instance do alias instance: instances[j] do
    if (j = i | j > i & RENEW_LATER_ORDINALS) & (instance.phase = SPOOLED | instance.phase = COMPLETE) then
      instance.phase := SPOOLED; instance.ordinal := 0;
      if j = i | RENEW_IN_ONE_SYNC then instance.recorded_ordinal := 0; end;
    end;
  end; end;
end;

function delays_later_seals(i: Instance): boolean;
begin
  return instances[i].phase = SPOOLED & SEAL_AFTER_COMPLETION
    | SEAL_AFTER_REMOVAL & (instances[i].phase = COMPLETE | instances[i].phase = UNLINKED & SYNC_REMOVAL);
end;

startstate begin clear instances; last_ordinal := 0; fault_count := 0; end;

ruleset i: Instance do alias instance: instances[i] do
  rule "appear" instance.phase = UNUSED & (i = 1 | instances[i - 1].phase != UNUSED) ==> begin
    instance.phase := SPOOLED;
  end;

  rule "open an attempt"
    instance.phase = SPOOLED & instance.ordinal = 0
    & (OPEN_IN_ORDER -> forall j: Instance do j < i & instances[j].phase = SPOOLED -> instances[j].ordinal != 0 end)
  ==> begin
    last_ordinal := last_ordinal + 1; instance.ordinal := last_ordinal; instance.recorded_ordinal := last_ordinal;
  end;

  rule "send the Seal"
    instance.phase = SPOOLED & instance.ordinal != 0 & forall j: Instance do j < i -> !delays_later_seals(j) end
  ==> begin instance.sealed_ordinal := instance.ordinal; end;

  rule "record the completion"
    instance.phase = SPOOLED & instance.ordinal != 0 & instance.sealed_ordinal = instance.ordinal
  ==> begin instance.phase := COMPLETE; instance.was_saved := true; end;

  rule "unlink the file and its record" instance.phase = COMPLETE ==> begin instance.phase := UNLINKED; end;
  rule "sync the spool directory" instance.phase = UNLINKED ==> begin instance.phase := REMOVED; end;

  rule "receive the answer 'removed'"
    fault_count < FAULT_LIMIT & instance.phase = SPOOLED & instance.ordinal != 0
  ==> begin fault_count := fault_count + 1; instance.sealed_ordinal := 0; discard_ordinal(i); end;
end; end;

ruleset changed: 0..INSTANCE_COUNT do
  rule "lose power, and start with a changed stat of one instance or none" fault_count < FAULT_LIMIT ==> begin
    fault_count := fault_count + 1;
    for i: Instance do instances[i].ordinal := instances[i].recorded_ordinal; end;
    for i: Instance do alias instance: instances[i] do
      if instance.phase = UNLINKED then instance.phase := SPOOLED; discard_ordinal(i);
      elsif i = changed & (instance.phase = SPOOLED | instance.phase = COMPLETE & !COMPLETION_KEEPS_ORDINAL) then
        discard_ordinal(i);
      end;
    end; end;
  end;
end;

invariant "latest_appeared_last"
  forall i: Instance do forall j: Instance do
    i < j & instances[j].was_saved -> instances[i].sealed_ordinal < instances[j].sealed_ordinal
      | instances[j].sealed_ordinal = 0 end end;

liveness "spool_can_drain" forall i: Instance do instances[i].phase = REMOVED end;
