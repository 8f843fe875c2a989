-- `erase` by age, when the clock that dates versions is set between a save and the erasure.
-- The operator's clock is correct. A server records a step before it dates or answers by the new setting.
const
  MAX_TIME: 4; MAX_STEP_COUNT: 3; MIN_AGE: 2;
  MAX_REBOOT_COUNT: 2;
  REBOOT: false;                -- the clock may also be set during a reboot
  APPLY_TO_EARLIER_BOOTS: true; -- false: a step corrects only the dates of its boot
  ADD_ACROSS_BOOTS: true;       -- false: only the largest correction of any boot applies
  FAST_BOOT: false;             -- a reboot may advance the clock, which is then set back
  APPLY_ALL_SETTINGS: true;     -- false: an earlier boot's date belongs only to the first step that ends after it
  REPEAT_BOOT_ERROR: false;     -- a step may return to the setting of a fast boot
  APPLY_STEPS: true;
  ADD_TO_EARLIER_STEPS: true;   -- false: a step corrects only the dates since the previous one
  CUTOFF_BY_DATING_CLOCK: true; -- false: by the correct clock of a server that the others outvote

type
  Date: -2..MAX_TIME + 2;
  Offset: -2..2;
  StepIndex: 0..MAX_STEP_COUNT - 1;

var
  now, save_time: 0..MAX_TIME;
  offset: Offset;
  start_date, save_date: Date;
  steps: array [StepIndex] of record
    start_date, end_date: Date;
    size: -8..8;
    boot_index: 0..MAX_REBOOT_COUNT;
    last_date: Date;            -- directly after the last step of its boot
  end;
  step_count: 0..MAX_STEP_COUNT;
  boot_index: 0..MAX_REBOOT_COUNT;
  is_saved: boolean;
  boot_offset: Offset;
  is_fast_boot: boolean;

function is_reverted(i: StepIndex): boolean;
begin
  return exists j: StepIndex do
    j < i & steps[j].boot_index = steps[i].boot_index & (steps[j].size = 0 | exists k: StepIndex do
      k > i & k < step_count & steps[k].boot_index = steps[i].boot_index & steps[k].size = steps[j].size
    end)
  end;
end;

function covers_date(i: StepIndex; date: Date): boolean;
begin
  return i < step_count & date <= steps[i].end_date & (steps[i].start_date <= date |
    APPLY_TO_EARLIER_BOOTS & APPLY_ALL_SETTINGS & !is_reverted(i) |
    APPLY_TO_EARLIER_BOOTS & forall j: StepIndex do
      j < i & steps[j].boot_index = steps[i].boot_index -> steps[j].end_date < date
    end);
end;

function is_selected(): boolean;
var
  cutoff: -2 - MIN_AGE..MAX_TIME;
  sizes: array [StepIndex] of -24..24;
begin
  cutoff := now - MIN_AGE + (CUTOFF_BY_DATING_CLOCK & offset < 0 ? offset : 0);
  for k: StepIndex do alias i: MAX_STEP_COUNT - 1 - k do
    sizes[i] := steps[i].size;
    for j: StepIndex do
      if ADD_ACROSS_BOOTS & j > i & steps[j].boot_index > steps[i].boot_index &
          covers_date(j, steps[i].last_date) & steps[i].size + sizes[j] > sizes[i] then
        sizes[i] := steps[i].size + sizes[j];
      end;
    end;
  end; end;
  return is_saved & save_date <= cutoff & forall i: StepIndex do
    APPLY_STEPS & covers_date(i, save_date) -> save_date + sizes[i] <= cutoff
  end;
end;

ruleset initial_offset: Offset do startstate begin
  now := 0; save_time := 0; offset := initial_offset; start_date := offset; save_date := 0;
  clear steps; step_count := 0; boot_index := 0; is_saved := false;
  boot_offset := offset; is_fast_boot := false;
end; end;

rule "advance the time" now < MAX_TIME ==> begin now := now + 1; end;
rule "save" !is_saved ==> begin is_saved := true; save_time := now; save_date := now + offset; end;

procedure step_clock(new_offset: Offset);
begin
  for i: StepIndex do
    if i < step_count & steps[i].boot_index = boot_index then
      steps[i].last_date := now + new_offset;
      if ADD_TO_EARLIER_STEPS then steps[i].size := steps[i].size + new_offset - offset; end;
    end;
  end;
  alias step: steps[step_count] do
    step.start_date := start_date; step.end_date := now + offset; step.size := new_offset - offset;
    step.boot_index := boot_index; step.last_date := now + new_offset;
  end;
  step_count := step_count + 1; offset := new_offset; start_date := now + offset;
end;

procedure reboot_host(new_offset: Offset; is_fast: boolean);
begin
  offset := new_offset; start_date := now + offset; boot_index := boot_index + 1;
  boot_offset := offset; is_fast_boot := is_fast;
end;

ruleset new_offset: Offset do
  rule "step the clock" new_offset != offset & step_count < MAX_STEP_COUNT &
      (REPEAT_BOOT_ERROR | !is_fast_boot | new_offset != boot_offset) ==> begin
    step_clock(new_offset);
  end;

  rule "reboot with a fast clock" FAST_BOOT & boot_index < MAX_REBOOT_COUNT & step_count < MAX_STEP_COUNT &
      new_offset > offset ==>
  var old_offset: Offset;
  begin
    old_offset := offset; reboot_host(new_offset, true); step_clock(old_offset);
  end;

  rule "reboot" boot_index < MAX_REBOOT_COUNT & (REBOOT | new_offset = offset) ==> begin
    reboot_host(new_offset, false);
  end;
end;

invariant "new_version_survives" is_selected() -> now - save_time >= MIN_AGE;
