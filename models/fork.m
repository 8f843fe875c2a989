-- Two contents under one upload id, which is never sealed, and a replica that starts empty: after a
-- wipe, or as the receiver of a handoff. The contents differ from their first byte.
const
  SIZE_LIMIT: 3;
  HANDOFF: true;          -- false: server 0 is wiped instead
  SILENT_SOURCE: false;   -- a repair may miss the reply of one source
  CHECK_CONTENT: true;
  CHECK_SIZE: false;

  PREFER_AGREEMENT: true;  -- bytes on which two sources agree come first
  PREFER_LONGEST: true;    -- otherwise those of the longest copy
  FREE_ONLY_COVERED: true; -- after a fork, a leaving server frees no copy longer than the receiver's
  DROP_SHORTER: false;     -- true: a replica frees its copy for a longer one of the other content

type
  Server: 0..3;  -- 3 receives the handoff
  Size: 0..SIZE_LIMIT;
  Content: 0..1;

var
  sizes: array [Server] of Size;
  contents: array [Server] of Content;  -- 0 while the copy is empty
  committed_size: Size;
  committed_content: Content;
  is_repairing: boolean;
  has_left: boolean;

function get_receiver(): Server; begin return HANDOFF ? 3 : 0; end;

function has_bytes(s: Server; content: Content; size: Size): boolean; begin
  return sizes[s] >= size & contents[s] = content;
end;

function has_two_copies(content: Content; size: Size): boolean; begin
  return exists r: Server do exists s: Server do
    r != s & has_bytes(r, content, size) & has_bytes(s, content, size) end end;
end;

-- `silent` is the receiver itself if every source replies.
function can_supply(s: Server; silent: Server): boolean; begin
  return s != silent & sizes[s] > sizes[get_receiver()];
end;

function is_confirmed(s: Server; silent: Server): boolean; begin
  return can_supply(s, silent) &
    exists r: Server do r != s & can_supply(r, silent) & contents[r] = contents[s] end;
end;

function is_selected(s: Server; silent: Server): boolean; begin
  if PREFER_AGREEMENT & exists r: Server do is_confirmed(r, silent) end then return is_confirmed(s, silent); end;
  return can_supply(s, silent) &
    (!PREFER_LONGEST | forall r: Server do can_supply(r, silent) -> sizes[r] <= sizes[s] end);
end;

startstate begin
  for s: Server do sizes[s] := 0; contents[s] := 0; end;
  committed_size := 0; committed_content := 0; is_repairing := false; has_left := false;
end;

ruleset s: Server; content: Content do
  rule "append" !is_repairing & s != 3 & sizes[s] < SIZE_LIMIT & (sizes[s] = 0 | contents[s] = content) ==> begin
    sizes[s] := sizes[s] + 1; contents[s] := content;
    if sizes[s] > committed_size & has_two_copies(content, sizes[s]) then
      committed_size := sizes[s]; committed_content := content;
    end;
  end;
end;

rule "start with an empty disk" !is_repairing ==> begin
  is_repairing := true; sizes[get_receiver()] := 0; contents[get_receiver()] := 0;
end;

ruleset s: Server; silent: Server do
  -- The store refuses bytes that extend another prefix, and the repair then tries every source.
  rule "repair" is_repairing & (SILENT_SOURCE | silent = get_receiver()) &
      (sizes[get_receiver()] = 0 ? is_selected(s, silent)
                                 : can_supply(s, silent) & contents[s] = contents[get_receiver()]) ==> begin
    sizes[get_receiver()] := sizes[get_receiver()] + 1; contents[get_receiver()] := contents[s];
  end;
end;

ruleset s: Server; r: Server do
  rule "leave after a fork" HANDOFF & !has_left & s != 3 & sizes[3] > 0 & sizes[r] > sizes[3] &
      contents[r] != contents[3] & (sizes[s] <= sizes[3] | !FREE_ONLY_COVERED) ==> begin
    sizes[s] := 0; contents[s] := 0; has_left := true;
  end;

  rule "drop" DROP_SHORTER & is_repairing & sizes[s] > 0 & sizes[r] > sizes[s] & contents[r] != contents[s] ==> begin
    sizes[s] := 0; contents[s] := 0;
  end;
end;

invariant "committed_bytes_survive"
  committed_size = 0 | exists s: Server do has_bytes(s, committed_content, committed_size) end;

invariant "handoff_keeps_two_copies"
  has_left & committed_size > 0 -> has_two_copies(committed_content, committed_size);

invariant "receiver_has_committed_content"
  CHECK_CONTENT & is_repairing & committed_size > 0 & sizes[get_receiver()] > 0 ->
    contents[get_receiver()] = committed_content;

-- After a wipe, a query requires the longest size, since the lost disk may have acknowledged it.
liveness "longest_size_has_two_copies"
  !CHECK_SIZE | is_repairing & forall s: Server do
    sizes[s] = 0 | exists content: Content do has_two_copies(content, sizes[s]) end end;
