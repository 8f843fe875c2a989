-- Handoffs of an upload whose tail few servers store. Two of them have committed it; one alone has not.
-- One disk may be restored, and any may be unable to read. A silent server takes no step.
-- It assumes that a current receiver knows each committed state, which handoff.m checks.
const
  CHANGE_COUNT: 3;
  AWAIT_SILENT: true;     -- false: a receiver concludes that a silent departing server lacks the tail
  RECORD_HOLDERS: true;   -- before it skips an unreadable copy, it commits each departing holder's name
  RECORD_ALWAYS: true;    -- false: not if a replica stores the tail too
  RECORD_ON_RETURN: true; -- so does a receiver that is a former holder, unless two replicas store the tail
  CHECK_MAP: true;        -- a decision to skip counts only under the map that it was made for
  ASK_HOLDERS_FIRST: true;  -- a query uses a former holder's answer only with later answers of the replicas

type
  Server: 0..3;

var
  servers: array [Server] of record
    is_replica, is_departing, is_former_holder, is_current: boolean;
    has_tail, is_unreadable, knows_size: boolean;
    is_unacknowledged: boolean;  -- it learned the size as a current replica, and has not restarted since
    is_receiver, may_skip, is_finished: boolean;
  end;
  is_committed, has_restored, has_read_absence: boolean;
  change_count: 0..CHANGE_COUNT;

function is_source(s: Server): boolean; begin return servers[s].is_replica | servers[s].is_departing; end;
function is_in_handoff(): boolean; begin return exists s: Server do servers[s].is_receiver end; end;

function denies_commit(s: Server): boolean;
begin return servers[s].is_current & !servers[s].has_tail & (servers[s].knows_size -> servers[s].is_unacknowledged); end;

function is_absent_from_sources(): boolean;
begin
  return forall s: Server do is_source(s) -> !servers[s].has_tail & (servers[s].is_replica -> servers[s].is_current) end;
end;

function is_replicated(): boolean;
begin
  return exists t: Server do exists u: Server do
    t < u & servers[t].is_replica & servers[t].has_tail & servers[u].is_replica & servers[u].has_tail end end;
end;

function are_holders_recorded(): boolean;
begin return forall t: Server do servers[t].is_departing & servers[t].has_tail -> servers[t].is_former_holder end; end;

function can_query_omit_tail(): boolean;
begin
  return exists s: Server do exists t: Server do s < t & denies_commit(s) & denies_commit(t) end end
    | (has_read_absence | is_absent_from_sources())
      & forall s: Server do servers[s].is_former_holder -> !servers[s].has_tail end;
end;

ruleset holder_count: 1..2 do
  startstate begin
    clear servers; is_committed := holder_count = 2; has_restored := false; has_read_absence := false; change_count := 0;
    for s: 0..2 do
      servers[s].is_replica := true; servers[s].is_current := true;
      servers[s].has_tail := s < holder_count; servers[s].knows_size := s < holder_count;
    end;
  end;
end;

ruleset s: Server do alias server: servers[s] do
  rule "restart" server.is_unacknowledged ==> begin server.is_unacknowledged := false; end;
  rule "begin or end read errors" server.has_tail ==> begin server.is_unreadable := !server.is_unreadable; end;

  rule "restore a backup and catch up" !has_restored & server.is_current ==> begin
    has_restored := true; server.has_tail := false; server.is_unreadable := false; server.is_unacknowledged := false;
    server.may_skip := false;
    server.knows_size := exists t: Server do t != s & is_source(t) & servers[t].knows_size end;
  end;

  ruleset t: Server do
    rule "merge" server.is_current & !server.knows_size & is_source(t) & servers[t].knows_size ==> begin
      server.knows_size := true; server.is_unacknowledged := true;
    end;

    rule "catch up" server.is_replica & !server.is_current & is_source(t) ==> begin
      server.is_current := true; server.knows_size := server.knows_size | is_committed | servers[t].knows_size;
    end;

    rule "repair" server.is_replica & server.knows_size & servers[t].has_tail & !servers[t].is_unreadable
    ==> begin server.has_tail := true; server.is_unreadable := false; server.is_unacknowledged := false; end;

    rule "replace s with t" change_count < CHANGE_COUNT & server.is_replica & !servers[t].is_replica ==> begin
      change_count := change_count + 1; has_read_absence := false;
      server.is_replica := false; server.is_departing := true; server.is_current := false;
      server.is_receiver := false; server.is_unacknowledged := false;
      servers[t].is_replica := true; servers[t].is_departing := false; servers[t].is_receiver := true;
      for u: Server do servers[u].is_finished := false; servers[u].may_skip := servers[u].may_skip & !CHECK_MAP; end;
    end;
  end;

  rule "conclude that no source has the tail"
    server.is_receiver & server.is_current
    & forall t: Server do servers[t].is_replica | servers[t].is_departing & AWAIT_SILENT -> !servers[t].has_tail end
  ==> begin server.is_finished := true; end;

  rule "find that the tail is uncommitted" server.is_receiver & can_query_omit_tail() ==> begin server.may_skip := true; end;

  rule "commit a former holder" RECORD_HOLDERS & server.is_departing & server.has_tail
    & (server.is_unreadable | exists t: Server do servers[t].is_receiver & servers[t].is_former_holder end)
  ==> begin server.is_former_holder := true; end;

  rule "skip an unreadable copy"
    server.is_receiver & exists t: Server do servers[t].is_unreadable end
    & (!RECORD_HOLDERS | !RECORD_ALWAYS & exists t: Server do servers[t].is_replica & servers[t].has_tail end
       | are_holders_recorded())
  ==> begin server.may_skip := true; end;

  rule "report the end of the handoff"
    server.is_receiver & server.is_current & (server.has_tail | !server.knows_size | server.may_skip)
    & (RECORD_ON_RETURN & server.is_former_holder & server.has_tail -> is_replicated() | are_holders_recorded())
  ==> begin server.is_finished := true; end;

  rule "release the copy"
    !server.is_replica & !is_in_handoff() & is_replicated()
  ==> begin server.has_tail := false; server.is_unreadable := false; end;
end; end;

rule "query: read the sources first" !ASK_HOLDERS_FIRST & is_absent_from_sources() ==> begin has_read_absence := true; end;

rule "finish the handoff" is_in_handoff() & forall s: Server do servers[s].is_receiver -> servers[s].is_finished end ==> begin
  for s: Server do
    servers[s].is_departing := false; servers[s].is_receiver := false;
    servers[s].is_finished := false; servers[s].may_skip := false;
  end;
end;

invariant "committed_tail_is_required" is_committed -> !can_query_omit_tail();
