-- A handoff whose new replica commits before it has merged (an early commit), for one version of one partition.
-- A truck declares an attempt new by its epoch, which the voters have granted under the map.
-- A replica set is written as the digits of its servers; map 0 has {0, 1, 2}. Any server may be silent or keep
-- an old map for any time, which covers crashes and partitions.
-- Commits, reads and merges are atomic, because handoff.m checks the incarnations that pair their replies.
-- The majority is reduced to `fenced_map`: it confirms no earlier map.
const
  FIRST_SET: 310;
  SECOND_SET: 0;                 -- 0: no second change
  RESTART_LIMIT: 0;              -- of any servers, without data and with any earlier map
  ALLOW_REMOVAL: false;
  OUTAGE: false;                 -- servers 1 and 2 may stop for ever

  COMMIT_EARLY: true;            -- false: the implemented handoff
  EARLY_COMMIT_NEEDS_FENCE: true;
  ONLY_NEW_ATTEMPTS: true;
  TRUCK_DECLARES_NEW: true;      -- it began the attempt after the fence; false: an attempt that neither replica knows
  QUERY_NEEDS_MERGE: true;       -- false: a replica that may commit also answers
  QUERY_CONFIRMS_MAP: true;      -- with a majority, after the query began; a reservation reads in the same way
  REMOVAL_CONFIRMS_MAP: true;
  CONFIRM_AFTER_READ: true;      -- false: the removal confirms the map first
  RECOVERY_CONFIRMS_MAP: true;   -- a restarted old replica too recovers only under a map confirmed since the restart
  RECOVERY_MERGES_GAINER: true;  -- false: it merges only from the servers of map 0
  MERGE_EVERY_SET: true;         -- false: the second change forgets the set that had not merged

  LAST_MAP: SECOND_SET = 0 ? 1 : 2;
  ATTEMPT_LIMIT: LAST_MAP + (ALLOW_REMOVAL ? 2 : 1);

type
  Server: 0..(FIRST_SET >= 400 | SECOND_SET >= 400 ? 4 : 3);
  MapVersion: 0..LAST_MAP;
  Attempt: 0..ATTEMPT_LIMIT;  -- 0: none

var
  servers: array [Server] of record
    map: MapVersion;
    attempt, tombstone: Attempt;
    is_complete, is_current, needs_recovery: boolean;
    holds_commit, holds_removal: boolean;  -- history: it acknowledged that, and has not restarted since
  end;
  fenced_map: MapVersion;
  truck: record attempt: Attempt; known_fence: MapVersion; is_saved: boolean; end;
  removal: record phase: enum {IDLE, CONFIRMED, READ, DONE}; map: MapVersion; attempt: Attempt; end;
  restart_count: 0..RESTART_LIMIT;
  is_outage: boolean;

function is_member(s: Server; map: MapVersion): boolean;
var digits: 0..432;
begin
  digits := map = 0 ? 210 : (map = 1 ? FIRST_SET : SECOND_SET);
  return s = digits / 100 | s = digits / 10 % 10 | s = digits % 10;
end;

function is_earlier(map: MapVersion; latest: MapVersion): boolean;
begin return map < latest & (MERGE_EVERY_SET | map = 0); end;

function is_gaining(s: Server): boolean;
begin return exists m: MapVersion do is_earlier(m, servers[s].map) & !is_member(s, m) end; end;

function can_answer(s: Server; map: MapVersion): boolean;
begin return servers[s].map = map & !(is_outage & (s = 1 | s = 2)); end;

function is_pair(s: Server; t: Server): boolean;
begin
  return s < t & can_answer(s, servers[t].map) & can_answer(t, servers[s].map)
    & is_member(s, servers[s].map) & is_member(t, servers[t].map);
end;

function is_current_pair(s: Server; t: Server): boolean;
begin return is_pair(s, t) & servers[s].is_current & servers[t].is_current; end;

function may_commit(s: Server; is_new_attempt: boolean): boolean;
begin
  if !is_member(s, servers[s].map) then return false; end;
  if servers[s].is_current then return true; end;
  if servers[s].needs_recovery & fenced_map > servers[s].map then return false; end;
  return !is_gaining(s) | COMMIT_EARLY & (fenced_map >= servers[s].map | !EARLY_COMMIT_NEEDS_FENCE)
    & (is_new_attempt | !ONLY_NEW_ATTEMPTS);
end;

function is_new(s: Server; t: Server): boolean;
begin
  return TRUCK_DECLARES_NEW ? truck.known_fence >= servers[s].map
                            : servers[s].attempt < truck.attempt & servers[t].attempt < truck.attempt;
end;

function may_answer_query(s: Server): boolean;
begin return servers[s].is_current | !QUERY_NEEDS_MERGE & is_gaining(s) & may_commit(s, true); end;

function is_recovery_source(s: Server; source: Server): boolean;
begin
  return exists m: MapVersion do m <= servers[s].map & is_member(s, m) & is_member(source, m) end
    & (RECOVERY_MERGES_GAINER | is_member(source, 0));
end;

procedure merge(s: Server; source: Server);
begin
  if servers[source].attempt > servers[s].attempt then servers[s].attempt := servers[source].attempt; end;
  if servers[source].tombstone > servers[s].tombstone then servers[s].tombstone := servers[source].tombstone; end;
  servers[s].is_complete := servers[s].is_complete | servers[source].is_complete;
end;

startstate begin
  clear servers; clear truck; clear removal; truck.attempt := 1; fenced_map := 0; restart_count := 0; is_outage := false;
  for s: Server do servers[s].is_current := is_member(s, 0); end;
end;

rule "a majority adopts the next map" fenced_map < LAST_MAP ==> begin fenced_map := fenced_map + 1; end;
rule "servers 1 and 2 stop" OUTAGE ==> begin is_outage := true; end;

rule "truck: begin an attempt, because of a fence or a tombstone"
  !truck.is_saved & (truck.known_fence < fenced_map | exists s: Server do servers[s].tombstone >= truck.attempt end)
==> begin truck.attempt := truck.attempt + 1; truck.known_fence := fenced_map; end;

rule "removal: confirm the map" ALLOW_REMOVAL & !CONFIRM_AFTER_READ & removal.phase = IDLE ==> begin
  removal.phase := CONFIRMED; removal.map := fenced_map;
end;

ruleset s: Server do alias server: servers[s] do
  ruleset map: MapVersion do
    rule "adopt a later map" map > server.map & can_answer(s, server.map) ==> begin
      server.map := map; server.is_current := server.is_current & is_member(s, map) & !is_gaining(s);
    end;

    rule "restart on an old or empty disk" restart_count < RESTART_LIMIT & map <= server.map ==> begin
      clear server; server.map := map; server.needs_recovery := true; restart_count := restart_count + 1;
    end;
  end;

  rule "store the attempt"
    ALLOW_REMOVAL & !truck.is_saved & can_answer(s, server.map) & may_commit(s, is_new(s, s))
  ==> begin server.attempt := truck.attempt; end;

  rule "recover from every set that contained this server"
    server.needs_recovery & (fenced_map <= server.map | !RECOVERY_CONFIRMS_MAP & is_member(s, 0))
    & forall t: Server do t = s | is_recovery_source(s, t) -> can_answer(t, server.map) end
  ==> begin
    for t: Server do if is_recovery_source(s, t) then merge(s, t); end; end;
    server.needs_recovery := false; server.is_current := is_member(s, server.map) & !is_gaining(s);
  end;

  -- The sources are all servers with this map, except `omitted` if it is another server.
  ruleset omitted: Server do
    rule "merge two recovered replicas of each earlier set"
      !server.is_current & !server.needs_recovery & is_member(s, server.map) & can_answer(s, server.map)
      & fenced_map >= server.map
      & forall m: MapVersion do is_earlier(m, server.map) -> exists t: Server do exists u: Server do
          t < u & forall v: Server do v = t | v = u ->
            is_member(v, m) & (v != omitted | v = s) & can_answer(v, server.map) & !servers[v].needs_recovery
        end end end end
    ==> begin
      for t: Server do if t != omitted & can_answer(t, server.map) then merge(s, t); end; end;
      server.is_current := true;
    end;
  end;

  ruleset t: Server do alias other: servers[t] do
    rule "commit the completion"
      !truck.is_saved & is_pair(s, t) & may_commit(s, is_new(s, t)) & may_commit(t, is_new(s, t))
      & server.tombstone < truck.attempt & other.tombstone < truck.attempt
    ==> begin
      -- After a restart, an ordinary commit can miss a tombstone too.
      assert removal.phase != DONE | removal.attempt < truck.attempt | restart_count > 0 "commit_is_not_covered";
      server.attempt := truck.attempt; server.is_complete := true; server.holds_commit := true;
      other.attempt := truck.attempt; other.is_complete := true; other.holds_commit := true;
      truck.is_saved := true;
    end;

    rule "removal: read the highest attempt"
      ALLOW_REMOVAL & is_current_pair(s, t) & server.attempt + other.attempt > 0
      & (CONFIRM_AFTER_READ ? removal.phase = IDLE & (fenced_map <= server.map | !REMOVAL_CONFIRMS_MAP)
                            : removal.phase = CONFIRMED & removal.map = server.map)
    ==> begin
      removal.phase := READ; removal.map := server.map;
      removal.attempt := server.attempt > other.attempt ? server.attempt : other.attempt;
    end;

    rule "removal: commit the tombstone" removal.phase = READ & is_current_pair(s, t) & server.map >= removal.map ==> begin
      server.tombstone := removal.attempt; server.holds_removal := true;
      other.tombstone := removal.attempt; other.holds_removal := true;
      removal.phase := DONE; removal.map := 0;
    end;
  end; end;
end; end;

-- A query shows the completion and the tombstone, each while one of its two copies survives.
invariant "query_knows_each_commit"
  forall s: Server do forall t: Server do
    is_pair(s, t) & may_answer_query(s) & may_answer_query(t) & (fenced_map <= servers[s].map | !QUERY_CONFIRMS_MAP)
    -> forall u: Server do (servers[u].holds_commit -> servers[s].is_complete | servers[t].is_complete)
         & (servers[u].holds_removal -> servers[s].tombstone + servers[t].tombstone > 0) end end end;

liveness "truck_saves_in_outage" !is_outage | truck.is_saved;
