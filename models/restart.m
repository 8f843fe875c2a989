-- When a restarted server may continue as its predecessor, without a merge from both other replicas.
-- Its processes run one after another, on any of two hosts. A process acknowledges one write at most. The other
-- members may be silent for any time, and restart.
const
  OTHER_MEMBER_COUNT: 4;
  PROCESS_LIMIT: 4;

  NEEDS_DISK_EVIDENCE: true;      -- /dev/shm shows that the disk has the last change made on this host
  NEEDS_WITNESSES: true;          -- as many members as intersect each majority name the predecessor; false: one fewer
  WITNESS_NAMES_LATEST: true;     -- false: it names any process that it has seen
  ACKNOWLEDGE_AFTER_MAJORITY: true;
  PREDECESSOR_WAS_RECOVERED: true;

  MAJORITY_SIZE: (OTHER_MEMBER_COUNT + 1) / 2 + 1;
  WITNESS_COUNT: OTHER_MEMBER_COUNT + 1 - MAJORITY_SIZE + (NEEDS_WITNESSES ? 1 : 0);

type
  Member: scalarset(OTHER_MEMBER_COUNT);
  Host: 0..1;
  Process: 0..PROCESS_LIMIT;  -- 0: none

var
  hosts: array [Host] of record resumable: Process; has_write, has_evidence: boolean; end;
  server: record process, predecessor: Process; host: Host; is_recovered: boolean; end;
  members: array [Member] of record accepted, previous: Process; end;
  is_acknowledged: boolean;

function count_members(needs_predecessor: boolean): 0..OTHER_MEMBER_COUNT;
var count: 0..OTHER_MEMBER_COUNT;
begin
  count := 0;
  for m: Member do
    if members[m].accepted = server.process & (!needs_predecessor | members[m].previous = server.predecessor
         | !WITNESS_NAMES_LATEST & members[m].previous != 0)
    then count := count + 1; end;
  end;
  return count;
end;

procedure finish_recovery();
begin
  server.is_recovered := true; server.predecessor := 0;
  hosts[server.host].resumable := server.process; hosts[server.host].has_evidence := true;
end;

startstate begin
  clear hosts; clear server; clear members; is_acknowledged := false; server.process := 1; finish_recovery();
end;

ruleset m: Member do alias member: members[m] do
  rule "member: accept the running process" member.accepted != server.process ==> begin
    member.previous := member.accepted; member.accepted := server.process;
  end;
  rule "member: restart" true ==> begin clear member; end;
end; end;

ruleset host: Host; is_backup: boolean do
  rule "start on a host, with its disk or a backup from before the write" server.process < PROCESS_LIMIT ==> begin
    if is_backup then hosts[host].has_write := false; hosts[host].has_evidence := false; end;
    server.process := server.process + 1; server.host := host; server.is_recovered := false;
    server.predecessor := hosts[host].has_evidence | !NEEDS_DISK_EVIDENCE ? hosts[host].resumable : 0;
    hosts[host].resumable := PREDECESSOR_WAS_RECOVERED ? 0 : server.process;
  end;
end;

rule "resume" server.predecessor != 0 & count_members(true) >= WITNESS_COUNT ==> begin finish_recovery(); end;

rule "merge from the other replicas" !server.is_recovered & count_members(false) + 1 >= MAJORITY_SIZE ==> begin
  hosts[server.host].has_write := is_acknowledged; finish_recovery();
end;

rule "acknowledge the write, as a current or a stale replica"
  !is_acknowledged & (server.is_recovered | count_members(false) + 1 >= MAJORITY_SIZE | !ACKNOWLEDGE_AFTER_MAJORITY)
==> begin hosts[server.host].has_write := true; is_acknowledged := true; end;

invariant "recovered_server_knows_its_write" server.is_recovered & is_acknowledged -> hosts[server.host].has_write;
