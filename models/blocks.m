-- One replica that receives blocks of many uploads, with one sync and one acknowledgement each, and derives its
-- index from them. The sender may send any extent at any time, which includes gaps, duplicates and late attempts.
-- Upload 1 has SIZE units, two attempts and tombstones; upload 2 has one unit and only shares its blocks.
-- A commit is two such acknowledgements (see commit.m). The sender sends a later attempt only once it may adopt the
-- copy (see resume.m). A power loss keeps any subset of the headers and payloads that no sync covered.
const
  SIZE: 2;
  BLOCK_COUNT: 3;
  CRASH_LIMIT: 1;
  CHECKPOINTS: false;
  SECOND_UPLOAD: false;

  APPLY_AFTER_SYNC: true;          -- a block changes the index, and is acknowledged, only after its sync
  ACK_LISTS_REFUSALS: true;        -- false: the sender counts every extent of an acknowledged block
  REFUSE_GAPS: true;               -- an extent counts only if it continues the prefix
  REFUSE_COVERED: true;            -- and only if no tombstone covers its attempt
  VERIFY_PAYLOAD: true;            -- false: a valid header suffices in a replay
  CHECKSUM_PER_EXTENT: true;       -- false: one checksum for the block's payload
  REPLAY_PAST_BAD_EXTENT: true;    -- false: the log ends at the first invalid payload
  HEADER_STORES_ATTEMPT: true;     -- false: a replay ignores the attempt of an invalid extent
  TOMBSTONE_ORDER: 0;              -- in a replay: 0 in log order, 1 before all extents, 2 after them
  SYNC_BEFORE_REPLAY: true;        -- a restart without a power loss can read unsynced blocks
  CHECKPOINT_NAMES_APPLIED: true;  -- false: the replay starts after the last block written before the checkpoint

type
  Upload: 1..2;
  Unit: 1..SIZE;
  Attempt: 1..2;
  Position: 1..BLOCK_COUNT;
  Count: 0..BLOCK_COUNT;
  Entry: record
    size: 0..SIZE;
    owner, tombstone: 0..2;
    positions: array [Unit] of Count;
  end;
  Index: array [Upload] of Entry;

var
  blocks: array [Position] of record
    tombstone: 0..2;  -- of upload 1; it precedes the block's extents
    extents: array [Upload] of record
      unit: 0..SIZE;  -- 0: none
      attempt: Attempt;
      is_intact: boolean;
      is_removed: boolean;  -- history: an acknowledged tombstone freed it
    end;
  end;
  written_count, synced_count, applied_count, checkpoint_count: Count;
  index, checkpoint: Index;
  is_running: boolean;
  crash_count: 0..CRASH_LIMIT;
  acknowledged_sizes: array [Upload] of array [Attempt] of 0..SIZE;  -- history, as the sender counts them
  acknowledged_tombstone: 0..2;                                      -- history

function is_payload_intact(p: Position): boolean;
begin return forall u: Upload do blocks[p].extents[u].unit = 0 | blocks[p].extents[u].is_intact end; end;

function passes_checksum(p: Position; u: Upload): boolean;
begin return !VERIFY_PAYLOAD | (CHECKSUM_PER_EXTENT ? blocks[p].extents[u].is_intact : is_payload_intact(p)); end;

function has_prefix(u: Upload; size: 0..SIZE): boolean;
begin
  return forall unit: Unit do
    unit > size | index[u].positions[unit] != 0 & blocks[index[u].positions[unit]].extents[u].is_intact end;
end;

procedure apply_tombstone(tombstone: 0..2; is_replay: boolean);
begin
  alias entry: index[1] do
    if tombstone > entry.tombstone then entry.tombstone := tombstone; end;
    if entry.tombstone >= entry.owner then
      for unit: Unit do
        if !is_replay & entry.positions[unit] != 0 then blocks[entry.positions[unit]].extents[1].is_removed := true; end;
      end;
      entry.size := 0; clear entry.positions;
    end;
  end;
end;

procedure apply_extent(p: Position; u: Upload; is_valid: boolean);
begin
  alias entry: index[u]; extent: blocks[p].extents[u] do
    if extent.unit = 0 | REFUSE_COVERED & extent.attempt <= entry.tombstone then return; end;
    if extent.attempt > entry.owner & (is_valid | HEADER_STORES_ATTEMPT) then entry.owner := extent.attempt; end;
    if is_valid & (extent.unit = entry.size + 1 | !REFUSE_GAPS & extent.unit > entry.size) then
      entry.size := extent.unit; entry.positions[extent.unit] := p;
    end;
  end;
end;

procedure acknowledge_size(u: Upload; a: Attempt; size: 0..SIZE);
begin if size > acknowledged_sizes[u][a] then acknowledged_sizes[u][a] := size; end; end;

procedure truncate_log(count: Count);
begin for p: Position do if p > count then clear blocks[p]; end; end; written_count := count; end;

startstate begin
  clear blocks; clear index; clear checkpoint; clear acknowledged_sizes;
  written_count := 0; synced_count := 0; applied_count := 0; checkpoint_count := 0;
  is_running := true; crash_count := 0; acknowledged_tombstone := 0;
end;

ruleset unit: 0..SIZE; a: Attempt; has_second_upload: boolean do
  -- Without an extent of upload 1, the block has a tombstone for the attempt.
  rule "write a block" is_running & written_count < BLOCK_COUNT & (SECOND_UPLOAD | !has_second_upload) ==> begin
    written_count := written_count + 1;
    alias block: blocks[written_count] do
      if unit = 0 then block.tombstone := a;
      else block.extents[1].unit := unit; block.extents[1].attempt := a; block.extents[1].is_intact := true; end;
      if has_second_upload then block.extents[2].unit := 1; block.extents[2].is_intact := true; end;
    end;
  end;
end;

rule "sync" is_running & synced_count < written_count ==> begin synced_count := written_count; end;

rule "apply and acknowledge a block" is_running & applied_count < (APPLY_AFTER_SYNC ? synced_count : written_count) ==> begin
  applied_count := applied_count + 1;
  apply_tombstone(blocks[applied_count].tombstone, false);
  acknowledged_tombstone := index[1].tombstone;
  for u: Upload do alias extent: blocks[applied_count].extents[u] do
    apply_extent(applied_count, u, true);
    if !ACK_LISTS_REFUSALS | extent.unit <= index[u].size & extent.attempt > index[u].tombstone then
      acknowledge_size(u, extent.attempt, extent.unit);
    end;
  end; end;
end;

rule "write a checkpoint" CHECKPOINTS & is_running & applied_count > checkpoint_count ==> begin
  checkpoint := index; checkpoint_count := CHECKPOINT_NAMES_APPLIED ? applied_count : written_count;
end;

rule "crash" is_running & crash_count < CRASH_LIMIT ==> begin
  is_running := false; crash_count := crash_count + 1; clear index; applied_count := 0;
end;

ruleset p: Position do
  -- Recovery ends the log at the first invalid header, and never reads the blocks behind it again.
  rule "power loss: lose a header" !is_running & p > synced_count & p <= written_count ==> begin truncate_log(p - 1); end;

  ruleset u: Upload do alias extent: blocks[p].extents[u] do
    rule "power loss: lose a payload" !is_running & p > synced_count & extent.is_intact ==> begin extent.is_intact := false; end;

    rule "punch a hole in an extent that the index does not reference"
      is_running & p <= applied_count & extent.is_intact & index[u].positions[extent.unit] != p
    ==> begin extent.is_intact := false; end;
  end; end;
end;

rule "replay the blocks and report the sizes" !is_running ==> begin
  index := checkpoint;
  for p: Position do
    if !REPLAY_PAST_BAD_EXTENT & p > checkpoint_count & !is_payload_intact(p) then truncate_log(p - 1); end;
  end;
  if SYNC_BEFORE_REPLAY | synced_count > written_count then synced_count := written_count; end;
  for p: Position do if TOMBSTONE_ORDER = 1 then apply_tombstone(blocks[p].tombstone, true); end; end;
  for p: Position do
    if p > checkpoint_count then
      if TOMBSTONE_ORDER = 0 then apply_tombstone(blocks[p].tombstone, true); end;
      for u: Upload do apply_extent(p, u, passes_checksum(p, u)); end;
    end;
  end;
  for p: Position do if TOMBSTONE_ORDER = 2 then apply_tombstone(blocks[p].tombstone, true); end; end;
  for u: Upload do if index[u].owner > index[u].tombstone then acknowledge_size(u, index[u].owner, index[u].size); end; end;
  applied_count := written_count; is_running := true;
end;

invariant "removed_bytes_stay_removed"
  is_running -> index[1].tombstone >= acknowledged_tombstone & (index[1].owner > index[1].tombstone | index[1].size = 0)
    & forall unit: Unit do index[1].positions[unit] = 0 | !blocks[index[1].positions[unit]].extents[1].is_removed end;

invariant "indexed_prefix_is_readable" is_running -> forall u: Upload do has_prefix(u, index[u].size) end;

invariant "acknowledged_bytes_survive"
  is_running -> forall u: Upload do forall a: Attempt do
    a <= index[u].tombstone | has_prefix(u, acknowledged_sizes[u][a]) end end;
