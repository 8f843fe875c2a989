-- A record leaves the index for a catalog segment, beside a removal or a re-send, a query and an old disk.
-- A record's state is a set of changes that merge in any order: change 1 is the exported version, and change 2 its
-- tombstone or a later attempt. Root N names the segments 1 to N. root.m has the writers of roots.
const
  ROOT_COUNT: 1;
  QUERIES: true;
  OLD_DISK: false;               -- a replica returns with an empty disk or its first backup, and catches up

  DROP_CHECKS_SEGMENT: true;     -- false: a root implies that the record is included
  DROP_COMPARES_STATE: true;     -- the record is compared with the verified one in the write that drops it
  DROP_STORES_ROOT: true;        -- false: the root arrives later, as any replicated record
  ROOT_AFTER_RECORD: true;       -- a reply reads the root after the record, or atomically with it
  USE_HIGHER_ROOT: true;
  MERGE_WITH_SEGMENTS: true;     -- false: a record in the index hides the segments
  CATCH_UP_COPIES_ROOT: true;
  FAIL_IF_UNREADABLE: true;      -- an unreadable segment makes the answer "unavailable"

type
  Replica: scalarset(3);
  Change: 1..2;
  State: array [Change] of boolean;
  Root: 0..ROOT_COUNT;

var
  disks: array [Replica] of record state: State; root: Root; verified_root: Root; end;
  archived: array [Root] of State;   -- the union of each root's segments
  highest_root: Root;
  committed: State;
  -- A query, or the catch-up of the old disk. It reads two replicas, each in two steps.
  reader: record
    step: enum {IDLE, QUERYING, CATCHING_UP, ENDED};
    replicas: array [Replica] of enum {UNREAD, HALF_READ, READ, STALE};
    state, expected: State;
    root: Root;
  end;

procedure merge_state(var target: State; source: State);
begin for c: Change do target[c] := target[c] | source[c]; end; end;

function includes_state(state: State; other: State): boolean; begin return forall c: Change do other[c] -> state[c] end; end;
function is_empty(state: State): boolean; begin return forall c: Change do !state[c] end; end;
function is_current(r: Replica): boolean; begin return reader.replicas[r] != STALE; end;

function count_replies(): 0..3;
var reply_count: 0..3;
begin
  reply_count := 0;
  for r: Replica do if reader.replicas[r] = READ then reply_count := reply_count + 1; end; end;
  return reply_count;
end;

startstate begin clear disks; clear archived; highest_root := 0; clear committed; clear reader; end;

rule "begin a query" QUERIES & reader.step = IDLE ==> begin reader.step := QUERYING; reader.expected := committed; end;

ruleset is_readable: boolean do
  rule "answer" reader.step = QUERYING & count_replies() = 2 & (is_readable | !FAIL_IF_UNREADABLE) ==> begin
    if is_readable & (MERGE_WITH_SEGMENTS | is_empty(reader.state)) then merge_state(reader.state, archived[reader.root]); end;
    assert includes_state(reader.state, reader.expected) "answer_has_committed_changes";
    clear reader;
  end;
end;

ruleset r: Replica do alias disk: disks[r] do
  ruleset c: Change do
    rule "commit a change on all but r" !committed[c] & (c = 1 | committed[1]) & forall s: Replica do s = r | is_current(s) end
    ==> begin
      committed[c] := true;
      for s: Replica do if s != r then disks[s].state[c] := true; end; end;
    end;

    -- Also after the replica has dropped it.
    rule "store a late write or a merged record" committed[c] & is_current(r) ==> begin disk.state[c] := true; end;
  end;

  rule "write a segment and its root" highest_root < ROOT_COUNT & !is_empty(disk.state) ==> begin
    archived[highest_root + 1] := archived[highest_root];
    highest_root := highest_root + 1;
    merge_state(archived[highest_root], disk.state);
  end;

  ruleset root: 1..ROOT_COUNT do
    rule "store a root" disk.root < root & root <= highest_root & is_current(r) ==> begin disk.root := root; end;

    -- One replica at a time, to bound the search.
    rule "verify the segments"
      forall s: Replica do disks[s].verified_root = 0 end & root <= highest_root & !is_empty(disk.state) & is_current(r) &
      (DROP_CHECKS_SEGMENT -> includes_state(archived[root], disk.state))
    ==> begin disk.verified_root := root; end;
  end;

  rule "drop the record" disk.verified_root > 0 ==> begin
    if DROP_CHECKS_SEGMENT & DROP_COMPARES_STATE -> includes_state(archived[disk.verified_root], disk.state) then
      clear disk.state;
      if DROP_STORES_ROOT & disk.verified_root > disk.root then disk.root := disk.verified_root; end;
    end;
    disk.verified_root := 0;
  end;

  rule "read the record or the root"
    (reader.step = QUERYING | reader.step = CATCHING_UP) & count_replies() < 2 &
    (reader.replicas[r] = HALF_READ | reader.replicas[r] = UNREAD & forall s: Replica do reader.replicas[s] != HALF_READ end)
  ==> begin
    if (reader.replicas[r] = UNREAD) = ROOT_AFTER_RECORD then
      merge_state(reader.state, disk.state);
    elsif disk.root > reader.root | !USE_HIGHER_ROOT then
      reader.root := disk.root;
    end;
    reader.replicas[r] := reader.replicas[r] = UNREAD ? HALF_READ : READ;
  end;

  ruleset has_version: boolean do
    rule "return with an old disk" OLD_DISK & reader.step = IDLE & (has_version -> committed[1]) ==> begin
      clear disk; disk.state[1] := has_version; reader.step := CATCHING_UP; reader.replicas[r] := STALE;
    end;
  end;

  rule "end the catch-up" !is_current(r) & count_replies() = 2 ==> begin
    merge_state(disk.state, reader.state);
    if CATCH_UP_COPIES_ROOT then disk.root := reader.root; end;
    clear reader; reader.step := ENDED;
  end;
end; end;

invariant "any_two_replicas_know_each_change" forall r: Replica do forall s: Replica do forall c: Change do
  committed[c] & r != s & is_current(r) & is_current(s) ->
  disks[r].state[c] | disks[s].state[c] | archived[disks[r].root][c] | archived[disks[s].root][c] end end end;
