-- One upload id, which each run of an agent restores from the same state, and opens for any content. Any server may be silent.
-- Servers 0 to 2 are the replicas of the first map, and 0, 1 and 3 those of the next, where server 3 commits before it has merged.
-- An agent whose Open is not admitted takes a new id, so this one is not used again in that run.
const
  RUN_COUNT: 3;

  STORED_ID_NEEDS_PROOF: true;    -- false: any two replicas that may commit admit it
  STALE_PAIR_IS_NO_PROOF: true;   -- false: only an early replica does not count
  EARLY_REPLY_IS_NO_PROOF: true;  -- false: it counts as one of all three replies
  PROOF_CONFIRMS_MAP: true;
  SEAL_IS_NO_PROOF: true;         -- false: a reply with the agent's own Seal suffices
  AGENT_MATCHES_EVERY_SEAL: true; -- false: only the highest one of the replies
  AGENT_COMPARES_FIRST: true;     -- false: an agent of 0.2.1 gets a hash state with a Seal, and accepts before it knows its own

type
  Server: 0..3;
  Content: 1..2;
  Seal: 0..2;  -- 0: none

var
  servers: array [Server] of record
    seal: Seal;
    has_next_map, is_current: boolean;
  end;
  is_fenced, has_restored_disk, is_opened: boolean;
  run: 1..RUN_COUNT;
  content: Content;
  is_completed: array [Content] of boolean;

function is_member(s: Server; is_next_map: boolean): boolean; begin return s != (is_next_map ? 2 : 3); end;

function is_early(s: Server): boolean; begin return s = 3 & !servers[s].is_current; end;

function may_commit(s: Server): boolean;
begin return is_member(s, servers[s].has_next_map) & (s != 3 | is_fenced); end;

function is_pair(s: Server; t: Server): boolean;
begin return s != t & may_commit(s) & may_commit(t) & servers[s].has_next_map = servers[t].has_next_map; end;

function matches_content(s: Server): boolean; begin return servers[s].seal = 0 | servers[s].seal = content | !AGENT_COMPARES_FIRST; end;

function is_confirmed(s: Server): boolean;
begin return servers[s].has_next_map | !is_fenced | !PROOF_CONFIRMS_MAP; end;

function is_witness(s: Server): boolean;
begin return servers[s].is_current | !STALE_PAIR_IS_NO_PROOF & !is_early(s); end;

-- The Seal of a reported completion is the later one, and wins the merge.
procedure merge(s: Server; source: Server);
begin
  if servers[source].seal > 0 & (servers[s].seal = 0 | is_completed[servers[source].seal]) then
    servers[s].seal := servers[source].seal;
  end;
end;

ruleset first_content: Content do startstate begin
  clear servers; clear is_completed; is_fenced := false; has_restored_disk := false;
  for s: Server do servers[s].is_current := s != 3; end;
  run := 1; content := first_content; is_opened := true;
end; end;

ruleset next_content: Content do
  rule "restore the agent's state" run < RUN_COUNT ==> begin run := run + 1; content := next_content; is_opened := false; end;
end;

rule "a majority adopts the next map" !is_fenced ==> begin is_fenced := true; servers[3].has_next_map := true; end;

ruleset s: Server do alias server: servers[s] do
  rule "adopt the next map" is_fenced ==> begin server.has_next_map := true; end;

  rule "restart on an old disk" !has_restored_disk & s != 3 ==> begin
    has_restored_disk := true; server.seal := 0; server.is_current := false;
  end;

  rule "catch up from all other servers"
    !server.is_current & may_commit(s) & forall t: Server do servers[t].has_next_map = is_fenced end
  ==> begin
    for t: Server do merge(s, t); end;
    server.is_current := true;
  end;

  rule "store the Seal" is_opened & may_commit(s) & server.seal = 0 ==> begin server.seal := content; end;

  rule "admit the Open with all three replies"
    may_commit(s) & is_confirmed(s) & forall t: Server do is_member(t, server.has_next_map) ->
      (t = s | is_pair(s, t)) & matches_content(t) & !(is_early(t) & EARLY_REPLY_IS_NO_PROOF) end
  ==> begin is_opened := true; end;

  ruleset t: Server do alias other: servers[t] do
    rule "admit the Open with two replies"
      is_pair(s, t) & (matches_content(s) & matches_content(t) | !AGENT_MATCHES_EVERY_SEAL & server.seal = content & content > other.seal)
      & (is_witness(s) & is_witness(t) & is_confirmed(s) | !STORED_ID_NEEDS_PROOF | !SEAL_IS_NO_PROOF & server.seal = content)
    ==> begin is_opened := true; end;

    rule "report the completion" is_opened & is_pair(s, t) & server.seal = content & other.seal = content
    ==> begin is_completed[content] := true; end;
  end; end;
end; end;

invariant "version_has_one_seal" !(is_completed[1] & is_completed[2]);
