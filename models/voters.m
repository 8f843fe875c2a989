-- Changes of the fixed voters, for one write (a revocation, a document or a claim of an epoch).
-- Not implemented: the defaults are the rules of journal/availability-models.md.
-- A set of voters is a bit mask of servers. Any server may be silent or keep an old set for any time.
-- A write, a read and a merge each reach their servers atomically; handoff.m checks the incarnations that
-- pair such replies. One server may restart without the write, and with any earlier set.
const
  OLD_VOTERS: 7;                  -- 31: all five members, as before the migration
  FIRST_VOTERS: 28;
  SECOND_VOTERS: 19;              -- 0: no second change
  ALLOW_RESTART: true;

  NEW_VOTER_MERGES: true;         -- false: the voters follow the map, also through an automatic handoff
  RETAINED_VOTER_MERGES: true;
  MERGE_FROM_MAJORITY: true;      -- false: from one server fewer
  SOURCE_REFUSES_OLD_SET: true;   -- before it is read
  SOURCE_HAS_MERGED: true;        -- a source counts only if it could vote in the previous set
  RESTARTED_VOTER_RECOVERS: true; -- before it votes, from enough other voters to intersect each majority
  RECOVER_FROM_OWN_SET: true;     -- false: a merge from the previous set also recovers it
  MERGE_SUPERSEDED_SET: true;     -- a voter finishes its merge although it knows a later set

  LAST_VERSION: SECOND_VOTERS = 0 ? 1 : 2;

type
  Server: 0..4;
  SetVersion: 0..LAST_VERSION;
  ServerMask: 0..31;

var
  servers: array [Server] of record
    version: SetVersion;
    has_merged: array [SetVersion] of boolean;
    has_write, needs_recovery: boolean;
  end;
  is_committed, has_restarted: boolean;

function contains(mask: ServerMask; s: Server): boolean; begin return (mask >> s) % 2 = 1; end;

function get_voters(version: SetVersion): ServerMask;
begin return version = 0 ? OLD_VOTERS : (version = 1 ? FIRST_VOTERS : SECOND_VOTERS); end;

function count_servers(mask: ServerMask): 0..5;
begin return mask % 2 + mask / 2 % 2 + mask / 4 % 2 + mask / 8 % 2 + mask / 16; end;

function get_majority_size(version: SetVersion): 1..3;
begin return count_servers(get_voters(version)) / 2 + 1; end;

function can_vote(mask: ServerMask; version: SetVersion): boolean;
begin
  return forall s: Server do contains(mask, s) -> servers[s].version = version & servers[s].has_merged[version] end;
end;

function has_write(mask: ServerMask): boolean;
begin return exists s: Server do contains(mask, s) & servers[s].has_write end; end;

function is_quorum(mask: ServerMask; version: SetVersion): boolean;
begin return count_servers(mask) = get_majority_size(version) & can_vote(mask, version); end;

startstate begin
  clear servers; is_committed := false; has_restarted := false;
  for s: Server do servers[s].has_merged[0] := contains(OLD_VOTERS, s); end;
end;

ruleset mask: ServerMask; version: SetVersion do
  rule "commit the write" !is_committed & is_quorum(mask, version) ==> begin
    for s: Server do if contains(mask, s) then servers[s].has_write := true; end; end;
    is_committed := true;
  end;
end;

ruleset s: Server do alias server: servers[s] do
  rule "adopt the next set" server.version < LAST_VERSION ==> begin
    server.version := server.version + 1;
    server.has_merged[server.version] := contains(get_voters(server.version), s) & !server.needs_recovery
      & (server.has_merged[server.version - 1] ? !RETAINED_VOTER_MERGES : !NEW_VOTER_MERGES);
  end;

  ruleset version: SetVersion do
    rule "restart on an old or empty disk" ALLOW_RESTART & !has_restarted & version <= server.version ==> begin
      server.version := version; server.has_write := false; server.needs_recovery := RESTARTED_VOTER_RECOVERS;
      for v: SetVersion do if v > version | RESTARTED_VOTER_RECOVERS then server.has_merged[v] := false; end; end;
      has_restarted := true;
    end;
  end;

  ruleset mask: ServerMask do
    ruleset version: 1..LAST_VERSION do
      rule "merge from the previous voters"
        !server.has_merged[version] & (version = server.version | version < server.version & MERGE_SUPERSEDED_SET)
        & contains(get_voters(version), s) & (!server.needs_recovery | !RECOVER_FROM_OWN_SET)
        & count_servers(mask) = get_majority_size(version - 1) - (MERGE_FROM_MAJORITY ? 0 : 1)
        & forall t: Server do contains(mask, t) -> contains(get_voters(version - 1), t)
            & (servers[t].has_merged[version - 1] | !SOURCE_HAS_MERGED & !servers[t].needs_recovery)
            & (servers[t].version >= version | !SOURCE_REFUSES_OLD_SET) end
      ==> begin
        server.has_write := server.has_write | has_write(mask);
        server.has_merged[version] := true; server.needs_recovery := false;
      end;
    end;

    rule "recover from the other voters"
      server.needs_recovery & contains(get_voters(server.version), s) & can_vote(mask, server.version)
      & count_servers(mask) = count_servers(get_voters(server.version)) - get_majority_size(server.version) + 1
    ==> begin
      server.has_write := has_write(mask); server.has_merged[server.version] := true; server.needs_recovery := false;
    end;
  end;
end; end;

invariant "each_majority_knows_the_write"
  is_committed -> forall version: SetVersion do forall mask: ServerMask do
    is_quorum(mask, version) -> has_write(mask) end end;

liveness "change_can_finish" can_vote(get_voters(LAST_VERSION), LAST_VERSION);
