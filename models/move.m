-- One file on three of four servers, while the archive moves from OLD to NEW. An exchange with a quorum
-- merges the registers, since every frame carries one. Servers are reconfigured at any time, in both directions.
const
  RESTORE_LIMIT: 1;               -- a disk is emptied, or replaced by its backup
  ALLOW_REMOVAL: true;
  ALLOW_HANDOFF: false;
  RESTORE_ALL_DISKS: false;       -- every disk loses its register, and is configured with OLD

  OBEY_REGISTER: true;            -- false: a server uses whatever location it is configured with
  CHECK_AFTER_QUORUM: true;       -- false: a purge compares its location only before the tombstone's commit
  LOSS_NEEDS_CONFIRMATION: true;
  EVERY_MEMBER_PASSES: true;      -- false: a majority suffices
  PASS_NEEDS_ONE_MAP: true;       -- false: a pass still counts after a handoff
  PASS_CHECKS_OBJECTS: true;      -- false: a sample omits the file
  PASS_PURGES_TOMBSTONES: true;

type
  Server: scalarset(4);
  Location: 0..1;
  Register: 0..2;
  State: 0..2;

const
  OLD: 0; NEW: 1;
  UNMOVED: 0; MOVED: 1; CONFIRMED: 2;
  SAVED: 0; EXPORTED: 1; REMOVED: 2;

var
  servers: array [Server] of record
    location: Location;
    register: Register;
    state: State;
    has_copy, is_replica, is_current, has_passed: boolean;
    has_written: boolean;  -- its PUT has ended, and the record is not committed yet
  end;
  has_object: array [Location] of boolean;
  restore_count: 0..RESTORE_LIMIT;
  is_purged: boolean;  -- `haul remove` has succeeded

function is_active(s: Server): boolean;
begin return !OBEY_REGISTER | (servers[s].location = OLD) = (servers[s].register = UNMOVED); end;

function is_quorum(a: Server; b: Server): boolean;
begin return a != b & servers[a].is_replica & servers[a].is_current & servers[b].is_replica & servers[b].is_current; end;

function is_removed(): boolean;
begin return exists s: Server do servers[s].state = REMOVED end; end;

function is_confirmed(): boolean;
begin return exists s: Server do servers[s].register = CONFIRMED end; end;

function has_copy(): boolean;
begin return exists s: Server do servers[s].has_copy end; end;

procedure send_frame(sender: Server; recipient: Server);
begin if servers[sender].register > servers[recipient].register then servers[recipient].register := servers[sender].register; end; end;

procedure merge_state(s: Server; state: State);
begin
  if servers[s].is_replica & state > servers[s].state then servers[s].state := state; end;
  if servers[s].state = REMOVED then servers[s].has_copy := false; end;
end;

procedure commit_state(s: Server; a: Server; b: Server; state: State);
begin
  send_frame(s, a); send_frame(s, b); merge_state(a, state); merge_state(b, state);
  send_frame(a, s); send_frame(b, s);
end;

procedure merge_replicas(s: Server);
begin
  for r: Server do
    if servers[r].is_replica then
      send_frame(r, s); merge_state(s, servers[r].state);
      servers[s].has_copy := servers[s].has_copy | servers[s].is_replica & servers[r].has_copy;
    end;
  end;
  merge_state(s, SAVED); servers[s].is_current := true;
end;

ruleset outsider: Server do
  startstate begin
    clear servers; clear has_object; restore_count := 0; is_purged := false;
    for s: Server do
      servers[s].is_replica := s != outsider; servers[s].has_copy := s != outsider; servers[s].is_current := true;
    end;
  end;
end;

-- The last copy precedes the passes that the operator relies on. It may be incomplete, and deletes nothing.
rule "copy the object" has_object[OLD] & !is_confirmed() & forall s: Server do !servers[s].has_passed end
==> begin has_object[NEW] := true; end;

ruleset s: Server do alias server: servers[s] do
  -- A server without records only passes and reads, so it never returns to OLD.
  rule "restart with the other location" server.is_replica | server.location = OLD ==> begin
    server.location := 1 - server.location; server.has_written := false;
  end;

  rule "haul archive move" server.register = UNMOVED & forall r: Server do servers[r].location = NEW end
  ==> begin server.register := MOVED; end;

  ruleset peer: Server do
    rule "frame" true ==> begin send_frame(peer, s); end;
  end;

  ruleset a: Server; b: Server do
    rule "export: read a quorum and PUT"
      server.has_copy & is_quorum(a, b) & servers[a].state = SAVED & servers[b].state = SAVED
      & forall r: Server do !servers[r].has_written end
    ==> begin
      commit_state(s, a, b, SAVED);
      if is_active(s) then has_object[server.location] := true; server.has_written := true; end;
    end;

    rule "export: commit" server.has_written & is_quorum(a, b) ==> begin
      commit_state(s, a, b, EXPORTED); server.has_written := false;
    end;

    rule "read the object" is_quorum(a, b) & servers[a].state = EXPORTED & !is_removed() ==> begin
      commit_state(s, a, b, EXPORTED);
      if is_active(s) & !has_object[server.location] & (server.register != MOVED | !LOSS_NEEDS_CONFIRMATION) then
        assert has_copy() "reported_loss_is_real";
      end;
    end;

    -- archive.m covers a PUT that is in flight.
    rule "haul remove" ALLOW_REMOVAL & is_active(s) & is_quorum(a, b) & !is_purged & forall r: Server do !servers[r].has_written end
    ==> begin
      commit_state(s, a, b, REMOVED);
      if is_active(s) | !CHECK_AFTER_QUORUM then has_object[server.location] := false; is_purged := true; end;
    end;
  end;

  rule "evict" server.has_copy & server.state = EXPORTED & is_active(s) & has_object[server.location]
  ==> begin server.has_copy := false; end;

  rule "pass" server.register = MOVED & server.location = NEW & server.is_current ==> begin
    -- A missing object makes the server read the committed state.
    if server.state = EXPORTED & PASS_CHECKS_OBJECTS & !is_removed() then
      if server.has_copy then has_object[NEW] := true; end;
      if !has_object[NEW] then return; end;
    end;
    if server.state = REMOVED & PASS_PURGES_TOMBSTONES then has_object[NEW] := false; end;
    server.has_passed := true;
  end;

  rule "confirm" server.register = MOVED ==>
  var pass_count: 0..4;
  begin
    pass_count := 0;
    for r: Server do if servers[r].has_passed then pass_count := pass_count + 1; end; end;
    if pass_count >= (EVERY_MEMBER_PASSES ? 4 : 2) then server.register := CONFIRMED; end;
  end;

  rule "catch up" !server.is_current & forall r: Server do r = s | !servers[r].is_replica | servers[r].is_current end
  ==> begin merge_replicas(s); end;

  -- Any earlier register and state. An empty disk and a backup from before the export have no record of the object.
  ruleset register: Register; state: State do
    rule "restore the disk" server.is_replica & restore_count < RESTORE_LIMIT & register <= server.register & state <= server.state
      & exists r: Server do r != s & (servers[r].has_copy | servers[r].state != SAVED) end
    ==> begin
      restore_count := restore_count + 1;
      server.register := register; server.state := state;
      server.is_current := false; server.has_passed := false; server.has_written := false;
    end;
  end;

  -- handoff.m covers its steps. No pass runs meanwhile.
  ruleset leaver: Server do
    rule "handoff" ALLOW_HANDOFF & !server.is_replica & servers[leaver].is_replica & forall r: Server do servers[r].is_current end
    ==> begin
      server.is_replica := true; merge_replicas(s);
      servers[leaver].is_replica := false; servers[leaver].state := SAVED; servers[leaver].has_copy := false;
      if PASS_NEEDS_ONE_MAP then for r: Server do servers[r].has_passed := false; end; end;
    end;
  end;
end; end;

rule "restore all disks" RESTORE_ALL_DISKS & !is_removed() ==> begin
  for s: Server do
    servers[s].location := OLD; servers[s].register := UNMOVED;
    servers[s].has_passed := false; servers[s].has_written := false;
  end;
end;

-- P8: the operator may now delete OLD.
invariant "confirmed_location_has_file" is_confirmed() & !is_removed() -> has_object[NEW] | has_copy();

invariant "confirmed_location_lacks_removed_file" is_confirmed() & is_purged -> !has_object[NEW];
