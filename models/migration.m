-- One version of format 1, whose replicas are migrated while they differ, then `send` and `remove`.
-- Two replicas have the committed record. The third has an older one, or one that never committed, and is
-- merged at any later time. Sequence 0 is an incomplete upload. New attempts commit at once.
const
  GENERATION_COUNT: 2;
  SEQUENCE_LIMIT: 2;
  SEND_LIMIT: 2;

  OLD_TOMBSTONE_COVERS_GENERATIONS: true;  -- false: it covers the ordinals up to its sequence, 0
  OLD_TOMBSTONE_SPARES_NEW_ATTEMPTS: true; -- false: a new attempt counts as generation 0
  NEW_TOMBSTONE_COVERS_MIGRATED: true;     -- every migrated attempt; false: only up to the ordinal that it read
  NEW_ORDINALS_EXCEED_MIGRATED: true;      -- `send` reserves above every possible migrated sequence
  SIZE_BELONGS_TO_ATTEMPT: true;           -- false: a version's known size is a maximum over covered attempts too
  CHECK_ORDER: true;

type
  Generation: 0..GENERATION_COUNT;
  Sequence: 0..SEQUENCE_LIMIT;
  Ordinal: 0..SEQUENCE_LIMIT + SEND_LIMIT;
  OldRecord: record generation, ended_generation: Generation; sequence: Sequence; end;

var
  -- The version's attempts, as a set that is keyed by ordinal. Generation 0 marks a new one.
  attempts: array [Ordinal] of record is_stored: boolean; generation: Generation; end;
  ended_generation: Generation;
  covered_ordinal: -1..SEQUENCE_LIMIT + SEND_LIMIT;
  third_record: OldRecord;
  other_version_ordinal: Ordinal;  -- of other content under the same name
  send_count: 0..SEND_LIMIT;
  expected: enum {UNKNOWN, PRESENT, ABSENT};  -- history: what clients were told about the version
  is_other_version_latest: boolean;           -- history

function is_live(o: Ordinal): boolean;
begin
  return attempts[o].is_stored & o > covered_ordinal & (ended_generation = 0
    | attempts[o].generation > ended_generation | attempts[o].generation = 0 & OLD_TOMBSTONE_SPARES_NEW_ATTEMPTS);
end;

function get_highest_ordinal(): Ordinal;
var highest: Ordinal;
begin
  highest := 0;
  for o: Ordinal do if attempts[o].is_stored then highest := o; end; end;
  return highest;
end;

procedure merge_old_record(old: OldRecord);
begin
  if old.generation > old.ended_generation then alias attempt: attempts[old.sequence] do
    attempt.is_stored := true;
    if old.generation > attempt.generation then attempt.generation := old.generation; end;
  end; end;
  if OLD_TOMBSTONE_COVERS_GENERATIONS then
    if old.ended_generation > ended_generation then ended_generation := old.ended_generation; end;
  elsif old.ended_generation > 0 & covered_ordinal < 0 then covered_ordinal := 0;
  end;
end;

ruleset generation: Generation; ended: Generation; sequence: Sequence;
        third_generation: Generation; third_ended: Generation; third_sequence: Sequence do
  startstate
  var committed: OldRecord;
  begin
    clear attempts; clear committed; clear third_record;
    ended_generation := 0; covered_ordinal := -1; other_version_ordinal := 0; send_count := 0;
    is_other_version_latest := false; expected := UNKNOWN;
    -- A generation begins only after the previous one has ended.
    if generation - ended >= 0 & generation - ended <= 1
       & third_generation - third_ended >= 0 & third_generation - third_ended <= 1 then
      committed.generation := generation; committed.ended_generation := ended; committed.sequence := sequence;
      third_record.generation := third_generation; third_record.ended_generation := third_ended;
      third_record.sequence := third_sequence;
      merge_old_record(committed);
      if generation > ended & generation > third_ended then expected := PRESENT; end;
      if generation = ended & third_generation <= ended then expected := ABSENT; end;
    end;
  end;
end;

rule "merge the third replica" true ==> begin merge_old_record(third_record); end;

ruleset is_same_content: boolean do
  rule "send" send_count < SEND_LIMIT ==>
  var ordinal: Ordinal;
  begin
    ordinal := get_highest_ordinal() > other_version_ordinal ? get_highest_ordinal() : other_version_ordinal;
    if NEW_ORDINALS_EXCEED_MIGRATED & ordinal < SEQUENCE_LIMIT then ordinal := SEQUENCE_LIMIT; end;
    send_count := send_count + 1; ordinal := ordinal + 1; is_other_version_latest := !is_same_content;
    if is_same_content then attempts[ordinal].is_stored := true; expected := PRESENT;
    else other_version_ordinal := ordinal; end;
  end;
end;

rule "remove" exists o: Ordinal do is_live(o) end ==> begin
  covered_ordinal := get_highest_ordinal(); expected := ABSENT;
  if NEW_TOMBSTONE_COVERS_MIGRATED then ended_generation := GENERATION_COUNT; end;
end;

invariant "saved_version_survives" expected = PRESENT -> exists o: Ordinal do is_live(o) end;
invariant "removal_is_final" expected = ABSENT -> forall o: Ordinal do !is_live(o) end;

invariant "latest_follows_real_time"
  CHECK_ORDER & is_other_version_latest -> forall o: Ordinal do is_live(o) -> o < other_version_ordinal end;

-- The bytes of a covered complete attempt are freed. If its size still counts, a partial upload looks damaged.
invariant "prefix_stays_readable"
  SIZE_BELONGS_TO_ATTEMPT | !is_live(0) | exists o: Ordinal do o > 0 & is_live(o) end
  | forall o: Ordinal do o > 0 -> !attempts[o].is_stored end;
