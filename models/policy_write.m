-- Changes of one hold, or of the retention rules, that may fail after any step, against a rebuild from the archive.
-- Commands run one at a time, and the index is linearizable between rebuilds (see hold.m). A PUT that has failed may take effect later.
const
  COMMAND_COUNT: 3;
  COMMIT_RESERVATION: true; -- false: only the archive has the reserved revision
  COMMIT_PROPOSAL: true;    -- false: the replicas do not learn of a change before the archive does
  READ_COMPLETES: true;     -- false: an operator's read ignores the proposal
type
  Count: 0..COMMAND_COUNT;
  Value: record revision, content: Count; end;
  State: record reserved: Count; current, proposal: Value; end;
  Phase: enum {IDLE, RESERVED, PROPOSED, ARCHIVED};
var
  index, archive: State;
  phase: Phase;
  started_count: Count;
  command, late_put: Value;
  is_settled: boolean; settled_content: Count; -- What the operator has seen since the last command began.

function outranks(a, b: Value): boolean; begin return a.revision > b.revision | (a.revision = b.revision & a.content > b.content); end;
procedure merge(var into: Value; other: Value); begin if outranks(other, into) then into := other; end; end;

startstate begin
  clear index; clear archive; clear command; clear late_put; phase := IDLE; started_count := 0; is_settled := true; settled_content := 0;
end;

ruleset content: Count do
  rule "reserve a revision" phase = IDLE & started_count < COMMAND_COUNT ==> begin
    started_count := started_count + 1; is_settled := false; phase := RESERVED;
    command.revision := index.reserved + 1; command.content := content;
    if archive.reserved < command.revision then archive.reserved := command.revision; end;
    if COMMIT_RESERVATION then index.reserved := command.revision; end;
  end;
end;
rule "commit the proposal" phase = RESERVED ==> begin phase := PROPOSED; if COMMIT_PROPOSAL then merge(index.proposal, command); end; end;
rule "write the manifest" phase = PROPOSED ==> begin phase := ARCHIVED; merge(archive.current, command); end;
rule "commit the change" phase = ARCHIVED ==> begin
  phase := IDLE; merge(index.current, command); index.reserved := command.revision; is_settled := true; settled_content := command.content;
end;
rule "the command fails" phase != IDLE ==> begin if phase = PROPOSED then merge(late_put, command); end; phase := IDLE; end;
rule "a failed PUT takes effect before a rebuild" begin merge(archive.current, late_put); end;

rule "an operator reads" phase = IDLE & !is_settled ==> begin
  if READ_COMPLETES then merge(archive.current, index.proposal); merge(index.current, index.proposal); end;
  is_settled := true; settled_content := index.current.content;
end;
rule "rebuild" phase = IDLE ==> begin index := archive; clear late_put; end;

invariant "shown_state_stays" is_settled -> index.current.content = settled_content;
