-- The first replica of each partition writes a checkpoint, and the manifests below all of them are deleted.
-- Entry P, of partition P, is in manifest P of one stream. An entry that is not settled goes to a later manifest instead of a root.
-- Replica 1 is the writer. The two others may return to backups, and then read the archive. root.m has the roots.
const
  CURSOR_BEFORE_MERGE: true;     -- false: the cursor is taken when the checkpoint is written
  MERGED_PEER_COUNT: 1;
  MERGE_NEEDS_CHECK: true;       -- a merge counts only from a peer that is checked
  COPY_UNSETTLED: true;
  HORIZON_OF_EVERY_PARTITION: true;
  READ_CHECKPOINTS_LAST: true;   -- false: a rebuild reads them only before the manifests
  COPIES_ARCHIVE: false;         -- instead of the faults: a rebuild from a copy of the running archive, made in the order of its keys
  NAME_LATER_MANIFESTS: true;    -- a checkpoint names them, and a rebuild requires them

type
  Partition: 1..2;
  Cursor: 0..2;
  Replica: 1..3;
  Peer: 2..3;

var
  written, announced: Cursor;
  partitions: array [Partition] of record
    has_manifest, has_later_manifest, is_in_root, is_settled: boolean;
    has_entry, is_checked: array [Replica] of boolean;
    step: enum {IDLE, MERGING, SCANNED};
    pass_cursor: Cursor;
    is_merged: array [Peer] of boolean;
    checkpoint: record cursor: Cursor; has_entry, names_later_manifest: boolean; end;
  end;
  has_restored: boolean;
  copy: record has_started: boolean; has_manifest, has_later_manifest: array [Partition] of boolean; expected: Cursor; end;
  rebuild: record step: 0..3; has_entry: array [Partition] of boolean; expected: Cursor; end;

procedure read_checkpoints();
begin for p: Partition do rebuild.has_entry[p] := rebuild.has_entry[p] | partitions[p].checkpoint.has_entry; end; end;

function is_archived(p: Partition): boolean;
begin return partitions[p].has_manifest | partitions[p].has_later_manifest | partitions[p].checkpoint.has_entry; end;

startstate begin
  written := 0; announced := 0; clear partitions; has_restored := COPIES_ARCHIVE; clear rebuild; clear copy;
  for p: Partition do for r: Replica do partitions[p].is_checked[r] := true; end; end;
end;

ruleset p: Partition do alias partition: partitions[p] do
  ruleset is_settled: boolean do
    rule "write the manifest" written = p - 1 & announced = written ==> begin
      written := p; partition.has_manifest := true; partition.is_settled := is_settled;
    end;
  end;

  ruleset missed: Replica do
    rule "commit the entry, and announce it" written = p & announced < p ==> begin
      for r: Replica do if r != missed then partition.has_entry[r] := true; end; end;
      announced := p;
    end;
  end;

  rule "take the cursor" partition.step = IDLE & partition.checkpoint.cursor < announced ==> begin
    partition.step := MERGING; partition.pass_cursor := announced;
  end;

  ruleset peer: Peer do
    -- Partition 1 has the faults, to bound the search.
    rule "a peer returns to its backup" p = 1 & !has_restored ==> begin
      has_restored := true; partition.has_entry[peer] := false; partition.is_checked[peer] := false;
    end;

    rule "merge from a peer" partition.step = MERGING & (MERGE_NEEDS_CHECK -> partition.is_checked[peer]) ==> begin
      partition.has_entry[1] := partition.has_entry[1] | partition.has_entry[peer]; partition.is_merged[peer] := true;
    end;

    rule "the peer reads the archive" !partition.is_checked[peer] ==> begin
      partition.has_entry[peer] := is_archived(p); partition.is_checked[peer] := true;
    end;
  end;

  rule "both peers return to their backups" p = 1 & !has_restored ==> begin
    has_restored := true;
    for peer: Peer do partition.has_entry[peer] := false; partition.is_checked[peer] := false; end;
  end;

  rule "scan the index"
    partition.step = MERGING & (partition.is_merged[2] ? 1 : 0) + (partition.is_merged[3] ? 1 : 0) >= MERGED_PEER_COUNT
  ==> begin
    partition.step := SCANNED; clear partition.is_merged;
    if partition.has_entry[1] & partition.is_settled then partition.is_in_root := true; end;
    if partition.has_entry[1] & !partition.is_settled & COPY_UNSETTLED then partition.has_later_manifest := true; end;
  end;

  rule "write the checkpoint" partition.step = SCANNED ==> begin
    partition.checkpoint.cursor := CURSOR_BEFORE_MERGE ? partition.pass_cursor : announced;
    partition.checkpoint.has_entry := partition.is_in_root;
    partition.checkpoint.names_later_manifest := COPIES_ARCHIVE & NAME_LATER_MANIFESTS & partition.has_later_manifest;
    partition.step := IDLE; partition.pass_cursor := 0;
  end;

  rule "delete the manifest"
    partition.has_manifest &
    (HORIZON_OF_EVERY_PARTITION ? forall q: Partition do partitions[q].checkpoint.cursor >= p end : partitions[1].checkpoint.cursor >= p)
  ==> begin partition.has_manifest := false; end;
end; end;

rule "copy the manifests" COPIES_ARCHIVE & !copy.has_started ==> begin
  copy.has_started := true; copy.expected := announced;
  for p: Partition do
    copy.has_manifest[p] := partitions[p].has_manifest; copy.has_later_manifest[p] := partitions[p].has_later_manifest;
  end;
end;

-- The rebuild skips the manifests below the horizon.
rule "copy the checkpoints, and rebuild from the copy"
  copy.has_started & forall p: Partition do partitions[p].checkpoint.names_later_manifest -> copy.has_later_manifest[p] end
==> begin
  assert forall p: Partition do
    p <= copy.expected ->
      (partitions[p].checkpoint.has_entry | copy.has_later_manifest[p] |
       (copy.has_manifest[p] & exists q: Partition do partitions[q].checkpoint.cursor < p end))
  end "copy_restores_each_entry";
  clear copy;
end;

rule "rebuild: read the checkpoints" !COPIES_ARCHIVE & rebuild.step = 0 ==> begin rebuild.step := 1; rebuild.expected := announced; read_checkpoints(); end;

rule "rebuild: read the manifests" rebuild.step = 1 ==> begin
  rebuild.step := 2;
  for p: Partition do
    rebuild.has_entry[p] := rebuild.has_entry[p] | partitions[p].has_manifest | partitions[p].has_later_manifest;
  end;
end;

rule "rebuild: read the checkpoints again" rebuild.step = 2 ==> begin
  if READ_CHECKPOINTS_LAST then read_checkpoints(); end;
  assert forall p: Partition do p <= rebuild.expected -> rebuild.has_entry[p] end "rebuild_finds_each_entry";
  clear rebuild;
end;

invariant "entry_stays_in_the_archive" forall p: Partition do p <= written -> is_archived(p) end;
