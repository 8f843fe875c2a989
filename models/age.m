-- Erasure by age deletes no save that is younger than its limit, or later than `--before`, and
-- selects every version that two replicas at a time have kept for the limit and its margin. The
-- version is saved at time 0 and may be saved again. `fence.m` has the fence's own faults.
const
  MAX_TIME: 5;
  MIN_AGE: 2;
  USE_BEFORE: false;            -- the limit is the time since `cutoff` instead
  CLOCK_STEPS: true;            -- the wall clock, which dates saves, is set to any offset
  FAST_OSCILLATOR: false;       -- replica 0 counts at double speed
  SLOW_OPERATOR: false;         -- the operator's clock has barely passed `cutoff`
  POSTDATED: false;             -- the first save's date is later than any clock
  MAX_DOWNTIME: 1;              -- summed over the replicas

  REQUIRE_AGE: true;
  REQUIRE_DATE: true;           -- below twice the limit
  LIMIT_DATE_VETO: true;        -- twice the limit suffices
  LIMIT_BEFORE_MARGIN: true;    -- for `--before`, one unit above the limit suffices
  MERGE_AGES_AT_START: true;    -- also of records that have not changed
  COMPARE_MARKERS: true;        -- an age applies only to the save for which it was measured
  ADOPT_AGE: true;              -- a new disk takes the ages of its peers
  CHECK_AFTER_FENCE: true;
  ADD_ELAPSED_TIME: true;       -- to the operator's limit for `--before`
  USE_SERVER_CLOCK: true;       -- for that limit too

type
  Replica: 0..2;
  Marker: 0..1;
  Time: 0..MAX_TIME;
  Age: 0..2 * MAX_TIME;
  Measurement: record marker: Marker; age: Age; end;

var
  now: Time;
  offset: -3..3;
  replicas: array [Replica] of Measurement;
  has_fence: boolean;           -- on every replica
  message: Measurement;         -- stays deliverable
  downtime: 0..MAX_DOWNTIME;
  absent_replica: 0..3;         -- 3 if none
  is_saved_again: boolean;      -- on some replica
  second_save_time: Time;
  second_save_date: -3..MAX_TIME + 3;
  removal: enum {NOT_STARTED, REQUESTED, FENCING, FENCED, ENDED};
  cutoff, request_time: Time;

procedure merge_measurement(var own: Measurement; other: Measurement);
begin
  if other.marker > own.marker then own := other;
  elsif (other.marker = own.marker | !COMPARE_MARKERS) & other.age > own.age then own.age := other.age;
  end;
end;

function read_without(r: Replica): Measurement;
var result: Measurement;
begin
  result := replicas[(r + 1) % 3];
  merge_measurement(result, replicas[(r + 2) % 3]);
  return result;
end;

function get_limit(): Age;
var limit: Age;
begin
  if !USE_BEFORE then return MIN_AGE; end;
  limit := (ADD_ELAPSED_TIME ? now : request_time) - cutoff;
  if SLOW_OPERATOR & limit > 1 then limit := 1; end;
  return USE_SERVER_CLOCK & now + offset - cutoff > limit ? now + offset - cutoff : limit;
end;

function is_selected(version: Measurement): boolean;
var has_old_date: boolean;
begin
  has_old_date := (version.marker = 1 ? second_save_date : (POSTDATED ? MAX_TIME + 3 : 0)) <=
                  (USE_BEFORE ? cutoff : now + offset - MIN_AGE);
  if get_limit() = 0 then return false; end;
  return (!REQUIRE_AGE | version.age >= get_limit()) &
         (!REQUIRE_DATE | has_old_date |
          (LIMIT_DATE_VETO & version.age >= get_limit() + (USE_BEFORE & LIMIT_BEFORE_MARGIN ? 1 : get_limit())));
end;

function is_selected_without(r: Replica): boolean;
var version: Measurement;
begin version := read_without(r); return is_selected(version); end;

function is_second_save_committed(): boolean;
begin return replicas[0].marker + replicas[1].marker + replicas[2].marker >= 2; end;

startstate begin
  now := 0; offset := 0; clear replicas; has_fence := false; clear message; downtime := 0; absent_replica := 3;
  is_saved_again := false; second_save_time := 0; second_save_date := 0;
  removal := NOT_STARTED; cutoff := 0; request_time := 0;
end;

-- 3 means that no replica is down, paused or restored to an earlier uptime.
ruleset down: 0..3 do rule "time passes" now < MAX_TIME & removal != ENDED &
    (down = 3 | downtime < MAX_DOWNTIME) & (absent_replica = 3 | absent_replica = down) ==> begin
  now := now + 1;
  for r: Replica do
    if r != down then replicas[r].age := replicas[r].age + (FAST_OSCILLATOR & r = 0 ? 2 : 1); end;
  end;
  if down != 3 then downtime := downtime + 1; absent_replica := down; end;
end; end;

rule "the absent replica starts" absent_replica != 3 & removal != ENDED ==>
var other: Measurement;
begin
  other := read_without(absent_replica);
  if MERGE_AGES_AT_START & other.marker = replicas[absent_replica].marker then
    merge_measurement(replicas[absent_replica], other);
  end;
  absent_replica := 3;
end;

ruleset setting: 0..2 do rule "step the clock" CLOCK_STEPS & removal != ENDED ==> begin offset := 3 * setting - 3; end; end;

ruleset r: Replica do
  rule "store the second save" replicas[r].marker = 0 & !has_fence & removal != ENDED ==> begin
    if !is_saved_again then is_saved_again := true; second_save_time := now; second_save_date := now + offset; end;
    replicas[r].marker := 1; replicas[r].age := 0;
  end;

  rule "replace the disk, and catch up" removal = NOT_STARTED ==> begin
    replicas[r] := read_without(r);
    if !ADOPT_AGE then replicas[r].age := 0; end;
  end;

  rule "read the replicas other than r" removal = REQUESTED ==> begin
    removal := is_selected_without(r) ? FENCING : ENDED;
  end;

  rule "read again, and send the tombstone" removal = FENCED ==>
  var save_time: Time;
  begin
    if !CHECK_AFTER_FENCE | is_selected_without(r) then
      save_time := is_second_save_committed() ? second_save_time : 0;
      assert USE_BEFORE ? save_time <= cutoff : now - save_time >= MIN_AGE "young_save_survives";
    end;
    removal := ENDED;
  end;
end;

rule "replica 0: send its age" removal = NOT_STARTED ==> begin message := replicas[0]; end;
rule "replica 1: receive it" removal != ENDED & (message.marker = 0 | is_saved_again) ==> begin
  merge_measurement(replicas[1], message);
end;

ruleset time: Time do rule "request the removal" removal = NOT_STARTED & time <= now & (USE_BEFORE | time = 0) ==> begin
  removal := REQUESTED; cutoff := time; request_time := ADD_ELAPSED_TIME ? 0 : now;
end; end;

rule "fence the attempt" removal = FENCING ==> begin removal := FENCED; has_fence := true; end;

invariant "old_version_is_selected"
  is_saved_again |
  (USE_BEFORE ? removal = NOT_STARTED | cutoff = 0 | now = cutoff | offset > 0 | !ADD_ELAPSED_TIME
              : now < 2 * MIN_AGE) |
  forall r: Replica do is_selected_without(r) end;
