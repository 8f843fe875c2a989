-- A removal of attempt 1 of a stream, while attempt 2 resumes from its bytes. The sender cannot send them again.
-- A copy belongs to the highest attempt that has a synced prefix of its size; `is_adopted` is that prefix of attempt 2.
-- Requests stay deliverable for ever. Server 0 may be replaced by an empty one, after the loss of its disk or in a
-- handoff. It then continues as server 3, which merges states and serves repairs but does not vote.
const
  USE_FENCE: true;                -- an erasure by age; false: `remove`
  REPLACE_SERVER: true;
  HANDOFF: true;                  -- false: the replaced server's disk is lost
  MERGE_ADOPTS: false;            -- true, as in release 0.2: a replica that learns of attempt 2 keeps its copy for it
  SEPARATE_READ: false;           -- true: the adoption commits attempt 2, and then reads any two current replicas
  ADOPT_ON_CURRENT: true;
  REMOVE_ON_CURRENT: true;
  CHECK_REPLIES: true;            -- false: a removal succeeds although an acknowledgement shows attempt 2
  PAIR_INCARNATIONS: true;
  REPAIR_KEEPS_OWNER: true;       -- false: fetched bytes belong to the latest attempt
  TOMBSTONE_SPARES_ADOPTED: true;

type
  Replica: 0..2;
  Server: 0..3;
  Reply: record is_present, is_current, knows_replacement, shows_conflict: boolean; end;
  Replies: array [Replica] of Reply;

var
  servers: array [Server] of record has_copy, has_attempt, is_adopted, has_tombstone, knows_replacement: boolean; end;
  replica_0: enum {ORIGINAL, EMPTY, CAUGHT_UP};
  fenced_count: 0..3;
  removal: enum {NOT_STARTED, SKIPPED, PENDING, FAILED, SUCCEEDED};
  adoption: enum {IDLE, COMMITTING, READING, ADOPTED, RESTARTED};
  adopter: Replica;
  removal_replies, adoption_replies: Replies;

function is_current(r: Replica): boolean; begin return r != 0 | replica_0 != EMPTY; end;
function can_read_without(r: Replica): boolean; begin return is_current((r + 1) % 3) & is_current((r + 2) % 3); end;

function is_quorum(replies: Replies; r: Replica; needs_current: boolean): boolean;
begin alias a: replies[(r + 1) % 3]; b: replies[(r + 2) % 3] do
  return a.is_present & b.is_present & (!needs_current | a.is_current & b.is_current)
    & (r = 0 | !PAIR_INCARNATIONS | a.knows_replacement = b.knows_replacement);
end; end;

function shows_conflict(replies: Replies; r: Replica): boolean;
begin return replies[(r + 1) % 3].shows_conflict | replies[(r + 2) % 3].shows_conflict; end;

procedure record_reply(var reply: Reply; r: Replica; has_conflict: boolean);
begin
  reply.is_present := true; reply.is_current := is_current(r);
  reply.knows_replacement := servers[r].knows_replacement; reply.shows_conflict := has_conflict;
end;

procedure merge_state(s: Server; has_attempt, is_adopted, has_tombstone: boolean);
begin alias server: servers[s] do
  server.has_attempt := server.has_attempt | has_attempt;
  server.is_adopted := server.is_adopted | is_adopted | MERGE_ADOPTS & server.has_attempt & server.has_copy;
  server.has_tombstone := server.has_tombstone | has_tombstone;
  if server.has_tombstone & !(server.is_adopted & TOMBSTONE_SPARES_ADOPTED) then server.has_copy := false; end;
end; end;

procedure merge_server(s, source: Server);
begin merge_state(s, servers[source].has_attempt, servers[source].is_adopted, servers[source].has_tombstone); end;

startstate begin
  clear servers; clear removal_replies; clear adoption_replies;
  for r: Replica do servers[r].has_copy := true; end;
  replica_0 := ORIGINAL; fenced_count := USE_FENCE ? 0 : 3; removal := NOT_STARTED; adoption := IDLE; adopter := 0;
end;

-- The first fence already makes the sender start attempt 2. See fence.m for the commits of attempt 1.
rule "store a fence" fenced_count < 3 ==> begin fenced_count := fenced_count + 1; end;

ruleset r: Replica do
  rule "removal: read the replicas other than r" removal = NOT_STARTED & fenced_count = 3 & can_read_without(r) ==> begin
    removal := servers[(r + 1) % 3].has_attempt | servers[(r + 2) % 3].has_attempt ? SKIPPED : PENDING;
  end;

  rule "store the tombstone" removal != NOT_STARTED & removal != SKIPPED ==> begin
    merge_state(r, false, false, true);
    if removal = PENDING then record_reply(removal_replies[r], r, servers[r].has_attempt); end;
  end;

  rule "removal: end with the replies other than r" removal = PENDING & is_quorum(removal_replies, r, REMOVE_ON_CURRENT) ==> begin
    removal := CHECK_REPLIES & shows_conflict(removal_replies, r) ? FAILED : SUCCEEDED;
    clear removal_replies;
  end;

  -- Replicas 1 and 2 are symmetric.
  rule "open attempt 2 on r" adoption = IDLE & fenced_count > 0 & r != 2 ==> begin adoption := COMMITTING; adopter := r; end;

  rule "store attempt 2" adoption != IDLE ==> begin
    merge_state(r, true, false, false);
    if adoption = COMMITTING then record_reply(adoption_replies[r], r, servers[r].has_tombstone); end;
  end;

  rule "adoption: merge the replies other than r" adoption = COMMITTING & is_quorum(adoption_replies, r, ADOPT_ON_CURRENT) ==> begin
    if !SEPARATE_READ then merge_state(adopter, true, false, shows_conflict(adoption_replies, r)); end;
    adoption := READING;
    clear adoption_replies;
  end;

  rule "adoption: take the copy that remains" adoption = READING & (!SEPARATE_READ | can_read_without(r)) ==> begin
    if SEPARATE_READ then merge_server(adopter, (r + 1) % 3); merge_server(adopter, (r + 2) % 3); end;
    merge_state(adopter, true, servers[adopter].has_copy, false);
    adoption := servers[adopter].has_copy ? ADOPTED : RESTARTED;
  end;

  rule "learn of the replacement" replica_0 != ORIGINAL ==> begin servers[r].knows_replacement := true; end;

  ruleset source: Server do
    rule "merge a state" true ==> begin merge_server(r, source); end;

    rule "repair" servers[source].has_copy & !servers[r].has_copy ==> begin
      merge_state(r, servers[source].is_adopted, servers[source].is_adopted | !REPAIR_KEEPS_OWNER & servers[r].has_attempt, false);
      servers[r].has_copy := !servers[r].has_tombstone | servers[r].is_adopted;
    end;
  end;

  rule "the departing server merges a state" HANDOFF & replica_0 != ORIGINAL ==> begin merge_server(3, r); end;
end;

rule "replace server 0" REPLACE_SERVER & replica_0 = ORIGINAL ==> begin
  if HANDOFF then servers[3] := servers[0]; end;
  clear servers[0]; servers[0].knows_replacement := true; replica_0 := EMPTY;
  if adopter = 0 then adoption := adoption = IDLE ? IDLE : RESTARTED; clear adoption_replies; end;
end;

rule "replica 0: catch up" replica_0 = EMPTY ==> begin
  for r: Replica do servers[r].knows_replacement := true; merge_server(0, r); end;
  replica_0 := CAUGHT_UP;
end;

invariant "removed_bytes_stay_removed" removal = SUCCEEDED -> forall s: Server do !servers[s].is_adopted end;

invariant "adopted_bytes_survive" adoption = ADOPTED -> servers[adopter].has_copy;
