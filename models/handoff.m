-- A handoff that another interrupts or cancels, for one partition and one write. The replica sets are
-- {0, 1, 2}, then {0, 1, 3}, then that with SECOND_LEAVING replaced by SECOND_JOINING.
-- The write stays deliverable for ever under the map that it names, and its acknowledgements are used
-- after any delay. RESTARTED may restart on an old or empty disk, and with an older map, which a restored
-- etcd confirms. A map's members are its replicas, and OTHER_MEMBER_COUNT servers of other partitions.
const
  SECOND_LEAVING: 3;
  SECOND_JOINING: 2;
  RESTARTED: 0;
  OTHER_MEMBER_COUNT: 0;
  WRITE_MAP: 3;               -- 0 to 2 search only the writes under that map, so that three processes share the work
  STALE_MAY_COMMIT: true;     -- false omits these commits and the fence against them, for a smaller search
  MERGE_EVERY_SET: true;      -- false: only the set before the latest change
  PAIR_SOURCES: true;         -- two sources count only if each names the other's incarnation
  SOURCES_RECOVERED: true;    -- and each is recovered, unless the third is merged too
  RECHECK_INCARNATIONS: true; -- a merge makes a server confirm an incarnation that its source contradicts
  GAINER_RECOVERS: true;      -- false: a restarted new replica trusts a restored etcd that it never acknowledged
  CONFIRM_BY_MAJORITY: true;  -- a stale replica commits only once most members have shown its map; false: etcd suffices
  FENCE_EARLIER_MAPS: true;   -- a new replica is current only once no earlier map can have a majority, even with an old disk
  MERGE_AFTER_FENCE: true;    -- and only by merges that began after that

type
  Server: 0..(SECOND_JOINING = 4 ? 4 : 3);
  MapVersion: 0..2;
  Reply: enum {NO_REPLY, OLD_INCARNATION, NEW_INCARNATION};  -- the incarnation of RESTARTED that it names

var
  servers: array [Server] of record
    map: MapVersion;
    has_write, is_current, was_current, knows_restart: boolean;
    may_commit: boolean;  -- under write_map, although it is not current
    merges: array [Server] of record reply: Reply; is_recovered, is_current_gainer: boolean; end;
  end;
  other_maps: array [1..2] of MapVersion;
  fenced_map: MapVersion;  -- no earlier one can have a majority again
  write_map: MapVersion;
  is_write_map_confirmed: boolean;  -- to RESTARTED, after its restart
  acks: array [Server] of Reply;

function is_member(s: Server; map: MapVersion): boolean;
begin
  if map = 0 then return s <= 2; end;
  if map = 2 & (s = SECOND_LEAVING | s = SECOND_JOINING) then return s = SECOND_JOINING; end;
  return s <= 1 | s = 3;
end;

function is_earlier(map: MapVersion; latest: MapVersion): boolean;
begin return map < latest & (MERGE_EVERY_SET | map = latest - 1); end;

function is_gaining(s: Server): boolean;
begin
  return is_member(s, servers[s].map) & exists m: MapVersion do is_earlier(m, servers[s].map) & !is_member(s, m) end;
end;

function get_reply(s: Server): Reply;
begin return servers[s].knows_restart ? NEW_INCARNATION : OLD_INCARNATION; end;

function has_merged(s: Server; source: Server): boolean;
begin return s = source | servers[s].merges[source].reply != NO_REPLY; end;

function has_merged_all(s: Server; map: MapVersion): boolean;
begin return forall t: Server do is_member(t, map) -> has_merged(s, t) end; end;

function has_merged_current_gainer(s: Server): boolean;
begin return exists t: Server do servers[s].merges[t].is_current_gainer end; end;

function is_recovered(s: Server): boolean;
begin
  if servers[s].was_current | !is_member(s, 0) & !(s = RESTARTED & servers[s].knows_restart & GAINER_RECOVERS)
  then return true; end;
  return is_member(s, servers[s].map) & has_merged_all(s, servers[s].map) & (has_merged_current_gainer(s)
    | forall m: MapVersion do is_earlier(m, servers[s].map) & is_member(s, m) -> has_merged_all(s, m) end);
end;

function is_source(s: Server; source: Server; map: MapVersion): boolean;
begin
  return is_member(source, map) & has_merged(s, source)
    & (s = source | servers[s].merges[source].is_recovered | has_merged_all(s, map) | !SOURCES_RECOVERED);
end;

function has_merged_commits(s: Server; map: MapVersion): boolean;
begin
  return exists t: Server do exists u: Server do t < u & is_source(s, t, map) & is_source(s, u, map)
    & (t = s | u = s | t != RESTARTED & u != RESTARTED | !PAIR_SOURCES
       | servers[s].merges[t].reply = servers[s].merges[u].reply) end end;
end;

-- RESTARTED always counts, since it may forget a later map.
function has_majority(members_map: MapVersion; latest_map: MapVersion): boolean;
var count: 0..5;
begin
  count := 0;
  for t: Server do
    if is_member(t, members_map) & (servers[t].map <= latest_map | t = RESTARTED) then count := count + 1; end;
  end;
  for o: 1..2 do if o <= OTHER_MEMBER_COUNT & other_maps[o] <= latest_map then count := count + 1; end; end;
  return 2 * count > 3 + OTHER_MEMBER_COUNT;
end;

function is_committed(): boolean;
begin
  return exists s: Server do exists t: Server do s < t & acks[s] != NO_REPLY & acks[t] != NO_REPLY
    & (s != RESTARTED & t != RESTARTED | acks[s] = acks[t]) end end;
end;

ruleset map: MapVersion do
  startstate begin
    clear servers; clear acks; clear other_maps; is_write_map_confirmed := false;
    fenced_map := STALE_MAY_COMMIT & FENCE_EARLIER_MAPS ? 0 : 2; write_map := WRITE_MAP = 3 ? map : WRITE_MAP;
    for s: Server do servers[s].is_current := is_member(s, 0); servers[s].was_current := is_member(s, 0); end;
  end;

  rule "restart with this map and without the write"
    !servers[RESTARTED].knows_restart & map <= servers[RESTARTED].map
  ==> begin
    clear servers[RESTARTED]; servers[RESTARTED].map := map; servers[RESTARTED].knows_restart := true;
    is_write_map_confirmed := STALE_MAY_COMMIT & exists m: MapVersion do
      m >= map & m <= write_map & (has_majority(0, m) & has_majority(m, m) | !CONFIRM_BY_MAJORITY) end;
  end;

  rule "the new replicas observe the fence" map > fenced_map & !has_majority(0, map - 1) ==> begin
    for s: Server do
      if MERGE_AFTER_FENCE & is_gaining(s) & servers[s].map > fenced_map & servers[s].map <= map
      then clear servers[s].merges; end;
    end;
    fenced_map := map;
  end;

  ruleset o: 1..2 do
    rule "another member adopts a later map" o <= OTHER_MEMBER_COUNT & map > other_maps[o] & (o = 1 | map <= other_maps[1])
    ==> begin other_maps[o] := map; end;
  end;
end;

ruleset s: Server do alias server: servers[s] do
  ruleset map: MapVersion do
    rule "adopt a later map" map > server.map ==> begin
      server.map := map; clear server.merges; server.may_commit := false;
      server.is_current := server.is_current & is_member(s, map) & !is_gaining(s);
    end;
  end;

  rule "acknowledge the write"
    server.map = write_map & is_member(s, write_map) & (server.is_current | server.may_commit
      | !is_gaining(s) & (has_merged_all(s, write_map) | s = RESTARTED & is_write_map_confirmed))
  ==> begin server.has_write := true; if !is_committed() then acks[s] := get_reply(s); end; end;

  ruleset source: Server do
    rule "merge"
      !server.is_current & is_member(s, server.map) & source != s & servers[source].map = server.map
      & exists m: MapVersion do m <= server.map & is_member(source, m) end
    ==> begin
      if s = RESTARTED then servers[source].knows_restart := server.knows_restart;
      elsif servers[source].knows_restart & (source = RESTARTED | RECHECK_INCARNATIONS) then server.knows_restart := true;
      end;
      server.has_write := server.has_write | servers[source].has_write;
      server.merges[source].reply := get_reply(source);
      server.merges[source].is_recovered := is_recovered(source);
      server.merges[source].is_current_gainer := servers[source].is_current & is_gaining(source);
      if is_recovered(s) & (!is_gaining(s) ? has_merged_all(s, server.map) : has_merged_current_gainer(s)
           | forall m: MapVersion do is_earlier(m, server.map) -> has_merged_commits(s, m) end)
      then
        server.may_commit := server.map = write_map;
        if !is_gaining(s) | has_merged_current_gainer(s) | server.map <= fenced_map then
          server.is_current := true; server.was_current := true;
          clear server.merges; server.may_commit := false;
        end;
      end;
    end;
  end;
end; end;

invariant "current_replicas_know_the_commit"
  is_committed() -> forall s: Server do forall t: Server do
    s < t & servers[s].is_current & servers[t].is_current & servers[s].map = servers[t].map
    -> servers[s].has_write | servers[t].has_write end end;
