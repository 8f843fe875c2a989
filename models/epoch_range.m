-- A range of epochs that an agent reserves in advance, against `send` and restored state.
-- haul implements the alternative, VOTERS_GRANT_EPOCHS, and no range; see journal/availability-models.md.
-- The files of one name are saved one after another, each atomically; order.m checks Seals in flight.
-- Reservations are atomic (epoch.m), as is a claim, which marks an epoch as used if it exceeds all used ones.
-- In the outage no two replicas are current, and those that answer may have missed any earlier write.
const
  RANGE_SIZE: 2;
  OUTAGE_START_COUNT: 2;        -- starts that an agent with intact state must survive
  FILE_COUNT: 3;
  START_LIMIT: 4;
  STATE_FAULT: true;            -- the agent's state is lost, or restored from a copy of the whole disk

  CLAIM_EPOCH: true;            -- a start claims the epoch that it takes from the range
  CLAIM_ON_VOTERS: true;        -- false: on two replicas that answer
  CLAIM_NEW_EPOCH: true;        -- so does a start that reserves its epoch
  RECORD_BEFORE_USE: true;      -- the state file loses the epoch before the first Open
  DISCARD_OLD_RANGE: true;      -- when the agent takes an epoch above it
  SEND_IGNORES_RANGE: true;     -- false: `send` follows the truck's highest reserved epoch
  VOTERS_GRANT_EPOCHS: false;   -- the alternative: a reservation needs the voters, and no current replica

  EPOCH_LIMIT: (START_LIMIT + FILE_COUNT) * (RANGE_SIZE + 1);
  COUNTER_UNIT: FILE_COUNT + 1;  -- ordinal = epoch * EPOCH_UNIT + counter * COUNTER_UNIT + step
  EPOCH_UNIT: COUNTER_UNIT * COUNTER_UNIT;

type
  Epoch: 0..EPOCH_LIMIT;
  Ordinal: 0..(EPOCH_LIMIT + 1) * EPOCH_UNIT;
  EpochRange: record next: Epoch; count: 0..RANGE_SIZE; end;

var
  agent: record epoch: Epoch; counter: 0..FILE_COUNT; must_record: boolean; end;  -- in memory; epoch 0: stopped
  recorded, backup: EpochRange;
  reserved_epoch, claimed_epoch: Epoch;
  latest_ordinal: Ordinal;
  is_used: array [Epoch] of boolean;  -- history: a file was saved under it
  file_count: 0..FILE_COUNT;
  start_count: 0..START_LIMIT;
  outage_start_count: 0..OUTAGE_START_COUNT;
  has_state_fault, is_outage: boolean;  -- the outage is final

function may_reserve(): boolean; begin return !is_outage | VOTERS_GRANT_EPOCHS; end;

function may_use_range(misses_writes: boolean): boolean;
begin
  return recorded.count > 0
    & (!CLAIM_EPOCH | recorded.next > claimed_epoch | misses_writes & is_outage & !CLAIM_ON_VOTERS);
end;

procedure reserve_epoch();
begin
  reserved_epoch := reserved_epoch + 1; agent.epoch := reserved_epoch; agent.counter := 0; agent.must_record := false;
  if CLAIM_NEW_EPOCH then claimed_epoch := agent.epoch; end;
  if DISCARD_OLD_RANGE then clear recorded; end;
end;

procedure record_use();
begin
  agent.must_record := false;
  if recorded.count = 1 then clear recorded; else recorded.next := recorded.next + 1; recorded.count := recorded.count - 1; end;
end;

procedure save_file(ordinal: Ordinal);
begin
  assert ordinal > latest_ordinal "latest_follows_real_time";
  latest_ordinal := ordinal; file_count := file_count + 1;
end;

startstate begin
  clear agent; clear recorded; clear backup; clear is_used; reserved_epoch := 0; claimed_epoch := 0; latest_ordinal := 0;
  file_count := 0; start_count := 0; outage_start_count := 0; has_state_fault := false; is_outage := false;
end;

rule "agent: start with a reservation" agent.epoch = 0 & may_reserve() ==> begin reserve_epoch(); end;

ruleset misses_writes: boolean do
  rule "agent: start with the next epoch of the range" agent.epoch = 0 & may_use_range(misses_writes) ==> begin
    agent.epoch := recorded.next; agent.must_record := true;
    if agent.epoch > claimed_epoch then claimed_epoch := agent.epoch; end;
    if RECORD_BEFORE_USE then record_use(); end;
  end;

  -- As in order.m, the agent reserves again if its Open shows a higher epoch under the name.
  rule "agent: save a file" agent.epoch != 0 & file_count < FILE_COUNT ==> begin
    if latest_ordinal / EPOCH_UNIT > agent.epoch & !(misses_writes & is_outage) then
      if !may_reserve() then return; end;
      reserve_epoch();
    end;
    assert agent.counter > 0 | !is_used[agent.epoch] "epoch_is_unique";
    is_used[agent.epoch] := true; agent.counter := agent.counter + 1;
    save_file(agent.epoch * EPOCH_UNIT + agent.counter * COUNTER_UNIT);
  end;
end;

rule "agent: record the use" agent.must_record ==> begin record_use(); end;

rule "agent: replace the range by a full one"
  agent.epoch != 0 & !agent.must_record & recorded.count < RANGE_SIZE & !is_outage
==> begin
  recorded.next := reserved_epoch + 1; recorded.count := RANGE_SIZE; reserved_epoch := reserved_epoch + RANGE_SIZE;
end;

rule "agent: stop"
  agent.epoch != 0 & start_count < START_LIMIT - 1 & outage_start_count < OUTAGE_START_COUNT
==> begin
  clear agent; start_count := start_count + 1;
  if is_outage then outage_start_count := outage_start_count + 1; end;
end;

rule "send" !is_outage & file_count < FILE_COUNT ==> begin
  if !SEND_IGNORES_RANGE & reserved_epoch * EPOCH_UNIT > latest_ordinal then save_file(reserved_epoch * EPOCH_UNIT + 1);
  else save_file(latest_ordinal + 1); end;
end;

rule "copy the state" STATE_FAULT & !has_state_fault ==> begin backup := recorded; end;
rule "restore the state" STATE_FAULT & !has_state_fault & agent.epoch = 0 ==> begin
  recorded := backup; clear backup; has_state_fault := true;
end;

rule "begin the outage" agent.epoch != 0 & !agent.must_record & recorded.count = RANGE_SIZE ==> begin is_outage := true; end;

invariant "agent_starts_in_outage" agent.epoch = 0 & !has_state_fault -> may_reserve() | may_use_range(false);
