-- `hold add` against the deletion of one version, on the truck's three replicas, without an archive.
-- Each side writes its record to two replicas, whose replies show the other side's. Executor 1 is the deletion, and
-- executor 2 takes over at any time; they agree on DELETE or CANCEL by ballots, as in Paxos. A crash is a step that is
-- never taken. One disk may be replaced. decision.m has the archive and the loss of several disks.
const
  USE_INTENT: true;             -- false: read the holds, then write a tombstone, which a replica with the hold refuses
  COMMIT_DECISION: true;        -- false, as in intent.m: an executor acts on its own read, and cancels if the bytes exist
  REFUSE_LOWER_BALLOTS: true;
  ADOPT_DECISION: true;         -- an executor proposes a decision that it has read, even beside a hold
  AWAIT_DECISION: true;         -- false: `hold add` reports each intent that it sees as a deletion
  HOLD_QUORUM: 2;
  CATCH_UP: true;               -- a new disk answers only after merging from both peers
  PAIR_INCARNATIONS: true;      -- a reply of the replaced disk no longer counts; see epoch.m

type
  Replica: scalarset(3);
  Executor: 1..2;               -- also its ballot
  Ballot: 0..2;                 -- 0: no intent
  Decision: enum {UNDECIDED, DELETE, CANCEL};
  Proposal: record ballot: Ballot; decision: Decision; end;
  Replies: array [Replica] of boolean;

var
  disks: array [Replica] of record has_hold: boolean; ballot: Ballot; accepted: Proposal; end;
  executors: array [Executor] of record
    step: enum {PREPARING, PROPOSING, DECIDED}; replies: Replies; has_seen_hold: boolean; proposal: Proposal;
  end;
  command: record step: enum {COMMITTING, WAITING, PROTECTED, REPORTED}; replies: Replies; has_seen_intent: boolean; end;
  is_deleted, is_disk_replaced: boolean;

function count_replies(replies: Replies): 0..3;
var reply_count: 0..3;
begin
  reply_count := 0;
  for r: Replica do if replies[r] then reply_count := reply_count + 1; end; end;
  return reply_count;
end;

function has_decided(e: Executor; decision: Decision): boolean;
begin return executors[e].step = DECIDED & executors[e].proposal.decision = decision; end;

procedure merge_disk(r: Replica; source: Replica);
begin
  disks[r].has_hold := disks[r].has_hold | disks[source].has_hold;
  if disks[source].ballot > disks[r].ballot then disks[r].ballot := disks[source].ballot; end;
  if disks[source].accepted.ballot > disks[r].accepted.ballot then disks[r].accepted := disks[source].accepted; end;
end;

startstate begin clear disks; clear executors; clear command; is_deleted := false; is_disk_replaced := false; end;

ruleset r: Replica do alias disk: disks[r] do
  rule "store the hold and read the intent" command.step = COMMITTING & !command.replies[r] ==> begin
    disk.has_hold := true; command.replies[r] := true;
    command.has_seen_intent := command.has_seen_intent | disk.ballot > 0;
    if count_replies(command.replies) = HOLD_QUORUM then
      command.step := !command.has_seen_intent ? PROTECTED : (AWAIT_DECISION ? WAITING : REPORTED);
      clear command.replies; command.has_seen_intent := false;
    end;
  end;

  ruleset e: Executor do alias executor: executors[e] do
    rule "store the intent and read the hold"
      executor.step = PREPARING & !executor.replies[r] & disk.ballot <= e & (e = 1 | exists s: Replica do disks[s].ballot > 0 end)
    ==> begin
      if USE_INTENT then disk.ballot := e; end;
      executor.replies[r] := true;
      executor.has_seen_hold := executor.has_seen_hold | disk.has_hold;
      if ADOPT_DECISION & disk.accepted.ballot > executor.proposal.ballot then executor.proposal := disk.accepted; end;
      if count_replies(executor.replies) = 2 then
        if executor.proposal.decision = UNDECIDED then
          executor.proposal.decision := executor.has_seen_hold & (COMMIT_DECISION | !is_deleted) ? CANCEL : DELETE;
        end;
        executor.proposal.ballot := e; executor.step := COMMIT_DECISION ? PROPOSING : DECIDED;
        clear executor.replies; executor.has_seen_hold := false;
      end;
    end;

    rule "store the decision"
      executor.step = PROPOSING & !executor.replies[r] & (REFUSE_LOWER_BALLOTS -> disk.ballot <= e) & (USE_INTENT | !disk.has_hold)
    ==> begin
      if disk.ballot < e then disk.ballot := e; end;
      disk.accepted := executor.proposal; executor.replies[r] := true;
      if !USE_INTENT & executor.proposal.decision = DELETE then is_deleted := true; end;
      if count_replies(executor.replies) = 2 then executor.step := DECIDED; clear executor.replies; end;
    end;
  end; end;

  ruleset source: Replica do rule "merge" source != r ==> begin merge_disk(r, source); end; end;

  rule "replace the disk" !is_disk_replaced ==> begin
    is_disk_replaced := true; clear disk;
    if CATCH_UP then for source: Replica do merge_disk(r, source); end; end;
    if PAIR_INCARNATIONS then
      command.replies[r] := false;
      for e: Executor do executors[e].replies[r] := false; end;
    end;
  end;
end; end;

ruleset e: Executor do
  rule "delete the bytes" has_decided(e, DELETE) ==> begin is_deleted := true; end;

  rule "`hold add` learns the decision" command.step = WAITING & executors[e].step = DECIDED ==> begin
    command.step := has_decided(e, DELETE) ? REPORTED : PROTECTED;
  end;
end;

invariant "held_version_survives" command.step = PROTECTED -> !is_deleted;

invariant "reported_deletion_is_real" command.step = REPORTED -> exists e: Executor do has_decided(e, DELETE) end;
