-- Two servers write one truck's roots, and may crash at any step. Each root compacts its predecessor and the
-- writer's own record into one segment. Garbage collection deletes segments and manifests, and a rebuild reads what remains.
-- Each record has one manifest. A crashed writer is one that takes no further step; its last PUT may arrive at any time.
const
  ROOT_COUNT: 3;
  USE_HORIZONS: false;          -- the reader is a restored backup, which reads the roots only if it lists a horizon

  SEGMENT_BEFORE_ROOT: true;
  CONDITIONAL_PUT: true;
  EXTEND_PREDECESSOR: true;     -- false: a writer that loses tries the next number with the same segment
  KEEP_ROOT_KEYS: true;         -- false: superseded roots are deleted
  COLLECT_BELOW_ROOT: true;     -- an unreferenced segment is deleted only once the root that it was written for exists
  DELETE_ONLY_COVERED: true;    -- false: a manifest is deleted once any segment has its entry
  ROOT_AFTER_MANIFESTS: true;   -- a rebuild lists the horizons and roots after it has read the manifests
  HORIZON_BEFORE_DELETE: true;
  REREAD_ROOT: true;            -- a reader that misses a segment starts again from the highest root

type
  Writer: 0..1;                 -- also its record
  Number: 1..ROOT_COUNT;
  Records: array [Writer] of boolean;
  SegmentKey: record number: 0..ROOT_COUNT; writer: Writer; end;

var
  roots: array [Number] of SegmentKey;   -- number 0: no such root
  segments: array [Number] of array [Writer] of record is_stored: boolean; records: Records; end;
  writers: array [Writer] of record
    number: 0..ROOT_COUNT; segment: SegmentKey; records: Records; needs_segment, needs_root: boolean;
  end;
  has_manifest, has_horizon, is_dropped: Records;
  rebuild: record is_manifest_read: Records; is_root_read: boolean; segment: SegmentKey; records: Records; end;

function get_highest_root(): 0..ROOT_COUNT;
var highest: 0..ROOT_COUNT;
begin
  highest := 0;
  for n: Number do if roots[n].number > 0 then highest := n; end; end;
  return highest;
end;

function is_stored(key: SegmentKey): boolean; begin return key.number > 0 & segments[key.number][key.writer].is_stored; end;
function has_record(key: SegmentKey; w: Writer): boolean;
begin return is_stored(key) & segments[key.number][key.writer].records[w]; end;
function is_covered(w: Writer): boolean;
begin return get_highest_root() > 0 & has_record(roots[get_highest_root()], w); end;
function are_manifests_read(): boolean; begin return forall w: Writer do rebuild.is_manifest_read[w] end; end;

startstate begin
  clear roots; clear segments; clear writers; clear has_horizon; clear is_dropped; clear rebuild;
  for w: Writer do has_manifest[w] := true; end;
end;

ruleset w: Writer do alias writer: writers[w] do
  rule "read the highest root and its segment"
    !writer.needs_segment & !writer.needs_root & get_highest_root() < ROOT_COUNT & writer.number <= get_highest_root()
  ==> begin
    writer.number := get_highest_root() + 1; writer.segment.number := writer.number; writer.segment.writer := w;
    for v: Writer do writer.records[v] := v = w & !is_dropped[v] | is_covered(v); end;
    writer.needs_segment := true; writer.needs_root := true;
  end;

  rule "write the segment" writer.needs_segment ==> begin
    segments[writer.segment.number][w].is_stored := true; segments[writer.segment.number][w].records := writer.records;
    writer.needs_segment := false; clear writer.records;
  end;

  rule "create the root" writer.needs_root & (SEGMENT_BEFORE_ROOT -> !writer.needs_segment) ==> begin
    if roots[writer.number].number = 0 | !CONDITIONAL_PUT then
      roots[writer.number] := writer.segment; writer.needs_root := false;
    elsif !EXTEND_PREDECESSOR & writer.number < ROOT_COUNT then
      writer.number := writer.number + 1;
    else
      writer.needs_root := false;
    end;
  end;

  -- The replicas learn a root from its writer, so it need not be the highest.
  ruleset n: Number do
    rule "drop the record from the index" has_record(roots[n], w) ==> begin is_dropped[w] := true; end;

    rule "delete an unreferenced segment"
      segments[n][w].is_stored & (COLLECT_BELOW_ROOT -> n <= get_highest_root()) &
      (get_highest_root() = 0 | roots[get_highest_root()].number != n | roots[get_highest_root()].writer != w)
    ==> begin clear segments[n][w]; end;
  end;

  rule "write the manifest's horizon" USE_HORIZONS & is_covered(w) ==> begin has_horizon[w] := true; end;

  rule "delete the manifest"
    (is_covered(w) | !DELETE_ONLY_COVERED & exists n: Number do segments[n][w].records[w] end) &
    (USE_HORIZONS & HORIZON_BEFORE_DELETE -> has_horizon[w])
  ==> begin has_manifest[w] := false; end;

  rule "rebuild: read the manifest" !rebuild.is_manifest_read[w] & (ROOT_AFTER_MANIFESTS | rebuild.is_root_read) ==> begin
    rebuild.is_manifest_read[w] := true; rebuild.records[w] := has_manifest[w];
  end;
end; end;

ruleset n: Number do rule "delete a superseded root" !KEEP_ROOT_KEYS & n < get_highest_root() ==> begin clear roots[n]; end; end;

rule "rebuild: list the roots" !rebuild.is_root_read & (ROOT_AFTER_MANIFESTS -> are_manifests_read()) ==> begin
  rebuild.is_root_read := true;
  if get_highest_root() > 0 & (USE_HORIZONS -> exists w: Writer do has_horizon[w] end) then
    rebuild.segment := roots[get_highest_root()];
  end;
end;

rule "rebuild: read the segment" rebuild.is_root_read & are_manifests_read() ==> begin
  if REREAD_ROOT & rebuild.segment.number > 0 & !is_stored(rebuild.segment) then
    rebuild.is_root_read := false; clear rebuild.segment;
  else
    assert forall w: Writer do rebuild.records[w] | has_record(rebuild.segment, w) end "rebuild_finds_each_record";
    clear rebuild;
  end;
end;

invariant "highest_root_is_readable" get_highest_root() > 0 -> is_stored(roots[get_highest_root()]);

invariant "dropped_record_is_archived" forall w: Writer do is_dropped[w] -> is_covered(w) end;
