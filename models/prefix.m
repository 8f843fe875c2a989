-- The export of an incomplete upload. Its object raises the size that every later query must return.
const
  SIZE_LIMIT: 2;

  EXPORT_ONLY_COMMITTED: true;  -- false: a replica exports whatever its own disk has

type
  Replica: scalarset(3);
  Size: 0..SIZE_LIMIT;

var
  stored_sizes: array [Replica] of Size;
  object_size: Size;    -- 0: missing or altered
  recorded_size: Size;  -- of the longest export record, lost objects included
  is_disk_lost: boolean;

function is_committed(size: Size): boolean; begin
  return exists r: Replica do exists s: Replica do r != s & stored_sizes[r] >= size & stored_sizes[s] >= size end end;
end;

startstate begin
  for r: Replica do stored_sizes[r] := 0; end;
  object_size := 0; recorded_size := 0; is_disk_lost := false;
end;

ruleset r: Replica do
  rule "append" stored_sizes[r] < SIZE_LIMIT ==> begin stored_sizes[r] := stored_sizes[r] + 1; end;

  rule "export" stored_sizes[r] > object_size & (is_committed(stored_sizes[r]) | !EXPORT_ONLY_COMMITTED) ==> begin
    object_size := stored_sizes[r];
    if object_size > recorded_size then recorded_size := object_size; end;
  end;

  rule "lose the disk" !is_disk_lost ==> begin stored_sizes[r] := 0; is_disk_lost := true; end;
end;

rule "lose the object" object_size > 0 ==> begin object_size := 0; end;

-- Without eviction, which evict.m covers.
invariant "recorded_prefix_is_readable"
  object_size >= recorded_size | exists r: Replica do stored_sizes[r] >= recorded_size end;
