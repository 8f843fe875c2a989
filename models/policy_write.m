-- Changes and reads of one hold, or of the retention rules, against a rebuild from the archive. The operator may abandon a
-- command after any step, and its server may continue at any later time. A read may see a commit that has not ended.
const
  COMMAND_COUNT: 3;
  RESERVE_FIRST: true;    -- false: a change has the tag of an earlier read
  CHECK_BASE: true;       -- false: the tag is only compared before the prepare
  READ_SETTLES: true;     -- false: a read returns the accepted content although a higher ballot is prepared
  VERIFY_ACCEPT: true;    -- false: no read follows the accept
  MARK_CHOSEN: true;      -- false: a read trusts an accept that no higher ballot follows
  ARCHIVE_PREPARE: true;  -- false: only the index has the prepared ballot
const
  ROUND_SIZE: 2 * COMMAND_COUNT; -- A ballot is even and has its proposer; the next number marks it as chosen.
type
  CommandIndex: 0..COMMAND_COUNT - 1;
  Ballot: 0..(2 * COMMAND_COUNT + 1) * ROUND_SIZE;
  State: record reserved, revision: Ballot; content: boolean; end;
  Phase: enum {UNUSED, RESERVE, DELAYED, PREPARE, ACCEPT, MARK, ENDED};
  Step: enum {WRITE_MANIFEST, COMMIT, READ};
  Command: record phase: Phase; step: Step; is_change, content, is_stale: boolean; base: Ballot; write: State; end;
var
  index, archive: State;
  commands: array [CommandIndex] of Command;
  latest: CommandIndex;
  is_shown, shown_content: boolean; -- What the latest command has confirmed or shown.

procedure merge(var into: State; other: State); begin
  if other.reserved > into.reserved then into.reserved := other.reserved; end;
  if other.revision > into.revision then into.revision := other.revision; into.content := other.content; end;
end;
function read_index(writer: CommandIndex): State; var state: State; begin
  state := index;
  if commands[writer].step = COMMIT then merge(state, commands[writer].write); end;
  return state;
end;
function is_settled(state: State): boolean; begin
  return (state.reserved = state.revision | !READ_SETTLES) & (state.revision = 0 | state.revision % 2 = 1 | !MARK_CHOSEN);
end;
procedure prepare(var command: Command; id: CommandIndex; phase: Phase; state: State); begin
  command.phase := phase; command.step := WRITE_MANIFEST; command.write := state;
  command.write.reserved := (state.reserved / ROUND_SIZE + 1) * ROUND_SIZE + 2 * id;
end;
procedure finish(var command: Command); begin clear command; command.phase := ENDED; end;
procedure show(content: boolean); begin is_shown := true; shown_content := content; end;

function contradicts(writer: CommandIndex): boolean; var state: State; begin
  state := read_index(writer); return is_settled(state) & state.content != shown_content;
end;

startstate begin clear index; clear archive; clear commands; latest := 0; show(false); end;

ruleset id: CommandIndex; writer: CommandIndex do
  ruleset content: boolean do
    rule "start a change" commands[id].phase = UNUSED & (RESERVE_FIRST | is_settled(index)) ==> begin
      latest := id; is_shown := false; commands[id].is_change := true; commands[id].content := content;
      if RESERVE_FIRST then prepare(commands[id], id, RESERVE, read_index(writer));
      else commands[id].phase := DELAYED; commands[id].base := index.reserved; end;
    end;
  end;
  rule "start a read" commands[id].phase = UNUSED ==> var state: State; begin
    latest := id; state := read_index(writer);
    if is_settled(state) then
      assert "shown_state_stays" !is_shown | shown_content = state.content;
      show(state.content); finish(commands[id]);
    else prepare(commands[id], id, PREPARE, state); end;
  end;
  rule "the change arrives with its tag" commands[id].phase = DELAYED ==> var state: State; begin
    state := read_index(writer);
    if state.reserved = commands[id].base then prepare(commands[id], id, PREPARE, state); else finish(commands[id]); end;
  end;
  alias command: commands[id] do
    rule "read after a write" command.step = READ ==> var state: State; begin
      state := read_index(writer); command.step := WRITE_MANIFEST;
      if command.phase = MARK then
        if latest = id & !command.is_stale then
          assert "shown_state_stays" !is_shown | shown_content = command.write.content;
          show(command.write.content);
        end;
        finish(command);
      elsif state.reserved != command.write.reserved & (command.phase != ACCEPT | VERIFY_ACCEPT) then finish(command);
      elsif command.phase = RESERVE then
        if latest = id then command.phase := DELAYED; command.base := state.reserved; clear command.write; else finish(command); end;
      elsif command.phase = PREPARE then
        command.is_stale := command.is_change & CHECK_BASE & state.revision > command.base;
        command.write.content := (command.is_change & !command.is_stale) ? command.content : state.content;
        command.write.revision := command.write.reserved; command.phase := ACCEPT; command.base := 0; command.content := false;
      else
        command.write.revision := command.write.revision + 1; command.write.reserved := command.write.revision; command.phase := MARK;
      end;
    end;
  end;
end;
ruleset id: CommandIndex do alias command: commands[id] do
  rule "write the manifest" command.step = WRITE_MANIFEST & command.write.reserved > 0 ==> begin
    if ARCHIVE_PREPARE | command.phase = ACCEPT | command.phase = MARK then merge(archive, command.write); end;
    command.step := COMMIT;
  end;
  rule "commit" command.step = COMMIT ==> begin merge(index, command.write); command.step := READ; end;
end; end;
rule "rebuild" begin index := archive; end;

invariant "shown_state_stays"
  forall writer: CommandIndex do !is_shown | !contradicts(writer) end;
