-- What a query may return of a version without a Seal that has two contents; see fork.m for the
-- choice of a source. Here a repair copies from any source, and records what it could compare.
-- One disk is wiped, and a handoff replaces one server. The contents differ from their first byte.
const
  SIZE_LIMIT: 2;
  RECORD_DISPUTE: true;   -- a repair that sees two contents marks its copy
  RECORD_SILENCE: true;   -- so does one that misses the reply of a source
  SPREAD_DISPUTE: true;   -- a disputed source makes the copy disputed
  REQUIRE_BYTES: true;    -- a shorter copy does not confirm a marked one

type
  Server: 0..3;  -- 0 is wiped, and 3 receives the handoff
  Size: 0..SIZE_LIMIT;
  Content: 0..1;
  Provenance: 0..2;  -- confirmed, unconfirmed, disputed

var
  sizes: array [Server] of Size;
  contents: array [Server] of Content;  -- 0 while the copy is empty
  provenances: array [Server] of Provenance;
  is_source: array [Server] of boolean;
  committed_size: Size;
  committed_content: Content;
  is_wiped: boolean;

function has_unit(s: Server; offset: Size): boolean; begin
  return is_source[s] & sizes[s] > offset;
end;

-- `silent` is a server that does not reply, or that is not asked.
function has_confirmed_pair(content: Content; offset: Size; silent: Server): boolean; begin
  return exists r: Server do exists s: Server do
    r != s & r != silent & s != silent & has_unit(r, offset) & has_unit(s, offset) &
    contents[r] = content & contents[s] = content & provenances[r] = 0 & provenances[s] = 0 end end;
end;

function compare_sources(receiver: Server; content: Content; silent: Server): Provenance; begin
  if silent = receiver & has_confirmed_pair(content, sizes[receiver], silent) then return 0; end;
  if exists s: Server do s != receiver & s != silent & is_source[s] &
      ((RECORD_DISPUTE & has_unit(s, sizes[receiver]) & contents[s] != content) |
       (SPREAD_DISPUTE & provenances[s] = 2)) end then
    return 2;
  end;
  return RECORD_SILENCE & silent != receiver & is_source[silent] ? 1 : 0;
end;

-- A silent server only takes answers away, so the model's query hears every source.
function can_return(content: Content; offset: Size): boolean; begin
  if exists silent: Server do has_confirmed_pair(content, offset, silent) end then return true; end;
  return exists s: Server do has_unit(s, offset) end & forall s: Server do
    is_source[s] -> provenances[s] != 2 & (has_unit(s, offset) ? contents[s] = content : sizes[s] = 0 | !REQUIRE_BYTES)
  end;
end;

startstate begin
  for s: Server do sizes[s] := 0; contents[s] := 0; provenances[s] := 0; is_source[s] := s != 3; end;
  committed_size := 0; committed_content := 0; is_wiped := false;
end;

ruleset s: Server; content: Content do
  rule "append" !is_wiped & !is_source[3] & s != 3 & sizes[s] < SIZE_LIMIT & (sizes[s] = 0 | contents[s] = content) ==> begin
    sizes[s] := sizes[s] + 1; contents[s] := content;
    if sizes[s] > committed_size & has_confirmed_pair(content, sizes[s] - 1, 3) then
      committed_size := sizes[s]; committed_content := content;
    end;
  end;
end;

rule "wipe" !is_wiped ==> begin is_wiped := true; sizes[0] := 0; contents[0] := 0; provenances[0] := 0; end;

rule "start a handoff" is_wiped & !is_source[3] ==> begin is_source[3] := true; end;

ruleset receiver: Server; s: Server; silent: Server do
  rule "repair" is_wiped & is_source[receiver] & s != silent & has_unit(s, sizes[receiver]) &
      (sizes[receiver] = 0 | contents[receiver] = contents[s]) ==>
  var provenance: Provenance;
  begin
    provenance := receiver = 0 | receiver = 3 ? compare_sources(receiver, contents[s], silent) : provenances[s];
    if provenance > provenances[receiver] then provenances[receiver] := provenance; end;
    sizes[receiver] := sizes[receiver] + 1; contents[receiver] := contents[s];
  end;
end;

-- A server leaves once the receiver has compared its bytes. One that leaves in silence is a second lost disk.
ruleset s: Server do
  rule "leave" forall r: Server do is_source[r] end & s != 3 & sizes[3] >= sizes[s] & provenances[3] != 1 ==> begin
    is_source[s] := false;
  end;
end;

invariant "query_returns_committed_content"
  committed_size > 0 -> forall offset: Size do !can_return(1 - committed_content, offset) end;

liveness "single_content_is_readable"
  committed_size = 0 | can_return(committed_content, 0) | exists s: Server do sizes[s] > 0 & contents[s] != committed_content end |
  forall s: Server do !has_unit(s, 0) end;
