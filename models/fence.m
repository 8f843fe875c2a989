-- `erase` by age removes an incomplete attempt, but nothing that the attempt commits meanwhile.
-- The attempt's next bytes, or its Seal, stay deliverable for ever. Replica 0 may get an old disk,
-- on which it acknowledges writes before it is current.
const
  FENCE_COUNT: 3;         -- the replicas that must have the fence; 0: there is none
  READ_AFTER_FENCE: true;
  REPLICA_FAULT: true;

type
  Replica: 0..2;

var
  replicas: array [Replica] of record has_bytes, has_fence, has_acknowledged: boolean; end;
  removal: enum {NOT_STARTED, FENCING, FENCED, SKIPPED, REMOVED};
  has_confirmed_fence: array [Replica] of boolean;
  is_committed: boolean;
  replica_0: enum {ORIGINAL, RESTORED, CAUGHT_UP};

function can_read_without(r: Replica): boolean; begin return replica_0 != RESTORED | r = 0; end;
function shows_bytes_without(r: Replica): boolean;
begin return replicas[(r + 1) % 3].has_bytes | replicas[(r + 2) % 3].has_bytes; end;
function count_fences(): 0..3;
begin return (has_confirmed_fence[0] ? 1 : 0) + (has_confirmed_fence[1] ? 1 : 0) + (has_confirmed_fence[2] ? 1 : 0); end;

startstate begin clear replicas; clear has_confirmed_fence; removal := NOT_STARTED; is_committed := false; replica_0 := ORIGINAL; end;

ruleset r: Replica do alias replica: replicas[r] do
  rule "store and acknowledge the bytes" !replica.has_fence ==> begin
    replica.has_bytes := true; replica.has_acknowledged := true;
    if replicas[(r + 1) % 3].has_acknowledged | replicas[(r + 2) % 3].has_acknowledged then is_committed := true; end;
  end;

  rule "read the replicas other than r" removal = NOT_STARTED & can_read_without(r) ==> begin
    removal := shows_bytes_without(r) ? SKIPPED : FENCING;
  end;

  rule "store the fence" removal = FENCING & FENCE_COUNT > 0 ==> begin
    replica.has_fence := true; has_confirmed_fence[r] := true;
  end;

  rule "read again, and send the tombstone" removal = FENCED & can_read_without(r) ==> begin
    removal := READ_AFTER_FENCE & shows_bytes_without(r) ? SKIPPED : REMOVED;
  end;
end; end;

rule "finish the fence" removal = FENCING & count_fences() >= FENCE_COUNT ==> begin removal := FENCED; end;

-- Two acknowledgements count together only if each names the other's incarnation.
rule "restore replica 0" REPLICA_FAULT & replica_0 = ORIGINAL ==> begin
  replica_0 := RESTORED; clear replicas[0];
  for r: Replica do replicas[r].has_acknowledged := false; end;
  clear has_confirmed_fence;
end;

rule "replica 0: catch up" replica_0 = RESTORED ==> begin
  replica_0 := CAUGHT_UP;
  replicas[0].has_bytes := exists r: Replica do replicas[r].has_bytes end;
  replicas[0].has_fence := exists r: Replica do replicas[r].has_fence end;
end;

invariant "new_commit_survives" !(removal = REMOVED & is_committed);
