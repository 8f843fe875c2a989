-- What a file's stat proves, for one upload id. Contents have one size, so only the timestamp and the inode
-- tell them apart. The clock counts in units of the timestamp granularity. Sent bytes can be stored at any
-- later time, so an id is safe only while all its bytes come from one content.
const
  IS_FAT: true;                   -- inodes are not persistent, and a rename leaves no trace in the stat
  CLOCK_RESET: true;              -- on FAT, a start without a real-time clock can repeat a timestamp
  CHANGE_LIMIT: 2;

  AWAIT_GRANULARITY: true;        -- a stat proves only after it was seen unchanged for one granularity
  FAT_REREADS_AFTER_RESTART: true;
  FAT_RECORDS_HASH_STATES: true;  -- before sending, also when the stat proves
  NEW_ID_WITHOUT_HASH: false;     -- on FAT, a restart ends an id that has no recorded hash state

type
  Content: 0..2;  -- 0 is none
  Time: 0..2;
  Stat: record inode: 0..CHANGE_LIMIT; timestamp: Time; end;

var
  clock: Time;
  file: record content: Content; stat: Stat; end;
  phase: enum {UNSEEN, OBSERVED, SENDING, STOPPED, NEW_ID, DELETED};
  observation_time: Time;
  recorded: record stat: Stat; is_proof: boolean; hash: Content; end;
  sent: Content;  -- history
  change_count: 0..CHANGE_LIMIT;

function is_stat_unchanged(): boolean;
begin return file.stat.inode = recorded.stat.inode & file.stat.timestamp = recorded.stat.timestamp; end;

-- A read finds a difference only if there is a hash to compare with.
function passes_check(): boolean;
begin return is_stat_unchanged() & (recorded.is_proof | recorded.hash = 0 | recorded.hash = file.content); end;

startstate begin
  clear file; clear recorded; file.content := 1; clock := 0; phase := UNSEEN; observation_time := 0; sent := 0;
  change_count := 0;
end;

rule "advance the clock" clock < 2 ==> begin clock := clock + 1; end;

rule "rewrite in place" phase != DELETED & change_count < CHANGE_LIMIT ==> begin
  change_count := change_count + 1; file.content := 3 - file.content; file.stat.timestamp := clock;
end;

rule "replace by a file with the same modification time" phase != DELETED & change_count < CHANGE_LIMIT ==> begin
  change_count := change_count + 1; file.content := 3 - file.content; file.stat.inode := change_count;
end;

rule "agent: take the stat" phase = UNSEEN | phase = OBSERVED & !is_stat_unchanged() ==> begin
  phase := OBSERVED; recorded.stat := file.stat; observation_time := clock;
end;

rule "agent: read and send" phase = OBSERVED & is_stat_unchanged() ==> begin
  phase := SENDING; sent := file.content;
  recorded.is_proof := !AWAIT_GRANULARITY | clock > observation_time;
  if !recorded.is_proof | IS_FAT & FAT_RECORDS_HASH_STATES then recorded.hash := sent; end;
end;

rule "agent: read and send again" phase = SENDING ==> begin
  if passes_check() then assert file.content = sent "id_has_one_content"; else phase := NEW_ID; end;
end;

rule "agent: record the Seal" phase = SENDING ==> begin recorded.hash := sent; end;

rule "agent: delete the file" phase = SENDING & recorded.hash != 0 & passes_check() ==> begin
  assert file.content = sent "deleted_file_is_saved"; phase := DELETED;
end;

rule "lose power" phase = SENDING ==> begin
  phase := STOPPED;
  if IS_FAT & CLOCK_RESET then clock := 0; end;
end;

rule "agent: start" phase = STOPPED ==> begin
  phase := IS_FAT & NEW_ID_WITHOUT_HASH & recorded.hash = 0 ? NEW_ID : SENDING;
  if IS_FAT then
    recorded.stat.inode := file.stat.inode;
    if FAT_REREADS_AFTER_RESTART then recorded.is_proof := false; end;
  end;
end;
