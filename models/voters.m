-- The voters, for one write (the grant of an epoch). A set of voters is a bit mask of servers, and follows
-- from the map. Any server may be silent or keep an old set for any time, and answers only under its own set.
-- A write, a read and a merge each reach their servers atomically; epoch.m checks the incarnations that
-- pair such replies. One server may restart without the write, and with any earlier set.
-- An odd version of the map is a handoff, which has the voters of the version before it and names the next ones.
const
  OLD_VOTERS: 31;
  FIRST_VOTERS: 62;
  SECOND_VOTERS: 0;               -- 0: no second change
  ALLOW_RESTART: true;
  HAS_HANDOFF: true;              -- false: the voters change at once, as when one is declared lost

  WRITE_REACHES_NEXT_VOTERS: true;  -- during a handoff, it needs a majority of them too
  HANDOFF_AWAITS_NEXT_VOTERS: true; -- until a majority of them has reported a merge from the present ones
  HANDOFF_SOURCE_IS_RECOVERED: true;  -- or there is one more
  NEW_VOTER_MERGES: true;
  RETAINED_VOTER_MERGES: true;
  RESTARTED_VOTER_MERGES: true;
  MERGE_FROM_WITNESSES: true;     -- from as many others as intersect each majority; false: one fewer
  SOURCE_REFUSES_OLD_SET: true;   -- before it is read
  SOURCE_IS_NOT_NEW: true;        -- a new voter is no source until it has merged, unless all voters are merged
  EXTRA_SOURCE_IN_CHANGE: true;   -- one more source if the participants show both a restart and a change

  LAST_VERSION: SECOND_VOTERS = 0 ? 2 : 4;
  VERSION_STEP: HAS_HANDOFF ? 1 : 2;

type
  Server: 0..5;
  SetVersion: 0..LAST_VERSION;
  ServerMask: 0..63;

var
  servers: array [Server] of record
    version: SetVersion;
    has_write, is_recovered: boolean;
    is_new, is_changing, is_restarted: boolean;  -- each until it has recovered
    has_reported: boolean;                       -- in etcd, for the latest version
  end;
  latest_version: SetVersion;
  is_committed, has_restarted: boolean;

function contains(mask: ServerMask; s: Server): boolean; begin return (mask >> s) % 2 = 1; end;

function get_voters(version: SetVersion): ServerMask;
begin return version < 2 ? OLD_VOTERS : (version < 4 ? FIRST_VOTERS : SECOND_VOTERS); end;

function count_servers(mask: ServerMask): 0..6;
begin return mask % 2 + mask / 2 % 2 + mask / 4 % 2 + mask / 8 % 2 + mask / 16 % 2 + mask / 32; end;

function get_majority_size(version: SetVersion): 1..4;
begin return count_servers(get_voters(version)) / 2 + 1; end;

function get_witness_count(version: SetVersion): 1..4;
begin return count_servers(get_voters(version)) - get_majority_size(version) + 1; end;

function has_write(mask: ServerMask): boolean;
begin return exists s: Server do contains(mask, s) & servers[s].has_write end; end;

-- A server that is only a next voter stores the write without having recovered.
function has_write_quorum(mask: ServerMask; version: SetVersion): boolean;
var voter_count, next_count: 0..6; is_joint, is_next: boolean;
begin
  voter_count := 0; next_count := 0; is_joint := version % 2 = 1 & WRITE_REACHES_NEXT_VOTERS;
  for s: Server do
    if contains(mask, s) then
      if servers[s].version != version then return false; end;
      is_next := is_joint & contains(get_voters(version + 1), s);
      if !servers[s].is_recovered & (contains(get_voters(version), s) | !is_next) then return false; end;
      if servers[s].is_recovered then voter_count := voter_count + 1; end;
      if is_next then next_count := next_count + 1; end;
    end;
  end;
  return voter_count >= get_majority_size(version) & (is_joint -> next_count >= get_majority_size(version + 1));
end;

function count_voters_without_write(version: SetVersion): 0..6;
var voter_count: 0..6;
begin
  voter_count := 0;
  for s: Server do
    if servers[s].version = version & servers[s].is_recovered & !servers[s].has_write then voter_count := voter_count + 1; end;
  end;
  return voter_count;
end;

function count_reports(): 0..6;
var report_count: 0..6;
begin
  report_count := 0;
  for s: Server do if servers[s].has_reported then report_count := report_count + 1; end; end;
  return report_count;
end;

function count_required_sources(s: Server; mask: ServerMask): 0..5;
begin
  return count_servers(get_voters(servers[s].version)) - get_majority_size(servers[s].version)
    + (MERGE_FROM_WITNESSES ? 1 : 0)
    + (EXTRA_SOURCE_IN_CHANGE & exists t: Server do (t = s | contains(mask, t)) & servers[t].is_restarted end
       & exists t: Server do (t = s | contains(mask, t)) & servers[t].is_changing end ? 1 : 0);
end;

startstate begin
  clear servers; latest_version := 0; is_committed := false; has_restarted := false;
  for s: Server do servers[s].is_recovered := contains(OLD_VOTERS, s); end;
end;

ruleset mask: ServerMask; version: SetVersion do
  rule "commit the write" !is_committed & version <= latest_version & has_write_quorum(mask, version) ==> begin
    for s: Server do if contains(mask, s) then servers[s].has_write := true; end; end;
    is_committed := true;
  end;
end;

rule "publish the next map"
  latest_version < LAST_VERSION
  & (latest_version % 2 = 1 & HANDOFF_AWAITS_NEXT_VOTERS -> count_reports() >= get_majority_size(latest_version + 1))
==> begin
  latest_version := latest_version + VERSION_STEP;
  for s: Server do servers[s].has_reported := false; end;
end;

ruleset s: Server do alias server: servers[s] do
  rule "adopt the next map" server.version < latest_version ==> begin
    if server.version % 2 = 1 | !HAS_HANDOFF then
      server.is_new := server.is_new | !contains(get_voters(server.version), s); server.is_changing := true;
      server.is_recovered := contains(get_voters(server.version + VERSION_STEP), s)
        & (server.is_new ? !NEW_VOTER_MERGES : server.is_recovered & !RETAINED_VOTER_MERGES);
    end;
    server.version := server.version + VERSION_STEP;
  end;

  ruleset mask: ServerMask do
    rule "merge for the next voters, and report it"
      server.version = latest_version & server.version % 2 = 1 & !server.has_reported & contains(get_voters(server.version + 1), s)
      & forall t: Server do contains(mask, t) -> contains(get_voters(server.version), t) & servers[t].version = server.version end
      & (count_servers(mask) = get_witness_count(server.version) + 1 | count_servers(mask) = get_witness_count(server.version)
         & forall t: Server do contains(mask, t) -> servers[t].is_recovered | !HANDOFF_SOURCE_IS_RECOVERED end)
    ==> begin server.has_write := server.has_write | has_write(mask); server.has_reported := true; end;
  end;

  ruleset version: SetVersion do
    rule "restart on an old or empty disk" ALLOW_RESTART & !has_restarted & version <= server.version
      & version % VERSION_STEP = 0
    ==> begin
      server.has_write := false; server.is_new := false; server.is_changing := false; server.version := version;
      server.is_restarted := true; has_restarted := true;
      server.is_recovered := contains(get_voters(version), s) & !RESTARTED_VOTER_MERGES;
    end;
  end;

  ruleset mask: ServerMask do alias voters: get_voters(server.version) do
    rule "merge from other voters"
      !server.is_recovered & contains(voters, s) & !contains(mask, s)
      & forall t: Server do contains(mask, t) ->
          contains(voters, t) & (servers[t].version = server.version | !SOURCE_REFUSES_OLD_SET) end
      & (count_servers(mask) = count_servers(voters) - 1
         | count_servers(mask) = count_required_sources(s, mask)
           & forall t: Server do contains(mask, t) -> !servers[t].is_new | !SOURCE_IS_NOT_NEW end)
    ==> begin
      server.has_write := server.has_write | has_write(mask); server.is_recovered := true;
      server.is_new := false; server.is_changing := false; server.is_restarted := false;
    end;
  end; end;
end; end;

invariant "each_majority_knows_the_write"
  is_committed -> forall version: SetVersion do count_voters_without_write(version) < get_majority_size(version) end;

liveness "change_can_finish"
  forall s: Server do contains(get_voters(LAST_VERSION), s) -> servers[s].version = LAST_VERSION & servers[s].is_recovered end;
